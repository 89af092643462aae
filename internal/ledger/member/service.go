package member

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/api"
	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/raftlog"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/ledger/v1"
)

const (
	// MaxPage bounds the records of one Ends, Get or List.
	MaxPage = 10_000
	// longPoll is how long a call waits for news before it answers that there is none.
	longPoll = time.Second
	// endsPoll is the same for ends. Each answer is a beat of a feed, which must speak every second.
	endsPoll = longPoll / 2
)

// service answers brokers. A client in the member's own process calls it directly.
type service struct{ *Member }

// unavailable marks an error after which the client should try again, perhaps on another member.
func unavailable(err error) error { return connect.NewError(connect.CodeUnavailable, err) }

func invalid(format string, args ...any) error {
	return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf(format, args...))
}

func (s service) Commit(ctx context.Context, r *pb.CommitRequest) (*pb.CommitResponse, error) {
	if r.GetFormat() != ledger.Format1 {
		return nil, invalid("the batch has format %d, and the leader takes only %d", r.GetFormat(), ledger.Format1)
	}
	select {
	case s.proposals <- struct{}{}:
		defer func() { <-s.proposals }()
	default:
		return nil, unavailable(errors.New("the ledger is overloaded"))
	}
	format, err := s.formatFor(ctx, r.GetReads())
	if err != nil {
		return nil, err
	}
	if r.GetPlannedAt() != nil || r.GetSourcePlannedAt() != nil {
		return s.proposeCommand(ctx, format, r)
	}
	return s.propose(ctx, format, r.GetBatch())
}

func (m *Member) propose(ctx context.Context, format uint32, batch *pb.Batch) (*pb.CommitResponse, error) {
	at := clock{m.log.Lead(), mono.Now()} // The term first: the reading must be from within it.
	entry, err := proto.Marshal(&pb.Entry{Format: format, Clock: clockTo(at), Wall: time.Now().Unix(), Batch: batch, Cold: m.log.Cold()})
	if err != nil {
		return nil, invalid("the batch: %w", err)
	}
	if len(entry) > maxRequest {
		return nil, invalid("the batch has %d bytes, and the limit is %d", len(entry), maxRequest)
	}
	outcome, err := m.log.Propose(ctx, entry)
	if err != nil {
		return nil, unavailable(err)
	}
	return &pb.CommitResponse{Result: resultTo(outcome.(*ledger.Result))}, nil
}

