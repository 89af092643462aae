package reclaim

import "sublet.example/sublet/internal/node/unit"

// This file has one run of the [Model]. It calculates in plain numbers: seconds, cores, core-seconds and bytes.

// run kills all that is not spared, and follows the machine from each victim's end to the next.
func (m *Model) run(c conditions) Outcome {
	var victims totals
	t := timeline{conditions: c, cores: float64(c.tolerance.Cores)}
	for _, k := range m.order {
		switch {
		case k.spared || k.trying:
			t.held += float64(k.Memory)
		case k.cost > 0:
			t.held += float64(k.Memory)
			victims.add(&k.part, 1)
		}
	}
	t.pass(KillLatency.Seconds(), 0, 0)
	var done float64 // Each victim has done the work that would take it so many seconds alone.
	for _, k := range m.order {
		if !k.spared && !k.trying && k.cost > 0 {
			if k.seconds > done {
				slowdown := victims.slowdown(t.cores)
				t.pass((k.seconds-done)*slowdown, victims.rate/slowdown, min(victims.cores, t.cores))
			}
			victims.add(&k.part, -1)
			done = k.seconds
		}
	}
	return Outcome{Lost: unit.CoreSeconds(max(t.lost, t.teardown/teardownShare)), stallFrom: t.stallFrom, stallUntil: t.stallUntil, end: t.now}
}

// totals sums up the victims that are still freeing their memory.
type totals struct {
	cores, contending float64 // They want so many cores, and so many of those free small pages.
	cost, smallCost   float64
	mapped, unmappers float64
	rate              float64 // They would free so many bytes a second, if each had its cores and none contended.
}

func (t *totals) add(part *totals, sign float64) {
	t.cores, t.contending, t.rate = t.cores+sign*part.cores, t.contending+sign*part.contending, t.rate+sign*part.rate
	t.cost, t.smallCost = t.cost+sign*part.cost, t.smallCost+sign*part.smallCost
	t.mapped, t.unmappers = t.mapped+sign*part.mapped, t.unmappers+sign*part.unmappers
}

// slowdown returns how many times longer each victim takes than it would alone, on a machine of so many cores.
func (t *totals) slowdown(cores float64) float64 {
	var unmapping float64
	if t.mapped > 0 {
		unmapping = t.mapped / t.cost * (crowding(min(t.unmappers, cores)) - 1)
	}
	return max(1, t.cores/cores) * (1 + t.smallCost/t.cost*(contention(t.contending, cores)-1) + unmapping)
}

// timeline is a run that is under way.
type timeline struct {
	conditions conditions
	cores      float64 // The machine has so many.

	now                   float64
	held                  float64 // Batch still holds so many bytes.
	lost, teardown        float64 // The services have lost so much in all, and so much of that to the victims' work.
	stallFrom, stallUntil float64
}

// pass lets so many seconds go by, in which victims free memory at some rate on some cores.
func (t *timeline) pass(span, rate, cores float64) {
	// The services stall once they have reached what batch holds, and until that fits the unrequested memory.
	c := &t.conditions
	from, until := positive(t.held-float64(c.tolerance.Unrequested)-1, -rate, 0, span)
	from, until = positive(t.held-float64(c.idle)+c.growth*t.now, c.growth-rate, from, until)
	if from < until {
		if t.stallUntil == 0 {
			t.stallFrom = t.now + from
		}
		t.stallUntil = t.now + until
		t.lost += (until - from) * (t.cores - cores)
	}
	taken := cores * min(span, max(0, t.now+span-c.from))
	t.now, t.held, t.lost, t.teardown = t.now+span, t.held-span*rate, t.lost+taken, t.teardown+taken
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
