package member

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/internal/ledger"
)

// A cluster is upgraded one process at a time, so its leader goes on writing the older format until every member and
// every broker reads the newer one. The first entry in that format makes the change, for good.

const (
	// upgradeAfter is how long a leader must have heard from no older broker. Any that lives has ticked by then.
	upgradeAfter = ledger.FenceAfter + time.Second
	upgradeEvery = 500 * time.Millisecond
	// oldestPeer is the newest format of the oldest release that may share a cluster with this one. So a leader can always write it.
	oldestPeer = ledger.Format5
)

var errOldBroker = errors.New("the cluster has been upgraded, and this broker is too old for it: upgrade it")

// formatFor returns the format to write for a broker that reads up to the given one.
func (m *Member) formatFor(ctx context.Context, reads uint32) (uint32, error) {
	if m.state.format() < ledger.Format {
		if err := m.catchUp(ctx); err != nil {
			return 0, err
		}
	}
	format := max(m.state.format(), oldestPeer)
	if reads < format {
		return 0, connect.NewError(connect.CodeFailedPrecondition, errOldBroker)
	}
	if reads < ledger.Format {
		m.oldBrokerCalled.Store(new(time.Now()))
	}
	return format, nil
}

// keepUpgrading returns when the cluster has the newest format, or the member stops.
func (m *Member) keepUpgrading() {
	ticker := time.NewTicker(upgradeEvery)
	defer ticker.Stop()
	for ledSince := time.Now(); m.state.format() < ledger.Format; {
		select {
		case <-m.Done():
			return
		case <-ticker.C:
		}
		if !m.Leads() {
			ledSince = time.Now()
		}
		due := time.Since(ledSince) >= upgradeAfter && !m.oldBrokerCalledWithin(upgradeAfter)
		if due && m.log.AllRead(ledger.Format) {
			_, _ = m.propose(context.Background(), ledger.Format, nil) // After a failure it tries again.
		}
	}
}

func (m *Member) oldBrokerCalledWithin(d time.Duration) bool {
	at := m.oldBrokerCalled.Load()
	return at != nil && time.Since(*at) < d
}
