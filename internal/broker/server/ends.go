package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/api"
	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/ledger"
	pb "sublet.example/sublet/proto/sublet/v1"
)

const (
	maxEndsWait = time.Minute
	// endsChunk bounds a message of FollowEnds.
	endsChunk = 2048
	// endsAhead is how many chunks FollowEnds reads at once while it is behind. One at a time is slower than a large
	// fleet's surge.
	endsAhead = 4
	// endsGap is the pause after a message that was not full.
	endsGap = 2 * time.Millisecond
	// endsTimeout covers the ledger's own wait for news, and a slow network.
	endsTimeout = 10 * time.Second
	// endsGlance is how long a read that won't wait looks for ends that this broker has not heard of yet.
	endsGlance = 100 * time.Millisecond
)

func (s schedulerAPI) ReadEnds(ctx context.Context, r *pb.ReadEndsRequest) (*pb.ReadEndsResponse, error) {
	wait := r.GetWait().AsDuration()
	if wait < 0 || wait > maxEndsWait {
		return nil, invalid("wait", fmt.Sprintf("must be from 0 to %v", maxEndsWait))
	}
	limit, err := pageSize(r.GetPageSize())
	if err != nil {
		return nil, err
	}
	after, known, err := s.endsStart(ctx, r.GetPool(), r.GetCursor())
	if err != nil {
		return nil, err
	}
	if known {
		wait = endsTimeout
	}
	polling, cancel := s.whileQuorate(ctx, max(wait, endsGlance))
	defer cancel()
	for {
		switch ends, err := s.ledger.Ends(polling, r.GetPool(), after, limit); {
		case err == nil && len(ends.Records) > 0:
			return apipb.EndsTo(ends), nil
		case errors.Is(context.Cause(polling), broker.ErrUnavailable):
			return nil, broker.ErrUnavailable
		case err != nil && (known || polling.Err() == nil):
			return nil, err
		case polling.Err() != nil:
			return apipb.EndsTo(api.Ends{Cursor: after}), s.status().NotReady
		}
	}
}

func (s schedulerAPI) FollowEnds(ctx context.Context, r *pb.FollowEndsRequest, stream *connect.ServerStream[pb.ReadEndsResponse]) error {
	after, _, err := s.endsStart(ctx, r.GetPool(), r.GetCursor())
	if err != nil {
		return err
	}
	w := newFeedWriter(ctx, stream)
	for chunks := 1; ; {
		var behind bool
		if after, behind, err = s.relayEnds(ctx, r.GetPool(), after, chunks, w.send); err != nil {
			return err
		}
		if chunks = endsAhead; !behind {
			chunks = 1
			time.Sleep(endsGap)
		}
	}
}

// relayEnds reads so many chunks side by side, and sends them in order, up to the first that is not full. It returns
// the place after the last that it sent, and whether that was full.
func (s *server) relayEnds(ctx context.Context, pool string, after grant.Cursor, chunks int, send func(*pb.ReadEndsResponse) error) (grant.Cursor, bool, error) {
	ctx, cancel := s.whileQuorate(ctx, endsTimeout)
	defer cancel()
	type chunk struct {
		message *pb.ReadEndsResponse
		cursor  grant.Cursor
		err     error
	}
	reads := make([]chan chunk, chunks)
	for i := range reads {
		reads[i] = make(chan chunk, 1)
		from := grant.Cursor{Cluster: after.Cluster, Seq: after.Seq + uint64(i)*endsChunk}
		go func() {
			ends, err := s.ledger.Ends(ctx, pool, from, endsChunk)
			reads[i] <- chunk{apipb.EndsTo(ends), ends.Cursor, err}
		}()
	}
	for _, read := range reads {
		c := <-read
		size := len(c.message.GetContainers())
		if c.err == nil && size == 0 { // A beat says that there is no news, and a deposed leader would not know.
			c.err = s.status().NotReady
		}
		if c.err == nil {
			c.err = send(c.message)
		}
		if after = c.cursor; c.err != nil || size < endsChunk {
			return after, false, c.err
		}
	}
	return after, true, nil
}

