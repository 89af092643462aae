// Package reclaim decides how much of batch must be killed for the services to have their memory in time, and which containers.
// The agent and the keeper share it. docs/envelope.md has the argument.
//
// [Node.Read] takes a reading. Each rule in rules.go then returns what it needs back as a [Demand], and [Choose] picks the
// victims for all of them.
package reclaim

import (
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// Node is a machine's memory as of the last reading. The zero value is ready to use.
type Node struct {
	Memory
	Tolerance
	// All is every container that still holds memory, and Cost the core-seconds that it would take to free them.
	All  Batch
	Cost float64
	// Racing says that the services are about to run out of memory.
	Racing bool

	now        mono.Time
	containers []host.Container
	pages      []Pages   // Beside containers.
	fittedAt   mono.Time // When the requests of all containers, dying ones included, last fitted Idle.
	hurriedAt  mono.Time // When victims were given the highest weight. Zero while they have idle priority.

	race    Race
	planned bool           // outcome and spared are of this reading.
	outcome Outcome        // Of a race at the services' present growth, were the kills left to the next reading.
	spared  []container.ID // By that race.
	// Frugal makes a race spare all that it can, and not only enough. The caller sets it while the services are being slowed.
	Frugal bool
}

// Read takes a reading. The containers must stay as they are until the demands have been met.
func (n *Node) Read(s *host.Sample, containers []host.Container, worst Surge) {
	if s.At.Sub(n.now) > 3*host.Step { // What went before is not known.
		n.fittedAt = s.At.Add(-Restore / 2)
	}
	n.read(s, containers)
	n.Tolerance, n.now, n.containers = ToleranceOf(s, worst), s.At, containers
	n.pages, n.All, n.planned = n.pages[:0], Batch{}, false
	for i := range containers {
		n.pages = append(n.pages, PagesOf(&containers[i]))
		n.All = n.All.With(n.pages[i])
	}
	n.Cost = n.CostOf(n.All)
	if all := Allocated(containers).Memory; all == 0 || all+n.Grown(host.Step) <= n.Idle { // A fit must last a step to count.
		n.fittedAt = s.At
	}
	n.Racing = n.Free-n.unseen()-n.Grown(2*KillLatency) < n.Reserve/2 || n.outrun()
}

// unseen returns what the services will have taken by the next reading.
func (n *Node) unseen() grant.Bytes { return min(n.Grown(host.Step), n.wakeGap()) }

// enough is the part of the budget that a race may plan to cost. Below it, victims are chosen by the work that they lose.
const enough = 0.4

// outrun reports whether the services grow so fast that, by the next reading, batch could no longer be freed ahead of them.
func (n *Node) outrun() bool {
	if n.Grown(Recovery) <= n.Free {
		return false
	}
	n.plan()
	return n.outcome.stallUntil > 0 && n.outcome.Lost > enough*n.Budget
}

// plan works out the race at the services' present growth, once for each reading.
func (n *Node) plan() {
	if n.planned {
		return
	}
	most := enough * n.Budget
	if n.Frugal {
		most = 0
	}
	n.outcome = n.race.plan(n.pages, course{Tolerance: &n.Tolerance, idle: n.Idle + n.promised - n.unseen(), growth: n.Growth}, most)
	n.planned, n.spared = true, n.spared[:0]
	for i := range n.race.runners {
		if k := &n.race.runners[i]; k.spared {
			n.spared = append(n.spared, n.containers[k.place].ID)
		}
	}
}

// Exposed reports whether a container may be killed for the services' growth. Those that would cost the services most are not,
// as far as their requests fit the unrequested memory.
func (n *Node) Exposed(k *host.Container) bool {
	n.plan()
	return !slices.Contains(n.spared, k.ID)
}

// Urgent reports whether a service is about to run out of memory, or is waiting to start.
func (n *Node) Urgent() bool { return n.Racing || n.Holding }

// Fitted reports whether the requests of all containers, dying ones included, fit what the services leave.
func (n *Node) Fitted() bool { return n.fittedAt == n.now }

// Flowing reports whether victims have given memory back within the last step.
func (n *Node) Flowing() bool { return n.now.Sub(n.flowedAt) < host.Step }

// Slowest returns how long a batch of victims takes at the highest weight.
func (n *Node) Slowest(b Batch) time.Duration {
	return seconds(max(n.LongestOf(b), n.CostOf(b)/n.VictimCores()))
}

// Pressed reports whether memory would be late, unless these victims have the highest weight.
func (n *Node) Pressed(victims Batch) bool {
	return n.Racing || !n.Fitted() && n.Slowest(victims)+Restore/2 > n.fitWithin()
}

// fitWithin returns the time left until the containers' requests must fit what the services leave.
func (n *Node) fitWithin() time.Duration { return Recovery - n.now.Sub(n.fittedAt) }

// Limit sets the limits on batch's memory, and the next wake-up. l.Hurry must be final.
func (n *Node) Limit(s *host.Sample, l *host.Limits) {
	const (
		cachePrice     = 0.2 / float64(grant.GiB) // Between that of large folios and that of small ones.
		cacheForACore  = 128 * grant.MiB          // With less, programs would lose their own code.
		leastFileNames = 96 * grant.MiB
	)
	l.Memory, l.WakeAt = min(l.Memory, max(0, n.Idle-n.Reserve/2)), n.running+n.wakeGap()
	// File cache takes CPU to drop too. So what services could claim of it gets only the rest of the budget.
	unclaimable := max(0, n.Unrequested-s.BatchMemory)
	l.Cache = unclaimable + grant.Bytes(max(max(2, n.Cores)*float64(cacheForACore), (n.Budget-n.Cost)/cachePrice))
	// No kill frees dirty pages, and a disk may be as slow as it likes. So a service must never need their room, not even after a hold.
	l.Dirty = max(0, unclaimable-s.Hooked) + n.Reserve/2
	// No kill frees dentries and inodes, and one thread of a service may have to drop them all, at 4 s a GiB.
	l.Names = leastFileNames + unclaimable/2
	if !l.Hurry {
		n.hurriedAt = 0
	} else if n.hurriedAt == 0 {
		n.hurriedAt = n.now
	}
}

// stuck reports whether a container has been dying for long, and no victim gives anything back at the highest weight.
func (n *Node) stuck(k *host.Container) bool {
	const after = Recovery / 2 // Another victim then has the other half.
	return k.Phase == host.Dying && n.now.Sub(k.Since) > after && n.hurriedAt != 0 && n.now.Sub(max(n.hurriedAt, n.flowedAt)) > after/3
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
