package reclaim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/unit"
)

func bytes(n grant.Bytes) grant.Resources { return grant.Resources{Memory: n} }

// asResource lets a cost be demanded like any resource. It has a core for each core-second, rounded up.
func asResource(cost unit.CoreSeconds) grant.Resources {
	return grant.Resources{CPU: grant.MilliCPU(float64(cost)*float64(grant.Core)) + 1}
}

var (
	requested Size = func(k *host.Container) grant.Resources { return bytes(k.Request.Memory) }
	// Teardown sizes a container by what it costs to free, with a core for each core-second.
	Teardown Size = func(k *host.Container) grant.Resources { return asResource(PagesOf(k).Cost()) }
)

func because(format string, args ...any) container.End {
	return container.End{Reason: container.ReclaimedMemory, Detail: fmt.Sprintf(format, args...)}
}

// Needs appends the demands for the memory that services have taken, or will have before a later kill could free it.
func (n *Node) Needs(demands []Demand) []Demand {
	demands = n.ForShortage(demands)
	if !n.Fitted() {
		demands = append(demands, n.forRequests()...)
	}
	return demands
}

// ForShortage appends the part of Needs that can't wait for a step.
func (n *Node) ForShortage(demands []Demand) []Demand {
	if n.RunningOut {
		demands = append(demands, n.forPages())
	}
	return demands
}

func (n *Node) whyNeeded() container.End {
	m := &n.Memory
	return because("%s; a reserve of %v left %v, and batch held %v", m.DescribeUse(), m.Reserve, max(0, m.Idle-m.Reserve), Allocated(n.containers).Memory)
}

// forPages frees only the pages that a kill at the next reading would free too late, since a growth may stop at any moment. It looks
// further only if the services would outrun later kills.
func (n *Node) forPages() Demand {
	m := &n.Memory
	ahead, window := m.imminent(), 2*KillLatency.Seconds() // A victim counts for what it frees within the window.
	if n.outrun() {
		ahead, window = m.Grown(max(host.Step, unit.Duration(n.outcome.stallUntil))), max(n.outcome.stallFrom, KillLatency.Seconds())
	}
	freed := Size(func(k *host.Container) grant.Resources { return bytes(PagesOf(k).freedIn(window)) })
	coming := Total(n.containers, freed.If(func(k *host.Container) bool { return !n.stuck(k) })).Memory
	return Demand{Size: freed, Only: n.Exposed, Keep: bytes(m.Free + coming - ahead - m.Reserve/4), Why: n.whyNeeded}
}

// forRequests brings the containers' requests within what the services leave. Within the lowest priority, it prefers victims that
// can be gone in the time left.
func (n *Node) forRequests() []Demand {
	m, t := &n.Memory, &n.Tolerance
	left, ahead := n.fitWithin(), time.Duration(0)
	if left < Recovery-3*host.Step {
		ahead = 2 * host.Step
	}
	var dying Batch
	var staying grant.Bytes
	var lowest int32 = math.MaxInt32
	for _, p := range n.pages {
		if p.Dying {
			dying = dying.With(p)
		} else {
			staying, lowest = staying+p.Request, min(lowest, p.Priority)
		}
	}
	// Under steady growth one victim overlaps the next, and the requests would never fit. So the last victims make room for the
	// growth until all of them are gone.
	if staying > m.Idle-m.Grown(t.TimeToFree(dying)+2*host.Step) {
		toTheEnd := ahead + max(left, t.LongestOf(n.All).On(1)) + 2*host.Step
		for _, k := range Choose(nil, n.containers, []Demand{n.ForGrowth(toTheEnd)}) {
			dying = dying.With(PagesOf(k.Container))
		}
		if left < max(Restore/2, t.TimeToFree(dying)) {
			ahead = toTheEnd
		}
	}
	all := n.ForGrowth(ahead)
	quick := all
	quick.Only = func(k *host.Container) bool {
		return k.Priority == lowest && PagesOf(k).Cost().On(1) <= left-2*host.Step && n.Exposed(k)
	}
	return []Demand{quick, all}
}

// ForGrowth makes room for what the services will take in so long, at the pace of the last step.
func (n *Node) ForGrowth(ahead time.Duration) Demand { return n.ForMore(n.Memory.Expected(ahead)) }

// ForMore makes room for the services to take so much more.
func (n *Node) ForMore(more grant.Bytes) Demand {
	keep := n.Memory.Idle - more - Total(n.containers, requested.If(n.stuck)).Memory
	return Demand{Size: requested, Only: n.Exposed, Keep: bytes(keep), Why: func() container.End {
		end := n.whyNeeded()
		if more > 0 {
			end.Detail += fmt.Sprintf("; the services were expected to take %v more", more)
		}
		return end
	}}
}

