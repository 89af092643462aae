package member

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/mono"
)

// A cluster is upgraded one process at a time, so its leader goes on writing the older format until every member and
// every broker reads the newer one. The first entry in that format makes the change, for good.

const (
	// upgradeAfter is how long a leader must have heard from no older broker. Any that lives has ticked by then.
	upgradeAfter = ledger.FenceAfter + time.Second
	upgradeEvery = 500 * time.Millisecond
)

var errOldBroker = errors.New("the cluster has been upgraded, and this broker is too old for it: upgrade it")

type upgrade struct {
	oldBrokerAt atomic.Int64  // A mono.Time: when an older broker last proposed.
	appliedIn   atomic.Uint64 // A term in which this member has applied all that earlier leaders committed.
}

// formatFor returns the format to write for a broker that reads up to the given one.
func (m *Member) formatFor(ctx context.Context, reads uint32) (uint32, error) {
	if term := m.log.Lead(); m.state.format() < ledger.Format && m.upgrade.appliedIn.Load() != term {
		if err := m.log.Barrier(ctx); err != nil {
			return 0, unavailable(err)
		}
		m.upgrade.appliedIn.Store(term)
	}
	format := m.state.format()
	if reads < ledger.Format {
		m.upgrade.oldBrokerAt.Store(int64(mono.Now()))
	}
	if max(reads, ledger.Format1) < format {
		return 0, connect.NewError(connect.CodeFailedPrecondition, errOldBroker)
	}
	return max(format, ledger.Format3), nil // Every release that may share a cluster with this one reads that.
}

// keepUpgrading returns when the cluster has the newest format, or the member stops.
func (m *Member) keepUpgrading() {
	ticker := time.NewTicker(upgradeEvery)
	defer ticker.Stop()
	for notLeading := mono.Now(); m.state.format() < ledger.Format; {
		select {
		case <-m.Done():
			return
		case <-ticker.C:
		}
		now := mono.Now()
		if !m.Leads() {
			notLeading = now
		}
		if now.Sub(max(notLeading, mono.Time(m.upgrade.oldBrokerAt.Load()))) >= upgradeAfter && m.log.AllRead(ledger.Format) {
			_, _ = m.propose(context.Background(), ledger.Format, nil) // After a failure it tries again.
		}
	}
}
