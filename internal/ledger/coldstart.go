package ledger

import (
	"container/heap"
	"time"
)

// After all members have restarted, their disks may be old, and nothing on them says so. A policy that they have forgotten
// may have given a longer lease to a node that is now cut off. So no node is reported lost until the longest lease that
// brokers allow is over, whether or not anybody proves a rollback.

func (h *Head) noteColdStart() { h.ColdAt = max(1, h.Now.At) }

// noteMaxLease takes the [Batch.MaxLease] of a broker's join or tick.
func (l *Ledger) noteMaxLease(b *Broker, lease time.Duration) {
	if l.head.Format >= Format4 {
		b.MaxLease = min(lease, MaxLease)
	}
}

// coldLeasesGone returns when nothing can be running any more under a lease from before the last cold start. It goes by the
// brokers of the moment, so lowering their setting shortens a wait that has begun.
func (h *Head) coldLeasesGone() time.Duration {
	if h.ColdAt == 0 {
		return 0
	}
	longest := DefaultMaxLease
	if len(h.Brokers) == 0 {
		longest = MaxLease
	}
	for i := range h.Brokers {
		longest = max(longest, h.Brokers[i].MaxLease)
	}
	return h.ColdAt + ForerunnerGoneAfter(longest)
}

// waitOut is the rule of [Format3], which waits only after a rollback has been proved.
func (l *Ledger) waitOut(lease time.Duration) {
	h := &l.head
	end := h.RolledBackAt + RenewWindow + min(lease, MaxLease)
	if h.Format >= Format4 || h.RolledBackAt == 0 || lease <= 0 || end <= max(h.OldLeasesEnd, h.Now.At) {
		return
	}
	h.OldLeasesEnd = end
	gone := l.goneAfter(end - h.Now.At)
	for _, s := range l.byName {
		if n := l.nodes.at(s); n.Broker == 0 && n.LostAt < gone {
			l.nodes.edit(s).LostAt = gone
			heap.Push(&l.losing, deadline{gone, n.Epoch, s})
		}
	}
}
