package reclaim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

func bytes(n grant.Bytes) grant.Resources { return grant.Resources{Memory: n} }

// coreSeconds is a cost as a resource: a core for each core-second, rounded up.
func coreSeconds(cost float64) grant.Resources {
	return grant.Resources{CPU: grant.MilliCPU(cost*float64(grant.Core)) + 1}
}

var (
	requested Size = func(k *host.Container) grant.Resources { return bytes(k.Request.Memory) }
	// Teardown sizes a container by what it costs to free, with a core for each core-second.
	Teardown Size = func(k *host.Container) grant.Resources { return coreSeconds(PagesOf(k).Cost()) }
)

func because(format string, args ...any) container.End {
	return container.End{Reason: container.ReclaimedMemory, Detail: fmt.Sprintf(format, args...)}
}

// Needs appends the demands of the memory that services have taken, or will have before the next kill could free it.
func (n *Node) Needs(demands []Demand) []Demand {
	demands = n.ForRace(demands)
	if !n.Fitted() {
		demands = append(demands, n.forRequests()...)
	}
	return demands
}

// ForRace appends the part of those that can't wait for a step.
func (n *Node) ForRace(demands []Demand) []Demand {
	if n.Racing {
		demands = append(demands, n.forPages())
	}
	return demands
}

func (n *Node) whyNeeded() container.End {
	return because("%s; a reserve of %v left %v, and batch held %v",
		n.DescribeUse(), n.Reserve, max(0, n.Idle-n.Reserve), Allocated(n.containers).Memory)
}

// forPages frees pages a step ahead of the services. It looks further only if they would outrun later kills.
func (n *Node) forPages() Demand {
	ahead, window := host.Step, host.Step.Seconds()/2
	if n.outrun() {
		ahead, window = max(ahead, seconds(n.outcome.stallUntil)), max(n.outcome.stallFrom, KillLatency.Seconds())
	}
	freed := Size(func(k *host.Container) grant.Resources { return bytes(PagesOf(k).freedIn(window)) })
	coming := Total(n.containers, freed.If(func(k *host.Container) bool { return !n.stuck(k) })).Memory
	return Demand{Size: freed, Only: n.Exposed, Keep: bytes(n.Free + coming - n.Grown(ahead) - n.Reserve/4), Why: n.whyNeeded}
}

// forRequests brings the containers' requests within what the services leave. Within the lowest priority, it prefers victims that
// can be gone in the time left.
func (n *Node) forRequests() []Demand {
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
	// Under steady growth one victim overlaps the next, and the requests would never fit. So the last ones make room until all are gone.
	if staying > n.Idle-n.Grown(n.Slowest(dying)+2*host.Step) {
		toTheEnd := ahead + max(left, seconds(n.LongestOf(n.All))) + 2*host.Step
		for _, k := range Choose(nil, n.containers, []Demand{n.ForGrowth(toTheEnd)}) {
			dying = dying.With(PagesOf(k.Container))
		}
		if left < max(Restore/2, n.Slowest(dying)) {
			ahead = toTheEnd
		}
	}
	all := n.ForGrowth(ahead)
	quick := all
	quick.Only = func(k *host.Container) bool {
		return k.Priority == lowest && seconds(PagesOf(k).Cost()) <= left-2*host.Step && n.Exposed(k)
	}
	return []Demand{quick, all}
}

// ForGrowth makes room for what the services will take in so long, at the pace that they have kept up.
func (n *Node) ForGrowth(ahead time.Duration) Demand {
	keep := n.Idle - n.expected(ahead) - Total(n.containers, requested.If(n.stuck)).Memory
	return Demand{Size: requested, Only: n.Exposed, Keep: bytes(keep), Why: n.whyNeeded}
}

// ForAnySurge leaves only what fits the unrequested memory, so that no surge can need another kill.
func (n *Node) ForAnySurge() Demand {
	return Demand{Size: requested, Only: n.Exposed, Keep: bytes(n.Unrequested), Why: func() container.End {
		return because("services had been kept waiting, and may claim all but %v; a race for the rest could not be borne", n.Unrequested)
	}}
}

// ForCheaperSurge is ForAnySurge for only so much that a share is left of what a surge's victims would cost.
func (n *Node) ForCheaperSurge(share float64) Demand {
	size := Teardown.If(func(k *host.Container) bool { return k.Phase < host.Dying && n.Exposed(k) })
	return Demand{Size: size, Keep: Total(n.containers, size).Scale(share), Why: n.ForAnySurge().Why}
}

// LostWithout returns the core-seconds that the services would lose in the worst surge, once the dying and the chosen are gone.
func (n *Node) LostWithout(chosen []Victim) float64 {
	var staying []Pages
	for i, p := range n.pages {
		if !p.Dying && !among(chosen, &n.containers[i]) {
			staying = append(staying, p)
		}
	}
	return n.race.plan(staying, n.sudden(n.Idle, staying), 0).Lost
}

