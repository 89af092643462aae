package server

import (
	"context"

	"sublet.example/sublet/internal/base/tick"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/internal/service"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
)

func (s operatorAPI) ListSurgeRecords(context.Context, *pb.ListSurgeRecordsRequest) (*pb.ListSurgeRecordsResponse, error) {
	var all map[string]service.Record
	s.with(func(now mono.Time) { all = s.core.Records(now) })
	response := &pb.ListSurgeRecordsResponse{Records: make(map[string]*pb.SurgeRecord, len(all))}
	for name, record := range all {
		response.Records[name] = wire.RecordTo(record)
	}
	return response, nil
}

// shareRecords lets each service's record cover the replicas of every broker. A fleet that learns no surge makes no call.
func (s *server) shareRecords(ctx context.Context) error {
	tick.Every(ctx, broker.ShareEvery, func() {
		var learns bool
		if s.with(func(mono.Time) { learns = s.core.Learns() }); learns {
			s.fetchRecords(ctx)
		}
	})
	return nil
}

func (s *server) fetchRecords(ctx context.Context) {
	others, _ := fanOutWithin(ctx, s, broker.ShareEvery/2, func(ctx context.Context, p *peer) (*pb.ListSurgeRecordsResponse, error) {
		return p.ListSurgeRecords(ctx, new(pb.ListSurgeRecordsRequest))
	})
	for _, other := range others {
		theirs := make(map[string]service.Record, len(other.GetRecords()))
		for name, m := range other.GetRecords() {
			theirs[name] = wire.RecordFrom(m)
		}
		s.with(func(now mono.Time) { s.core.Learn(now, theirs) })
	}
}
