package server

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
)

func (s operatorAPI) ListLiveUsage(ctx context.Context, r *pb.ListLiveUsageRequest) (*pb.ListLiveUsageResponse, error) {
	if err := apipb.CheckName("node", r.GetNode()); err != nil {
		return nil, err
	}
	reply, err := s.liveUsageOn(ctx, r)
	if err != nil {
		return nil, err
	}
	reply.Containers = slices.DeleteFunc(reply.GetContainers(), func(u *pb.LiveUsage) bool {
		return !maySee(ctx, cmp.Or(reply.GetGuestPools()[u.GetId()], reply.GetPool()))
	})
	maps.DeleteFunc(reply.GetGuestPools(), func(_, pool string) bool { return !maySee(ctx, pool) })
	if !maySee(ctx, reply.GetPool()) {
		if reply.Pool = ""; len(reply.GetGuestPools()) == 0 {
			return nil, errNoNode
		}
	}
	return reply, nil
}

// liveUsageOn finds the node's broker by asking them all, since a question to the ledger would cost a commit.
func (s *server) liveUsageOn(ctx context.Context, r *pb.ListLiveUsageRequest) (*pb.ListLiveUsageResponse, error) {
	var view broker.NodeView
	var guests map[string]string
	s.with(func(mono.Time) {
		view, _ = s.core.Node(r.GetNode())
		guests = s.core.GuestsOn(r.GetNode())
	})
	a, here := view.Conn.(*agent)
	if !here {
		return findOne(ctx, s, func(ctx context.Context, p *peer) (*pb.ListLiveUsageResponse, error) { return p.ListLiveUsage(ctx, r) })
	}
	ctx, cancel := context.WithTimeout(ctx, fanOutTimeout)
	defer cancel()
	reply, err := s.liveUsage.ask(ctx, a, func(tag uint64) wire.Message { return wire.Message{UsageQuery: &link.UsageQuery{Tag: tag}} })
	if err != nil {
		return nil, fmt.Errorf("node %s did not answer: %w", r.GetNode(), err)
	}
	return &pb.ListLiveUsageResponse{Pool: view.Pool, GuestPools: guests, Containers: apipb.Each(reply.Containers, apipb.LiveUsageTo)}, nil
}