// ForSurge returns the demand that the worst surge cost the services no more than a budget, if they left so much idle as it began.
// It reports false if that holds already.
func (n *Node) ForSurge(budget float64, idle grant.Bytes) (Demand, bool) {
	live := n.pages
	if n.dying > 0 { // No kill would make those go sooner.
		live = slices.Clone(live)
		for i := range live {
			if live[i].Dying {
				live[i] = Pages{Dying: true}
			}
		}
	}
	outcome := n.race.plan(live, n.sudden(idle, live), budget)
	if outcome.Lost <= budget {
		return Demand{}, false
	}
	blame := n.blame(outcome)
	return Demand{Size: blame, Keep: Total(n.containers, blame).Sub(coreSeconds(outcome.Lost - budget)), Within: Soon, Why: n.whyTooSlow}, true
}

// blame sizes each container by about what the services would lose less without it, in the race that was last planned.
func (n *Node) blame(outcome Outcome) Size {
	midway := (outcome.stallFrom+outcome.stallUntil)/2 - KillLatency.Seconds()
	short := -n.Unrequested
	for i := range n.race.runners {
		short += n.race.runners[i].Memory - n.race.runners[i].freedIn(midway)
	}
	blames := map[container.ID]grant.Resources{}
	for i := range n.race.runners {
		k := &n.race.runners[i]
		cost := (outcome.stallUntil - outcome.stallFrom) * n.Cores * min(1, float64(k.Memory-k.freedIn(midway))/float64(max(1, short)))
		if !k.spared {
			cost += k.cost
		}
		if cost > 0 {
			blames[n.containers[k.place].ID] = coreSeconds(cost)
		}
	}
	return func(k *host.Container) grant.Resources { return blames[k.ID] }
}

func (n *Node) whyTooSlow() container.End {
	return because("%s; they may claim all but %v, and batch held more than could be freed in time if they did", n.DescribeUse(), n.Unrequested)
}

// Excesses appends the demands that bring batch back within the Tolerance, for services that leave so much idle.
func (n *Node) Excesses(demands []Demand, idle grant.Bytes) []Demand {
	if !n.BearsEach(n.All) {
		tooSlow := requested.If(func(k *host.Container) bool { return !n.BearsEach(Batch{}.With(PagesOf(k))) })
		demands = append(demands, Demand{Size: tooSlow, Within: Soon, Why: n.whyTooSlow, alone: true})
	}
	if d, exceeded := n.ForSurge(n.Budget, idle); exceeded {
		demands = append(demands, d)
	}
	if n.Cost > n.MostForAll {
		demands = append(demands, n.ForEmptying(n.MostForAll))
	}
	return demands
}

// ForEmptying brings the cost of freeing all of batch down to so many core-seconds.
func (n *Node) ForEmptying(most float64) Demand {
	return Demand{Size: Teardown, Keep: coreSeconds(most * n.All.alone / n.Cost), Within: Soon, Why: func() container.End {
		return because("freeing all of batch would take %.1f core-seconds, and the services could spare %.1f", n.Cost, most)
	}}
}

// ForHeldStart leaves nothing, so that the unrequested memory can hold what slow victims have yet to free.
func (n *Node) ForHeldStart() Demand {
	return Demand{Size: requested, Why: func() container.End {
		return because("a service was waiting to start, and could be let go sooner with no batch left; services may claim all but %v", n.Unrequested)
	}}
}

// ForLastBatch leaves nothing, where all must go before the services could rest from other kills.
func (n *Node) ForLastBatch() Demand {
	return Demand{Size: requested, Why: func() container.End {
		return because("%s; the grant was about to lapse, and two batches of kills would have slowed them for too long", n.DescribeUse())
	}}
}

// MayEmptyForHold reports whether the running services could bear the death of all of batch, while the held ones leave their cores idle.
func (n *Node) MayEmptyForHold() bool {
	return n.Cost <= n.Budget+placementShare*n.heldCores*CatchUp.Seconds()
}

// CatchUpInHold returns how long the running services may take to work off the death of some victims, while the held ones leave their
// cores idle.
func (n *Node) CatchUpInHold(victims Batch) time.Duration {
	return seconds(n.CostOf(victims) / (n.LeastIdle + n.heldCores))
}

// LostAfterHold returns the core-seconds that the services would lose in the worst surge, if the chosen containers were killed now,
// no others after them, and the held services were let go after a wait. The running ones have all of their memory at once.
// It also returns when they would begin to lose most of that.
func (n *Node) LostAfterHold(wait time.Duration, chosen []Victim) (lost float64, from time.Duration) {
	n.race.enter(n.pages)
	var staying grant.Bytes
	for i := range n.race.runners {
		k := &n.race.runners[i]
		k.spared = !k.Dying && !among(chosen, &n.containers[k.place])
		if k.spared {
			staying += k.Request
		}
	}
	if staying > n.Unrequested {
		return math.Inf(1), 0
	}
	var head time.Duration
	if len(chosen) == 0 { // The victims are already freeing their memory.
		head = KillLatency
	}
	growth, start := AnySurge.Growth*max(1, n.heldCores), (wait + head).Seconds()
	outcome := n.race.play(course{Tolerance: &n.Tolerance, idle: n.Unrequested + n.promised + grant.Bytes(growth*start), growth: growth, from: start})
	return outcome.Lost, max(wait, seconds(outcome.stallFrom)-head)
}
