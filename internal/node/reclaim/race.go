package reclaim

import (
	"cmp"
	"slices"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// longestEmptying is how long all of batch may take to die together. A new service may need that, and its start is held only so long.
const longestEmptying = host.LongestHold - 3*host.Step

// Race works out what the services would lose, if they took all the memory that they requested and batch were killed for it
// at once. The zero value is ready, and a Race keeps its buffers between calls.
type Race struct {
	runners    []runner // Quickest first.
	order      []entry
	candidates []*runner
	emptying   float64 // The seconds until all would be gone, with none spared.
}

// runner is a container in a race.
type runner struct {
	*Pages
	place      int     // Among the pages that Plan was given.
	cost, time float64 // Of the Pages.
	part       field   // What it adds to the victims.
	spared     bool    // It runs on in memory that no service has requested.
	trying     bool    // It is spared only if that turns out to help.
	worth      float64 // What sparing it should gain, for each byte that is given up.
}

// Outcome is how a race ends. Costs are in core-seconds, and times in seconds from the kills.
type Outcome struct {
	// Lost is the CPU time that the services lose: every core while they wait for memory, and otherwise one for each victim.
	Lost float64

	stallFrom, stallUntil float64 // Both are zero if they never wait.
	now                   float64 // When the last victim is gone.
}

// course is the conditions of a race.
type course struct {
	*Tolerance
	idle    grant.Bytes // What the services leave as it begins.
	growth  float64     // In bytes a second.
	from    float64     // Until so many seconds have passed, victims take only cores that nobody wants.
	unlucky bool        // The dearest of the spared containers exits just then.
}

// Fits reports whether batch could hold these pages, beside services that leave so much idle.
func (r *Race) Fits(pages []Pages, t *Tolerance, idle grant.Bytes) bool {
	var all Batch
	for _, p := range pages {
		all = all.With(p)
	}
	if !t.BearsEach(all) || t.CostOf(all) > t.MostForAll {
		return false
	}
	return r.plan(pages, t.sudden(idle, pages), t.Budget).Lost <= t.Budget && r.emptying <= t.MostEmptying
}

// Lost returns the core-seconds that such services would lose in the worst surge.
func (r *Race) Lost(pages []Pages, t *Tolerance, idle grant.Bytes) float64 {
	return r.plan(pages, t.sudden(idle, pages), enough*t.Budget).Lost
}

// Emptying returns the seconds that it would take to free all of these pages at once.
func (r *Race) Emptying(pages []Pages, t *Tolerance) float64 {
	r.enter(pages)
	return r.play(course{Tolerance: t}).now
}

// sudden returns the course of the worst surge. It takes two wake-ups to time, and the services grow meanwhile.
func (t *Tolerance) sudden(idle grant.Bytes, pages []Pages) course {
	free := idle
	for i := range pages {
		free -= pages[i].Memory
	}
	return course{Tolerance: t, idle: idle - 2*max(0, free)/wakeParts, growth: t.fastest, unlucky: true}
}

// plan spares the containers that would cost the services most, as far as their requests fit the unrequested memory, until the
// services lose no more than enough.
func (r *Race) plan(pages []Pages, c course, enough float64) Outcome {
	r.enter(pages)
	best := r.play(c)
	r.emptying = best.now
	if best.Lost <= enough || c.Unrequested == 0 {
		return best
	}
	const mostMisses = 6 // The candidates get worse, and each costs a race.
	room, misses, exit := c.Unrequested, 0, 0.0
	for _, candidate := range r.rank(c) {
		if candidate.Request > room {
			continue
		}
		takes := r.try(candidate)
		better := false
		if takes > 0 && takes <= room {
			next := r.play(c)
			better = next.Lost < best.Lost
			if better {
				best, room = next, room-takes
			}
		}
		for i := range r.runners {
			k := &r.runners[i]
			k.spared, k.trying = k.spared || k.trying && better, false
		}
		if !better {
			misses++
		}
		if better && c.unlucky {
			exit = r.dearestExit()
		}
		if best.Lost+exit <= enough || misses == mostMisses {
			break
		}
	}
	best.Lost += exit
	return best
}

// dearestExit returns the most that a spared container would add to the race by exiting, since it would be hurried with the victims.
// That counts even while there are none, or one more start could make the race leap past its budget.
func (r *Race) dearestExit() (cost float64) {
	for i := range r.runners {
		if k := &r.runners[i]; k.spared {
			cost = max(cost, k.cost)
		}
	}
	return cost
}

// entry is the least that orders a runner. A sort copies what it compares.
type entry struct {
	place int
	time  float64
}

// enter lines up the pages, which must stay as they are while the runners are used.
func (r *Race) enter(pages []Pages) {
	r.order = r.order[:0]
	for i := range pages {
		r.order = append(r.order, entry{i, pages[i].Time()})
	}
	slices.SortFunc(r.order, func(a, b entry) int { return cmp.Compare(a.time, b.time) })
	r.runners = slices.Grow(r.runners[:0], len(pages))[:len(pages)]
	for i, e := range r.order {
		k, p := &r.runners[i], &pages[e.place]
		k.Pages, k.place, k.cost, k.time, k.spared, k.trying = p, e.place, p.Cost(), e.time, false, false
		f, small := &k.part, p.smallCost()
		f.count, f.contending, f.rate = k.cost/k.time, small/k.time, float64(p.Memory)/k.time
		f.cost, f.smallCost, f.mapped, f.unmappers = k.cost, small, p.overhead.mapped, p.unmappers()
	}
}

// rank orders the containers that could be spared. Sparing one saves the part of its teardown that would outlast a stall, and
// gives up the memory that it would have freed during that.
func (r *Race) rank(c course) []*runner {
	r.candidates = r.candidates[:0]
	for i := range r.runners {
		if k := &r.runners[i]; !k.Dying && k.Request <= c.Unrequested {
			k.worth = k.cost * max(0.001, k.cost-c.Budget/c.Cores) / float64(max(1, k.Request))
			r.candidates = append(r.candidates, k)
		}
	}
	slices.SortFunc(r.candidates, func(a, b *runner) int { return cmp.Or(cmp.Compare(b.worth, a.worth), a.place-b.place) })
	return r.candidates
}

// try marks a container to be spared, and returns the unrequested memory that this takes. Those of a higher priority go with it,
// since none may be killed while it runs on.
func (r *Race) try(candidate *runner) (takes grant.Bytes) {
	for i := range r.runners {
		if k := &r.runners[i]; !k.spared && !k.Dying && (k == candidate || k.Priority > candidate.Priority) {
			k.trying, takes = true, takes+k.Request
		}
	}
	return takes
}

// field sums up the victims that are still freeing their memory.
type field struct {
	count, contending float64
	cost, smallCost   float64
	mapped, unmappers float64
	rate              float64 // In bytes a second, if each had a core and none contended.
}

func (f *field) add(k *field, sign float64) {
	f.count, f.contending, f.rate = f.count+sign*k.count, f.contending+sign*k.contending, f.rate+sign*k.rate
	f.cost, f.smallCost = f.cost+sign*k.cost, f.smallCost+sign*k.smallCost
	f.mapped, f.unmappers = f.mapped+sign*k.mapped, f.unmappers+sign*k.unmappers
}

// slowdown returns how many times longer each victim takes than it would alone.
func (f *field) slowdown(cores float64) float64 {
	var unmapping float64
	if f.mapped > 0 {
		unmapping = f.mapped / f.cost * (crowding(min(f.unmappers, cores)) - 1)
	}
	return max(1, f.count/cores) * (1 + f.smallCost/f.cost*(contention(f.contending, cores)-1) + unmapping)
}

// play kills all that is not spared, and follows the race from each victim's end to the next.
func (r *Race) play(c course) Outcome {
	var victims field
	t := timeline{course: c}
	for i := range r.runners {
		switch k := &r.runners[i]; {
		case k.spared || k.trying:
			t.held += float64(k.Memory)
		case k.cost > 0:
			t.held += float64(k.Memory)
			victims.add(&k.part, 1)
		}
	}
	t.pass(KillLatency.Seconds(), 0, 0)
	var done float64 // How far each victim has got, in seconds alone.
	for i := range r.runners {
		if k := &r.runners[i]; !k.spared && !k.trying && k.cost > 0 {
			if k.time > done {
				slowdown := victims.slowdown(c.Cores)
				t.pass((k.time-done)*slowdown, victims.rate/slowdown, min(victims.count, c.Cores))
			}
			victims.add(&k.part, -1)
			done = k.time
		}
	}
	// A jump in the load may call for the same kills beforehand, and takes some steps to see. They must fit the rest.
	const afterAJump = 0.85
	t.Lost = max(t.Lost, t.teardown/afterAJump)
	return t.Outcome
}

// timeline is a race under way.
type timeline struct {
	course
	Outcome
	held, teardown float64
}

// pass lets so many seconds go by, in which victims free memory at some rate on some cores.
func (t *timeline) pass(span, rate, cores float64) {
	// The services wait once they have reached what batch holds, and until that fits the unrequested memory.
	from, until := positive(t.held-float64(t.Unrequested)-1, -rate, 0, span)
	from, until = positive(t.held-float64(t.idle)+t.growth*t.now, t.growth-rate, from, until)
	if from < until {
		if t.stallUntil == 0 {
			t.stallFrom = t.now + from
		}
		t.stallUntil = t.now + until
		t.Lost += (until - from) * (t.Cores - cores)
	}
	taken := cores * min(span, max(0, t.now+span-t.from))
	t.now, t.held, t.Lost, t.teardown = t.now+span, t.held-span*rate, t.Lost+taken, t.teardown+taken
}

// positive narrows an interval of x to where start + slope*x is above zero.
func positive(start, slope, from, until float64) (first, last float64) {
	switch {
	case slope > 0:
		return max(from, -start/slope), until
	case slope < 0:
		return from, min(until, -start/slope)
	case start > 0:
		return from, until
	}
	return 0, 0
}
