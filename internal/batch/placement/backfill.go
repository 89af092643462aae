package placement

import (
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

// backfillLooks bounds the kept nodes that look for a short task each second, besides those that have gained room.
const backfillLooks = 1024

// Backfill lets a node that is kept for a task take others that will end before that one could start.
type Backfill[T any] struct {
	// Longest returns for how long a task should hold its room at most, or zero if that is not known.
	Longest func(T) time.Duration
	// Class parts tasks of one shape into lanes. Only the first task of each lane is looked at.
	Class func(T) int
	// RoomIn returns for how long a node should lack room for a request, at least.
	RoomIn func(node int, request grant.Resources) time.Duration

	next int // In Placer.claimed.
}

// backfill returns the first lane in turn whose next task may run on a node while that is kept for another, or nil.
func (p *Placer[T]) backfill(n *node) *lane {
	if p.Backfill == nil || n.claim == nil || n.Free.CPU <= 0 || n.Free.Memory <= 0 {
		return nil
	}
	within := time.Duration(-1)
	endsInTime := func(l *lane) bool {
		if l == nil || l == n.claim {
			return false
		}
		run := p.Backfill.Longest(l.head.task.(T))
		if run == 0 || !l.mayUse(n) {
			return false
		}
		if within < 0 {
			within = p.Backfill.RoomIn(n.index, n.claim.Request)
		}
		n.backfilled = n.backfilled || run <= within
		return run <= within
	}
	for _, t := range p.turns {
		room := n.Free.Min(t.unclaimed(p.allowance(t)))
		for i := range t.order {
			if at := &t.order[i]; at.request.Fits(room) && endsInTime(at.lane) {
				return at.lane
			}
		}
		if l := t.behind.firstIn(room, n); endsInTime(l) {
			return l
		}
	}
	return nil
}

// offerKept has some kept nodes look for short tasks. They are not in the index, so no new lane finds them.
func (p *Placer[T]) offerKept() {
	if p.Backfill == nil {
		return
	}
	for range min(len(p.claimed), backfillLooks) {
		p.Backfill.next = (p.Backfill.next + 1) % len(p.claimed)
		if n := p.claimed[p.Backfill.next]; p.backfill(n) != nil {
			p.offer(n)
		}
	}
}

// Vacated takes the end of a task that was on a node before that was kept. It is progress, which the node's room does not show
// while short tasks come and go.
func (p *Placer[T]) Vacated(now mono.Time, node int) {
	if len(p.claimed) > 0 && node < len(p.nodes) && p.nodes[node].backfilled {
		p.nodes[node].claimedAt = now
	}
}

// Filter returns that of the lane in which a ticket waits, or nil.
func (t *Ticket) Filter() *Filter {
	if t.lane == nil {
		return nil
	}
	return t.lane.Filter
}
