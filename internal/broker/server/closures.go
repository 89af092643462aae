package server

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/ledger"
	pb "sublet.example/sublet/proto/sublet/v1"
)

const closureToken = "%d:%q"

func (s operatorAPI) ListClosures(ctx context.Context, r *pb.ListClosuresRequest) (*pb.ListClosuresResponse, error) {
	size, err := pageSize(r.GetPageSize())
	if err != nil {
		return nil, err
	}
	var from ledger.ClosureKey
	if r.GetNode() != "" {
		from, size = ledger.ClosureKey{Kind: ledger.NodeCordon, Name: r.GetNode()}, 1
	} else if r.GetPageToken() != "" {
		if _, err := fmt.Sscanf(r.GetPageToken(), closureToken, &from.Kind, &from.Name); err != nil {
			return nil, invalid("page_token", "is not from an earlier page")
		}
	}
	ctx, cancel := s.whileQuorate(ctx, ledgerTimeout)
	defer cancel()
	page, total, err := s.ledger.Closures(ctx, from, size+1)
	if err != nil {
		return nil, err
	}
	response := &pb.ListClosuresResponse{Total: uint32(total)}
	switch {
	case r.GetNode() != "" && len(page) > 0 && page[0].ClosureKey != from:
		page = nil
	case r.GetNode() == "" && len(page) > size:
		response.NextPageToken = fmt.Sprintf(closureToken, page[size].Kind, page[size].Name)
	}
	response.Closures = apipb.Each(page[:min(len(page), size)], closureTo)
	return response, nil
}

func closureTo(c ledger.Closure) *pb.Closure {
	m := &pb.Closure{
		What: policy.Describe(c), Stop: c.Kind == ledger.FleetStop || c.Kind == ledger.PoolStop,
		Reason: c.Reason, Author: c.Author, SetAt: timestamppb.New(time.Unix(c.UnixTime, 0)),
	}
	if c.Kind == ledger.ServicePause {
		m.Service, m.Until = c.Name, timestamppb.New(time.Unix(c.DrainBy, 0))
		return m
	}
	if c.Kind == ledger.NodeCordon {
		m.Node = c.Name
	} else {
		m.Pool = c.Name
	}
	if c.DrainBy != 0 {
		m.DrainBy = timestamppb.New(time.Unix(c.DrainBy, 0))
	}
	return m
}

// checkDrains refuses a source with a new deadline for a node that a command is draining, since the command's comes first.
func (s *server) checkDrains(ctx context.Context, inForce ledger.Policy, source string) error {
	old, _ := policy.Decode(inForce.Source) // One that can't be read must still be replaceable.
	next, err := policy.Decode(source)
	if err != nil {
		return err
	}
	by, now := cmp.Or(old, new(policy.Document)).NewDrains(next), s.opts.Wall().Unix()
	for from := (ledger.ClosureKey{Kind: ledger.NodeCordon}); len(by) > 0; {
		page, _, err := s.ledger.Closures(ctx, from, apipb.MaxBatch+1)
		for _, c := range page {
			if at, written := by[c.Name]; written && c.Kind == ledger.NodeCordon && now < c.DrainBy && at != c.DrainBy {
				return invalid("source", fmt.Sprintf("the drain_by of %s would have no effect, since a command drains it until %s; set the deadline with 'sublet drain', or uncordon it first",
					c.Name, time.Unix(c.DrainBy, 0).UTC().Format(time.RFC3339)))
			}
		}
		if err != nil || len(page) <= apipb.MaxBatch {
			return err
		}
		from = page[apipb.MaxBatch].ClosureKey
	}
	return nil
}
