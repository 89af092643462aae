package member

import (
	"context"
	"time"

	"sublet.example/sublet/internal/ledger"
	pb "sublet.example/sublet/proto/sublet/ledger/v1"
)

// A ledger that has found a rollback must wait out the brokers' longest lease. That takes an entry at which a member of 0.2.0
// stops, so the leader writes one only then, and not while such a member runs. The ledger calls no node lost within
// 16 s of the find, whatever its policy.

const waitOutEvery = 250 * time.Millisecond

// noteMaxLease may lose a race, which the broker's next tick mends.
func (m *Member) noteMaxLease(lease int64) {
	if lease > m.maxLease.Load() {
		m.maxLease.Store(lease)
	}
}

// waitOutRollbacks returns when the member stops.
func (m *Member) waitOutRollbacks() {
	ticker := time.NewTicker(waitOutEvery)
	defer ticker.Stop()
	for {
		select {
		case <-m.Done():
			return
		case <-ticker.C:
		}
		lease, must := m.maxLease.Load(), false
		_ = m.state.read(func(l *ledger.Ledger) { must = l.MustWaitOut(time.Duration(lease)) }) // With no ledger, it need not.
		if must && m.Leads() && m.log.QuorumReads(ledger.EntryFormat) {
			_, _ = m.propose(context.Background(), ledger.EntryFormat, &pb.Batch{MaxLease: lease}) // After a failure it tries again.
		}
	}
}
