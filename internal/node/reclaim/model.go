package reclaim

import (
	"slices"
	"sort"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/unit"
)

// Model works out what the services would lose, if they took all the memory that they requested and batch were killed for it
// at once. They take the free memory first, while the victims free theirs. If they catch up with the victims, they stall.
//
// Containers that fit in unrequested memory need not be killed, so the model also chooses which ones to spare.
// The zero value is ready to use. One call's pages are mostly the last one's, so it keeps their prices and their order.
type Model struct {
	candidates []candidate  // Each has the index of its pages.
	order      []*candidate // The quickest to free comes first.
	ranked     []*candidate // The most worth sparing comes first.
}

// candidate is a container that the model may kill.
type candidate struct {
	Pages
	place   int // This is its index among the pages that the model was given.
	cost    unit.CoreSeconds
	seconds float64 // It takes so long to free, with no other victim.
	part    totals  // It adds this to the victims' totals.
	spared  bool    // It runs on in memory that no service has requested.
	trying  bool    // It is spared only if that turns out to help.
	worth   float64 // Sparing it should gain about this much, for each byte of its request.
}

// Outcome is how a run of the model ends.
type Outcome struct {
	// Lost is the CPU time that the services lose: every core while they stall, and otherwise one for each victim.
	Lost unit.CoreSeconds

	// These are in seconds from the kills.
	stallFrom, stallUntil float64 // Both are zero if the services never stall.
	end                   float64 // The last victim is gone by then.
}

// conditions is what a run of the model assumes.
type conditions struct {
	tolerance *Tolerance
	idle      grant.Bytes // The services leave this at the start.
	growth    float64     // They take so many bytes a second.
	from      float64     // Until so many seconds have passed, victims take only cores that nobody wants.
	unlucky   bool        // The dearest of the spared containers exits just then.
}

// Fits reports whether batch could hold these pages, beside services that leave so much memory idle.
func (m *Model) Fits(pages []Pages, t *Tolerance, idle grant.Bytes) bool {
	var all Batch
	for _, p := range pages {
		all = all.With(p)
	}
	if !t.BearsEach(all) || t.CostOf(all) > t.MostForAll {
		return false
	}
	m.load(pages)
	c := t.worstSurge(idle, pages)
	withNoneSpared := m.run(c)
	return withNoneSpared.end <= longestEmptying.Seconds() && m.spare(c, withNoneSpared, t.Budget).Lost <= t.Budget
}

// Lost returns what such services would lose in the worst surge.
func (m *Model) Lost(pages []Pages, t *Tolerance, idle grant.Bytes) unit.CoreSeconds {
	return m.solve(pages, t.worstSurge(idle, pages), cheapShare*t.Budget).Lost
}

// EmptiesEarly reports whether all of these pages could be freed together with some of the allowed time left.
func (m *Model) EmptiesEarly(pages []Pages, t *Tolerance) bool {
	m.load(pages)
	return m.run(conditions{tolerance: t}).end <= FillShare*longestEmptying.Seconds()
}

// worstSurge returns the conditions of the worst surge. It takes two wake-ups to measure, and the services grow meanwhile.
func (t *Tolerance) worstSurge(idle grant.Bytes, pages []Pages) conditions {
	free := idle
	for i := range pages {
		free -= pages[i].Memory
	}
	return conditions{tolerance: t, idle: idle - 2*max(0, free)/wakeParts, growth: t.fastest, unlucky: true}
}

// solve runs the model on some pages, and spares containers until the services lose no more than the goal.
func (m *Model) solve(pages []Pages, c conditions, goal unit.CoreSeconds) Outcome {
	m.load(pages)
	return m.spare(c, m.run(c), goal)
}

