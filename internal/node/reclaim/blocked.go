package reclaim

import (
	"math"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/unit"
)

// This file has the rules for a service whose start is blocked. Until it is let go, its requested cores are idle.

// ForBlockedStart leaves nothing, so that the unrequested memory can hold what slow victims have yet to free.
func (n *Node) ForBlockedStart() Demand {
	return Demand{Size: requested, Why: func() container.End {
		return because("a service was waiting to start, and could be let go sooner with no batch left; services may claim all but %v", n.Tolerance.Unrequested)
	}}
}

// MayEmptyWhileBlocked reports whether the running services could bear the death of all of batch.
func (n *Node) MayEmptyWhileBlocked() bool {
	return n.Cost <= n.Tolerance.Budget+(placementShare*n.Memory.blockedCores).For(CatchUp)
}

// CatchUpWhileBlocked returns how long the running services may take to work off the death of some victims.
func (n *Node) CatchUpWhileBlocked(victims Batch) time.Duration {
	return n.Tolerance.CostOf(victims).On(n.Tolerance.LeastIdle + n.Memory.blockedCores)
}

// LostAfterRelease returns what the services would lose in the worst surge, if the chosen containers were killed now, no others
// after them, and the blocked services were let go after a wait. The running services are taken to have all of their memory at once.
// It also returns when they would begin to lose most of that.
func (n *Node) LostAfterRelease(wait time.Duration, chosen []Victim) (lost unit.CoreSeconds, from time.Duration) {
	m, t := &n.Memory, &n.Tolerance
	n.model.load(n.pages)
	var staying grant.Bytes
	for i := range n.model.candidates {
		k := &n.model.candidates[i]
		k.spared = !k.Dying && !among(chosen, &n.containers[k.place])
		if k.spared {
			staying += k.Request
		}
	}
	if staying > t.Unrequested {
		return unit.CoreSeconds(math.Inf(1)), 0
	}
	var headStart time.Duration
	if len(chosen) == 0 { // The victims are already freeing their memory.
		headStart = KillLatency
	}
	growth, start := AnySurge.Growth*float64(max(1, m.blockedCores)), (wait + headStart).Seconds()
	outcome := n.model.run(conditions{tolerance: t, idle: t.Unrequested + m.promised + grant.Bytes(growth*start), growth: growth, from: start})
	return outcome.Lost, max(wait, unit.Duration(outcome.stallFrom)-headStart)
}
