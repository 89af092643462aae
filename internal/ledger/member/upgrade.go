package member

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/internal/ledger"
	pb "sublet.example/sublet/proto/sublet/ledger/v1"
)

// A cluster is upgraded one process at a time, so its leader goes on writing the older format until every member and
// every broker reads the newer one. The first entry in that format makes the change, for good.

const (
	// upgradeAfter is how long a leader must have heard from no older broker. Any that lives has ticked by then.
	upgradeAfter = ledger.FenceAfter + time.Second
	upgradeEvery = 500 * time.Millisecond
	// oldBrokerGone is how long an older broker must be silent, for the upgrade to seem near. It is over two of its ticks.
	oldBrokerGone = 400 * time.Millisecond
)

var errOldBroker = errors.New("the cluster has been upgraded, and this broker is too old for it: upgrade it")

// formatFor returns the format to write for a broker that reads up to the given one.
func (m *Member) formatFor(ctx context.Context, reads uint32) (uint32, error) {
	if m.state.format() < ledger.Format {
		if err := m.catchUp(ctx); err != nil {
			return 0, err
		}
	}
	format := m.state.format()
	if reads < ledger.Format {
		m.oldBrokerCalled.Store(new(time.Now()))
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
		ready := due && m.log.AllRead(ledger.Format)
		if m.upgradeOverdue.Store(due && !ready); ready {
			_, _ = m.propose(context.Background(), ledger.Format, nil) // After a failure it tries again.
		}
	}
}

func (m *Member) oldBrokerCalledWithin(d time.Duration) bool {
	at := m.oldBrokerCalled.Load()
	return at != nil && time.Since(*at) < d
}

// upgradeIsNear reports whether the leader seems to wait only for upgradeAfter to pass. That starts anew with each leader.
func (m *Member) upgradeIsNear() bool {
	return !m.oldBrokerCalledWithin(oldBrokerGone) && m.log.OlderVoter() == "" && !m.upgradeOverdue.Load()
}

func hasStopReason(batch *pb.Batch) bool {
	return slices.ContainsFunc(batch.GetStops(), func(s *pb.Stop) bool { return s.GetReason() != 0 })
}

// proposeWithoutStops is for stops whose reasons an older format would drop. Their schedulers send them again.
// The rest of the batch can't wait: a broker that does not tick is fenced.
func (m *Member) proposeWithoutStops(ctx context.Context, format uint32, batch *pb.Batch) (*pb.CommitResponse, error) {
	rest := proto.CloneOf(batch)
	rest.Stops = nil
	response, err := m.propose(ctx, format, rest)
	if result := response.GetResult(); ledger.Verdict(result.GetVerdict()) == ledger.Done {
		for range batch.GetStops() {
			result.Stops = append(result.Stops, foundTo(ledger.Found{Verdict: ledger.Deferred}))
		}
	}
	return response, err
}
