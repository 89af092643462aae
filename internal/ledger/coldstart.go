package ledger

import (
	"container/heap"
	"time"
)

// After all members have restarted, their disks may be old, and nothing on them says so. A policy that they have forgotten
// may have given a longer lease to a node that is now cut off. So no node is reported lost until the longest lease that
// the ledger allows is over, whether or not anybody proves a rollback.

func (h *Head) noteColdStart() {
	if h.ColdAt = max(1, h.Now.At); h.Limits.Lease != 0 {
		h.ColdUntil = max(h.ColdUntil, h.ColdAt+ForerunnerGoneAfter(h.Limits.Lease))
	}
}

// LeaseLimit returns [Limits.Lease].
func (l *Ledger) LeaseLimit() time.Duration { return l.head.Limits.Lease }

// LeaseLimitFor returns the [Limits.Lease] that an older ledger gets if it takes up [Format6] under a policy.
func LeaseLimitFor(inForce Policy) time.Duration { return max(DefaultMaxLease, inForce.LongestLease) }

// fixLeaseLimit is the migration to [Format6]. Before it, a cold start or a restore may have forgotten any lease at all.
func (l *Ledger) fixLeaseLimit() {
	h := &l.head
	if h.Format < Format6 || h.Limits.Lease != 0 {
		return
	}
	h.Limits.Lease = LeaseLimitFor(l.Policy())
	if h.ColdAt != 0 {
		h.ColdUntil = h.ColdAt + ForerunnerGoneAfter(MaxLease)
	}
	if h.StraysUntil != 0 {
		h.StraysUntil = max(h.StraysUntil, h.BeganAt+ForerunnerGoneAfter(MaxLease))
	}
}

// noteMaxLease takes the [Batch.MaxLease] of a broker's join or tick.
func (l *Ledger) noteMaxLease(b *Broker, lease time.Duration) {
	if l.head.Format >= Format4 {
		b.MaxLease = min(lease, MaxLease)
	}
}

// coldLeasesGone returns when nothing can be running any more under a lease from before the last cold start. The formats before
// [Format6] go by the brokers of the moment.
func (h *Head) coldLeasesGone() time.Duration {
	if h.ColdAt == 0 || h.Limits.Lease != 0 {
		return h.ColdUntil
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
