package server

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"
	"github.com/cespare/xxhash/v2"

	"sublet.example/sublet/api/ticket"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// tickets orders the calls that can undo each other: those on one secret, and the cancels and retries of one job. A ticket
// is good until the next such call, or the end of the term. So nothing is stored, and no copy outlives a call that has returned.
type tickets struct {
	subjects [4096]subject // By hash. Two that share one only repeat a call now and then.
	retries  atomic.Uint64 // A task's id does not tell its job, so any retry voids the ticket for its cancel.
}

type subject struct {
	sync.Mutex // Held throughout a call.
	calls      uint64
}

func (t *tickets) subjectOf(request any) *subject {
	var name string
	switch m := request.(type) {
	case *pb.SetSecretRequest:
		name = m.GetName()
	case *pb.DeleteSecretRequest:
		name = m.GetName()
	case *pb.CancelRequest:
		name = fmt.Sprint(m.GetId())
	case *pb.CancelJobRequest:
		name = fmt.Sprint(m.GetId())
	case *pb.RetryJobRequest:
		name = fmt.Sprint(m.GetId())
	default:
		return nil
	}
	return &t.subjects[xxhash.Sum64String(name)%uint64(len(t.subjects))]
}

// checkTickets is the server's side of package ticket.
func (s *Scheduler) checkTickets() connect.HandlerOption {
	return connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			about := s.tickets.subjectOf(request.Any())
			if about == nil {
				return next(ctx, request)
			}
			about.Lock()
			defer about.Unlock()
			t, err := s.leading()
			if err != nil {
				return nil, coded(err)
			}
			calls := about.calls
			if _, ofTask := request.Any().(*pb.CancelRequest); ofTask {
				calls += s.tickets.retries.Load()
			}
			good := fmt.Sprintf("%d.%d.%d", s.logStanding().Process, t.number, calls) // A restored queue repeats its terms.
			if held := ticket.Of(ctx); held != "" && held != good {
				return nil, ticket.Refusal(good)
			}
			if _, retries := request.Any().(*pb.RetryJobRequest); retries {
				s.tickets.retries.Add(1)
			}
			about.calls++
			return next(ctx, request)
		}
	}))
}