// spare improves on the outcome with none spared. It spares the containers that would cost the services most, as far as their
// requests fit the unrequested memory.
func (m *Model) spare(c conditions, best Outcome, goal unit.CoreSeconds) Outcome {
	room := c.tolerance.Unrequested
	if best.Lost <= goal || room == 0 {
		return best
	}
	var exit unit.CoreSeconds
	misses := 0
	for _, k := range m.rank(c.tolerance) {
		if k.Dying || k.Request > room {
			continue
		}
		takes, better := m.try(k), false
		if takes > 0 && takes <= room {
			if next := m.run(c); next.Lost < best.Lost {
				best, room, better = next, room-takes, true
			}
		}
		m.endTry(better)
		if !better {
			misses++
		} else if c.unlucky {
			exit = m.dearestExit()
		}
		if best.Lost+exit <= goal || misses == mostMisses {
			break
		}
	}
	best.Lost += exit
	return best
}

// dearestExit returns the most that a spared container would add by exiting, since it would be boosted with the victims.
// That counts even while there are no victims. Otherwise one more start could make the outcome leap past the budget.
func (m *Model) dearestExit() (cost unit.CoreSeconds) {
	for i := range m.candidates {
		if k := &m.candidates[i]; k.spared {
			cost = max(cost, k.cost)
		}
	}
	return cost
}

// load makes candidates of the pages, with none spared.
func (m *Model) load(pages []Pages) {
	anew := len(pages) != len(m.candidates)
	if anew {
		m.candidates, m.order, m.ranked = slices.Grow(m.candidates[:0], len(pages))[:len(pages)], m.order[:0], m.ranked[:0]
	}
	for i := range pages {
		k := &m.candidates[i]
		if anew {
			m.order, m.ranked = append(m.order, k), append(m.ranked, k)
		}
		if k.place, k.spared = i, false; anew || k.Pages != pages[i] {
			k.price(&pages[i])
		}
	}
	sortAgain(m.order, func(a, b *candidate) bool {
		return a.seconds < b.seconds || a.seconds == b.seconds && a.place < b.place
	})
}

func (k *candidate) price(p *Pages) {
	k.Pages, k.cost, k.seconds = *p, p.Cost(), p.Seconds()
	part, cost, small := &k.part, float64(k.cost), float64(p.smallCost())
	part.cores, part.contending, part.rate = cost/k.seconds, small/k.seconds, float64(p.Memory)/k.seconds
	part.cost, part.smallCost, part.mapped, part.unmappers = cost, small, float64(p.overhead.mapped), float64(p.unmappers())
}

// rank orders the containers for sparing. Sparing one saves the part of its teardown that would outlast a stall, and
// gives up the memory that it would have freed during the stall.
func (m *Model) rank(t *Tolerance) []*candidate {
	longestStall := float64(t.Budget) / float64(t.Cores)
	for _, k := range m.ranked {
		k.worth = float64(k.cost) * max(0.001, float64(k.cost)-longestStall) / float64(max(1, k.Request))
	}
	sortAgain(m.ranked, func(a, b *candidate) bool { return a.worth > b.worth || a.worth == b.worth && a.place < b.place })
	return m.ranked
}

// sortAgain is a binary insertion sort, which takes one comparison for each candidate that is still in its place.
func sortAgain(list []*candidate, before func(a, b *candidate) bool) {
	for i := 1; i < len(list); i++ {
		if k := list[i]; before(k, list[i-1]) {
			to := sort.Search(i-1, func(j int) bool { return before(k, list[j]) })
			copy(list[to+1:i+1], list[to:i])
			list[to] = k
		}
	}
}

// try marks a container to be spared, and returns the unrequested memory that this takes. Containers of a higher priority are
// marked with it, since none of them may be killed while it runs on.
func (m *Model) try(chosen *candidate) (takes grant.Bytes) {
	for i := range m.candidates {
		if k := &m.candidates[i]; !k.spared && !k.Dying && (k == chosen || k.Priority > chosen.Priority) {
			k.trying, takes = true, takes+k.Request
		}
	}
	return takes
}

// endTry spares the marked containers, or drops their marks.
func (m *Model) endTry(keep bool) {
	for i := range m.candidates {
		k := &m.candidates[i]
		k.spared, k.trying = k.spared || k.trying && keep, false
	}
}