// endsStart returns the place that a caller means, and whether there are known to be ends after it.
func (s *server) endsStart(ctx context.Context, pool, token string) (after grant.Cursor, known bool, err error) {
	if err := s.admitToPool(ctx, pool); err != nil {
		return after, false, err
	}
	if after, err = apipb.ParseCursor("cursor", token); err != nil {
		return after, false, err
	}
	status := s.status()
	for _, p := range status.Pools {
		if p.Name == pool {
			if token == "" {
				after = grant.Cursor{Cluster: status.Cluster, Seq: p.Confirmed}
			}
			return after, p.Head > after.Seq, nil
		}
	}
	return after, false, broker.ErrUnknownPool
}

func (s schedulerAPI) GetContainer(ctx context.Context, r *pb.GetContainerRequest) (*pb.GetContainerResponse, error) {
	record, err := s.container(ctx, r.GetId())
	if err != nil {
		return nil, err
	}
	return &pb.GetContainerResponse{Container: apipb.RecordTo(record)}, nil
}

// container hides another pool's record from a scheduler.
func (s *server) container(ctx context.Context, id string) (container.Record, error) {
	if err := apipb.CheckID("id", container.ID(id)); err != nil {
		return container.Record{}, err
	}
	ctx, cancel := s.whileQuorate(ctx, ledgerTimeout)
	defer cancel()
	switch records, err := s.ledger.Get(ctx, container.ID(id)); {
	case err != nil:
		return container.Record{}, err
	case len(records) == 0 || !maySee(ctx, records[0].Pool):
		return container.Record{}, errNoContainer
	default:
		return records[0], nil
	}
}

func (s schedulerAPI) ListContainers(ctx context.Context, r *pb.ListContainersRequest) (*pb.ListContainersResponse, error) {
	filter, err := containerFilter(ctx, r)
	if err != nil {
		return nil, err
	}
	limit, err := pageSize(r.GetPageSize())
	if err != nil {
		return nil, err
	}
	ctx, cancel := s.whileQuorate(ctx, ledgerTimeout)
	defer cancel()
	response := &pb.ListContainersResponse{}
	return response, inTurn(ctx, s.allowance(ctx).recordScans, func() error {
		page, more, err := s.ledger.List(ctx, filter, limit)
		response.ForgottenMayRun = s.status().Strays
		if response.Containers = apipb.RecordsTo(page); more {
			last := page[len(page)-1]
			if response.NextPageToken = string(last.ID); filter.Newest {
				response.NextPageToken = fmt.Sprintf(newestToken, last.EndedAt, last.ID)
			}
		}
		return err
	})
}

// newestToken is the form of a page token in a list that is latest first. No id has its sign.
const newestToken = "%d@%s"

func containerFilter(ctx context.Context, r *pb.ListContainersRequest) (ledger.Filter, error) {
	f := ledger.Filter{Pool: r.GetPool(), Node: r.GetNode(), Reason: container.Reason(r.GetReason()), After: container.ID(r.GetPageToken())}
	if f.Killed, f.Newest = r.GetKilled(), r.GetNewest(); f.Newest && f.After != "" {
		if _, err := fmt.Sscanf(r.GetPageToken(), newestToken, &f.AfterEndedAt, &f.After); err != nil {
			return f, invalid("page_token", "is not from a list with newest set")
		}
	}
	if _, ok := pb.Reason_name[int32(r.GetReason())]; !ok {
		return f, invalid("reason", "is not a known reason")
	}
	for _, state := range r.GetStates() {
		if _, ok := pb.State_name[int32(state)]; !ok || state == 0 || len(f.States) == len(pb.State_name) {
			return f, invalid("states", "must list known states, each once")
		}
		f.States = append(f.States, container.State(state))
	}
	if f.Pool == "" && maySee(ctx, "") {
		return f, nil
	}
	return f, checkPool(ctx, f.Pool)
}