func (s service) ReadEnds(ctx context.Context, r *pb.ReadEndsRequest) (*pb.ReadEndsResponse, error) {
	timeout := time.NewTimer(endsPoll)
	defer timeout.Stop()
	for {
		var changed <-chan struct{}
		if err := s.state.read(func(l *ledger.Ledger) { changed = s.state.ends.next(l, r.GetPool()) }); err != nil {
			return nil, unavailable(err)
		}
		ends, err := s.readEnds(r)
		if err != nil || len(ends.GetRecords()) > 0 || ends.GetExpired() {
			return ends, err
		}
		if !s.Leads() {
			return nil, unavailable(raftlog.ErrNotLeader)
		}
		select {
		case <-changed:
		case <-timeout.C:
			return ends, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// readEnds needs no barrier: a pool's ends never change, so a member that lags only has fewer of them.
func (s service) readEnds(r *pb.ReadEndsRequest) (*pb.ReadEndsResponse, error) {
	var ends api.Ends
	var expired error
	err := s.state.read(func(l *ledger.Ledger) {
		ends, expired = l.ReadEnds(r.GetPool(), cursorFrom(r.GetAfter()), pageSize(r.GetLimit()))
	})
	if err != nil {
		return nil, unavailable(err)
	}
	return &pb.ReadEndsResponse{Records: apipb.Each(ends.Records, recordTo), Cursor: cursorTo(ends.Cursor), Expired: expired != nil}, nil
}

func pageSize(limit uint32) int { return int(min(max(limit, 1), MaxPage)) }

// catchUp returns once a leader has applied all that earlier leaders committed. Unlike a barrier, it takes one entry a term.
func (m *Member) catchUp(ctx context.Context) error {
	if term := m.log.Lead(); term == 0 || m.appliedIn.Load() != term {
		if err := m.log.Barrier(ctx); err != nil {
			return unavailable(err)
		}
		m.appliedIn.Store(term)
	}
	return nil
}

// current runs a query on a state that holds everything committed before the call.
func (m *Member) current(ctx context.Context, query func(*ledger.Ledger)) error {
	err := m.log.Barrier(ctx)
	if err == nil {
		err = m.state.read(query)
	}
	if err != nil {
		return unavailable(err)
	}
	return nil
}

// frozen is current for a query that is too long to hold up the log.
func (m *Member) frozen(ctx context.Context, query func(*ledger.Snapshot) error) error {
	if err := m.log.Barrier(ctx); err != nil {
		return unavailable(err)
	}
	snapshot, _ := m.state.freeze()
	defer snapshot.Release()
	return query(snapshot)
}

func (s service) ReadOpened(ctx context.Context, r *pb.ReadOpenedRequest) (*pb.ReadOpenedResponse, error) {
	var opened api.Opened
	err := s.frozen(ctx, func(snapshot *ledger.Snapshot) error {
		var known bool
		if opened, known = snapshot.Opened(sessionFrom(r.GetSession())); !known {
			return invalid("the session was never opened in this cluster")
		}
		return nil
	})
	return &pb.ReadOpenedResponse{
		Stamp: stampTo(opened.Stamp), Brokers: apipb.Each(opened.Brokers, addressTo), Unfinished: apipb.Each(opened.Unfinished, recordTo),
		Confirmed: cursorTo(opened.Confirmed), Head: cursorTo(opened.Head), Mark: opened.Mark, DoubtedAbove: opened.DoubtedAbove,
	}, err
}

func (s service) Get(ctx context.Context, r *pb.GetRequest) (*pb.RecordsResponse, error) {
	if len(r.GetIds()) > MaxPage {
		return nil, invalid("ids: got %d, and the limit is %d", len(r.GetIds()), MaxPage)
	}
	var records []container.Record
	err := s.current(ctx, func(l *ledger.Ledger) {
		for _, id := range r.GetIds() {
			if record, ok := l.Get(container.ID(id)); ok {
				records = append(records, record)
			}
		}
	})
	return &pb.RecordsResponse{Records: apipb.Each(records, recordTo)}, err
}

func (s service) List(ctx context.Context, r *pb.ListRequest) (*pb.RecordsResponse, error) {
	var response pb.RecordsResponse
	return &response, s.frozen(ctx, func(snapshot *ledger.Snapshot) error {
		page, more := snapshot.List(filterFrom(r), pageSize(r.GetLimit()))
		response.Records, response.More = apipb.Each(page, recordTo), more
		return nil
	})
}

func (s service) Owners(ctx context.Context, r *pb.OwnersRequest) (*pb.OwnersResponse, error) {
	if len(r.GetNodes()) > MaxPage {
		return nil, invalid("nodes: got %d, and the limit is %d", len(r.GetNodes()), MaxPage)
	}
	var response pb.OwnersResponse
	return &response, s.current(ctx, func(l *ledger.Ledger) {
		for _, node := range r.GetNodes() {
			owner, _ := l.Owner(node)
			response.Owners = append(response.Owners, addressTo(owner))
		}
	})
}

func (s service) Missing(ctx context.Context, r *pb.MissingRequest) (*pb.MissingResponse, error) {
	var response pb.MissingResponse
	if r.GetLimit() == 0 {
		return &response, s.current(ctx, func(l *ledger.Ledger) { response.Count = int64(l.Missing()) })
	}
	return &response, s.frozen(ctx, func(snapshot *ledger.Snapshot) error {
		page, more := snapshot.Missing(r.GetPrefix(), r.GetAfter(), pageSize(r.GetLimit()))
		response.Nodes, response.More, response.Now = apipb.Each(page, nodeTo), more, stampTo(snapshot.Head.Now)
		return nil
	})
}

func (s service) Overview(ctx context.Context, _ *pb.OverviewRequest) (*pb.OverviewResponse, error) {
	var response *pb.OverviewResponse
	err := s.current(ctx, func(l *ledger.Ledger) {
		nodes, records := l.Size()
		response = &pb.OverviewResponse{
			Cluster: uint64(l.Cluster()), Now: stampTo(l.Now()), Pools: apipb.Each(l.Pools(), poolStatusTo), Peers: apipb.Each(l.Peers(), peerTo),
			Policies: apipb.Each(l.Policies(), policyTo), Revoked: revokedTo(l.Revoked()), Nodes: int64(nodes), Records: int64(records),
			Format: l.Format(), LeaseLimit: int64(l.LeaseLimit()),
		}
	})
	return response, err
}

func (s service) Closures(ctx context.Context, r *pb.ClosuresRequest) (*pb.ClosuresResponse, error) {
	var page []ledger.Closure
	var total int
	err := s.current(ctx, func(l *ledger.Ledger) {
		page, total = l.Closures(closureKeyFrom(r.GetFrom()), int(min(r.GetLimit(), MaxPage+1)))
	})
	return &pb.ClosuresResponse{Closures: apipb.Each(page, closureTo), Total: int64(total)}, err
}

func (s service) Status(ctx context.Context, r *pb.StatusRequest) (*pb.StatusResponse, error) {
	if r.GetAwaitLead() {
		changed := s.log.Changed()
		if term := s.log.Lead(); term == 0 || term == r.GetKnownTerm() {
			select {
			case <-changed:
			case <-time.After(longPoll):
			case <-ctx.Done():
			}
		}
	}
	standing, err := json.Marshal(s.Standing())
	return &pb.StatusResponse{Standing: standing}, err
}