// ForAnySurge leaves only what fits the unrequested memory, so that no surge can need another kill.
func (n *Node) ForAnySurge() Demand {
	unrequested := n.Tolerance.Unrequested
	return Demand{Size: requested, Only: n.Exposed, Keep: bytes(unrequested), Why: func() container.End {
		return because("services had been kept waiting, and may claim all but %v; a race for the rest could not be borne", unrequested)
	}}
}

// ForCheaperSurge kills a part of what ForAnySurge would, so that a surge's victims would cost only a share of what they do now.
func (n *Node) ForCheaperSurge(share float64) Demand {
	size := Teardown.If(func(k *host.Container) bool { return k.Phase < host.Dying && n.Exposed(k) })
	return Demand{Size: size, Keep: Total(n.containers, size).Scale(share), Why: n.ForAnySurge().Why}
}

// LostWithout returns what the services would lose in the worst surge, once the dying and the chosen containers are gone.
func (n *Node) LostWithout(chosen []Victim) unit.CoreSeconds {
	var staying []Pages
	for i, p := range n.pages {
		if !p.Dying && !among(chosen, &n.containers[i]) {
			staying = append(staying, p)
		}
	}
	return n.model.solve(staying, n.Tolerance.worstSurge(n.Memory.Idle, staying), 0).Lost
}

// ForSurge returns the demand that the worst surge cost the services no more than a budget. It reports false if that holds already.
func (n *Node) ForSurge(budget unit.CoreSeconds) (Demand, bool) {
	if n.Memory.dying == 0 && n.AtRisk() <= budget { // The model would spare the same containers, and get there too.
		return Demand{}, false
	}
	live := n.pages
	if n.Memory.dying > 0 { // No kill would make dying containers go sooner, so they are left out.
		live = slices.Clone(live)
		for i := range live {
			if live[i].Dying {
				live[i] = Pages{Dying: true}
			}
		}
	}
	outcome := n.model.solve(live, n.Tolerance.worstSurge(n.Memory.Idle, live), budget)
	if outcome.Lost <= budget {
		return Demand{}, false
	}
	blame := n.blame(outcome)
	return Demand{Size: blame, Keep: Total(n.containers, blame).Sub(asResource(outcome.Lost - budget)), Within: Soon, Why: n.whyTooSlow}, true
}

// blame sizes each container by about how much less the services would lose without it, in the model's last run. That is its
// own teardown, and a share of the stall that goes by what it still holds midway through.
func (n *Node) blame(outcome Outcome) Size {
	midway := (outcome.stallFrom+outcome.stallUntil)/2 - KillLatency.Seconds()
	short := -n.Tolerance.Unrequested
	for i := range n.model.candidates {
		short += n.model.candidates[i].Memory - n.model.candidates[i].freedIn(midway)
	}
	stall := unit.CoreSeconds((outcome.stallUntil - outcome.stallFrom) * float64(n.Tolerance.Cores))
	blames := map[container.ID]grant.Resources{}
	for i := range n.model.candidates {
		k := &n.model.candidates[i]
		cost := stall.Times(min(1, float64(k.Memory-k.freedIn(midway))/float64(max(1, short))))
		if !k.spared {
			cost += k.cost
		}
		if cost > 0 {
			blames[n.containers[k.place].ID] = asResource(cost)
		}
	}
	return func(k *host.Container) grant.Resources { return blames[k.ID] }
}

func (n *Node) whyTooSlow() container.End {
	return because("%s; they may claim all but %v, and batch held more than could be freed in time if they did", n.Memory.DescribeUse(), n.Tolerance.Unrequested)
}

// Excesses appends the demands that bring batch back within the Tolerance.
func (n *Node) Excesses(demands []Demand) []Demand {
	t := &n.Tolerance
	if !t.BearsEach(n.All) {
		tooSlow := requested.If(func(k *host.Container) bool { return !t.BearsEach(Batch{}.With(PagesOf(k))) })
		demands = append(demands, Demand{Size: tooSlow, Within: Soon, Why: n.whyTooSlow, alone: true})
	}
	if d, exceeded := n.ForSurge(t.Budget); exceeded {
		demands = append(demands, d)
	}
	if n.Cost > t.MostForAll {
		demands = append(demands, n.ForEmptying(t.MostForAll))
	}
	return demands
}

// ForEmptying brings down the cost of freeing all of batch.
func (n *Node) ForEmptying(most unit.CoreSeconds) Demand {
	return Demand{Size: Teardown, Keep: asResource(most * n.All.alone / n.Cost), Within: Soon, Why: func() container.End {
		return because("freeing all of batch would take %.1f core-seconds, and the services could spare %.1f", n.Cost, most)
	}}
}

// ForLastBatch leaves nothing. It is for when all must go before the services could rest from other kills.
func (n *Node) ForLastBatch() Demand {
	return Demand{Size: requested, Why: func() container.End {
		return because("%s; the grant was about to lapse, and two batches of kills would have slowed them for too long", n.Memory.DescribeUse())
	}}
}
