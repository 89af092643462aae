package server

import (
	"context"
	"slices"
	"time"

	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
)

const (
	// outageAfter is the ledger's silence from which a broker asks the others whether they share it.
	outageAfter = time.Second
	outagePoll  = 250 * time.Millisecond
	// outageAnswer allows for a few lost packets, which may be what silenced the ledger.
	outageAnswer = 2 * time.Second
)

// keepLinksThroughOutages stops the core from sending its agents away while no broker has the ledger. They would find
// none better, and the whole fleet would dial until it was back, and then need a handshake each.
func (s *server) keepLinksThroughOutages(ctx context.Context) error {
	for mono.Sleep(ctx, outagePoll) == nil {
		if status := s.status(); status.Links == 0 || status.LastTick < outageAfter {
			s.peerHasLedger.Store(false)
			continue
		}
		replies, missing := fanOutWithin(ctx, s, outageAnswer, func(ctx context.Context, p *peer) (*pb.GetStatusResponse, error) {
			return p.GetStatus(ctx, &pb.GetStatusRequest{})
		})
		s.peerHasLedger.Store(slices.ContainsFunc(replies, hasLedger))
		if len(replies) > 0 && len(missing) == 0 && !s.peerHasLedger.Load() {
			s.with(s.core.NobodyHasTheLedger)
		}
	}
	return nil
}

func hasLedger(own *pb.GetStatusResponse) bool {
	return slices.ContainsFunc(own.GetBrokers(), func(b *pb.BrokerStatus) bool {
		return b.GetLastTick() != nil && b.GetLastTick().AsDuration() < outageAfter/2
	})
}
