// Package reclaim decides how much of batch must be killed for the services to have their memory in time, and which containers.
// The agent and the keeper share it. docs/envelope.md has the argument.
//
// [Node.Read] takes a reading. Each rule in rules.go then returns what it needs back as a [Demand], and [Choose] picks the
// victims for all of them.
//
// A victim frees its memory at idle priority, unless it is boosted: see [host.Limits.Hurry]. A service's start is blocked while
// a hook holds it back: see [host.Service.Held].
package reclaim

import (
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/unit"
	"sublet.example/sublet/mono"
)

// Node is a machine's memory as of the last reading, and what it would cost to take back. The zero value is ready to use.
type Node struct {
	Memory    Memory
	Tolerance Tolerance
	// All is every container that still holds memory, and Cost is what it would take to free them together.
	All  Batch
	Cost unit.CoreSeconds
	// RunningOut says that the services are about to run out of memory.
	RunningOut bool
	// SpareAll makes the model spare every container that it can, and not only enough of them. The caller sets it before a reading,
	// while the services are already being slowed.
	SpareAll bool

	now        mono.Time
	containers []host.Container
	pages      []Pages   // Each has the index of its container.
	fittedAt   mono.Time // The requests of all containers, dying ones included, last fitted the idle memory then.
	boostedAt  mono.Time // Victims have been boosted since then. It is zero while they have idle priority.

	model  Model
	atRisk unit.CoreSeconds // It is negative until AtRisk is asked about this reading.
	// These are the model's results for the services' present growth, were the kills left to the next reading.
	solved  bool // They are of this reading.
	outcome Outcome
	spared  []container.ID
}

// Read takes a reading. The containers must stay as they are until the demands have been met.
func (n *Node) Read(s *host.Sample, containers []host.Container, worst Surge) {
	m := &n.Memory
	if s.At.Sub(n.now) > 3*host.Step { // Nothing is known of the gap, so the requests may have been too large for some time.
		n.fittedAt = s.At.Add(-Restore / 2)
	}
	m.read(s, containers)
	n.Tolerance, n.now, n.containers = ToleranceOf(s, worst), s.At, containers
	n.pages, n.All, n.solved, n.atRisk = n.pages[:0], Batch{}, false, -1
	for i := range containers {
		n.pages = append(n.pages, PagesOf(&containers[i]))
		n.All = n.All.With(n.pages[i])
	}
	n.Cost = n.Tolerance.CostOf(n.All)
	if all := Allocated(containers).Memory; all == 0 || all+m.Grown(host.Step) <= m.Idle { // A fit must last a step to count.
		n.fittedAt = s.At
	}
	n.RunningOut = m.Free-m.imminent() < m.Reserve/2 || n.outrun()
}

// AtRisk returns what the services would lose in the worst surge.
func (n *Node) AtRisk() unit.CoreSeconds {
	if n.atRisk < 0 {
		n.atRisk = n.model.Lost(n.pages, &n.Tolerance, n.Memory.Idle)
	}
	return n.atRisk
}

// outrun reports whether the services grow so fast that, by the next reading, batch could no longer be freed ahead of them.
func (n *Node) outrun() bool {
	if !n.Memory.RunsOutWithin(Recovery) {
		return false
	}
	n.solve()
	return n.outcome.stallUntil > 0 && n.outcome.Lost > cheapShare*n.Tolerance.Budget
}

// solve runs the model at the services' present growth, once for each reading.
func (n *Node) solve() {
	if n.solved {
		return
	}
	m, goal := &n.Memory, cheapShare*n.Tolerance.Budget
	if n.SpareAll {
		goal = 0
	}
	n.outcome = n.model.solve(n.pages, conditions{tolerance: &n.Tolerance, idle: m.Idle + m.promised - m.unseen(), growth: m.Growth}, goal)
	n.solved, n.spared = true, n.spared[:0]
	for i := range n.model.candidates {
		if k := &n.model.candidates[i]; k.spared {
			n.spared = append(n.spared, n.containers[k.place].ID)
		}
	}
}

// Exposed reports whether a container may be killed for the services' growth. The containers that would cost the services most
// are spared, as far as their requests fit the unrequested memory.
func (n *Node) Exposed(k *host.Container) bool {
	n.solve()
	return !slices.Contains(n.spared, k.ID)
}

// Urgent reports whether a service is about to run out of memory, or is waiting to start.
func (n *Node) Urgent() bool { return n.RunningOut || n.Memory.StartBlocked }

// Fitted reports whether the requests of all containers, dying ones included, fit what the services leave.
func (n *Node) Fitted() bool { return n.fittedAt == n.now }

// Flowing reports whether victims have given memory back within the last step.
func (n *Node) Flowing() bool { return n.now.Sub(n.Memory.flowedAt) < host.Step }

// LateUnlessBoosted reports whether the services' memory would come back late, if these victims had only idle priority.
func (n *Node) LateUnlessBoosted(victims Batch) bool {
	return n.RunningOut || !n.Fitted() && n.Tolerance.TimeToFree(victims)+Restore/2 > n.fitWithin()
}

// fitWithin returns the time left until the containers' requests must fit what the services leave.
func (n *Node) fitWithin() time.Duration { return Recovery - n.now.Sub(n.fittedAt) }

// Limit sets the limits on batch's memory, and the next wake-up. It also notes whether victims are boosted, so l.Hurry must be final.
func (n *Node) Limit(s *host.Sample, l *host.Limits) {
	m, t := &n.Memory, &n.Tolerance
	l.Memory, l.WakeAt = min(l.Memory, max(0, m.Idle-m.Reserve/2)), m.Running+m.wakeGap()
	// File cache takes CPU to drop too. So the cache that services could claim gets only the rest of the budget.
	unclaimable := max(0, t.Unrequested-s.BatchMemory)
	l.Cache = unclaimable + grant.Bytes(max(float64(max(2, t.Cores))*float64(cacheForACore), float64(t.Budget-n.Cost)/cachePrice))
	// No kill frees dirty pages, and a disk may be as slow as it likes. So a service must never need their room, not even a new one.
	l.Dirty = max(0, unclaimable-s.Hooked) + m.Reserve/2
	// No kill frees dentries and inodes, and one thread of a service may have to drop them all, at 4 s a GiB.
	l.Names = leastFileNames + unclaimable/2
	if !l.Hurry {
		n.boostedAt = 0
	} else if n.boostedAt == 0 {
		n.boostedAt = n.now
	}
}

// stuck reports whether a container has been dying for long, and no victim gives anything back although they are boosted.
func (n *Node) stuck(k *host.Container) bool {
	noFlow := n.boostedAt != 0 && n.now.Sub(max(n.boostedAt, n.Memory.flowedAt)) > stuckAfter/3
	return k.Phase == host.Dying && n.now.Sub(k.Since) > stuckAfter && noFlow
}
