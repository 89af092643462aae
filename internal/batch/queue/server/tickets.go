package server

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/cespare/xxhash/v2"

	"sublet.example/sublet/api/ticket"
	"sublet.example/sublet/internal/batch/queue"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// tickets orders the calls that can undo each other: those on one secret, and the cancels and retries of one job. A ticket
// is good until the next such call, or the end of the term. So nothing is stored, and no copy outlives a call that has returned.
type tickets struct {
	subjects [4096]subject // By hash. Two that share one only repeat a call now and then.
}

// retrysTurn bounds how long the cancels of a job's tasks wait for a retry that has been refused to come again.
const retrysTurn = 2 * time.Second

// subject is a secret, a job, or a task that has none. The cancels of tasks don't undo each other, so they share its lock,
// and void only a retry's ticket.
type subject struct {
	sync.RWMutex // Held throughout a call.
	calls        uint64
	taskCancels  atomic.Uint64
	turn         <-chan struct{} // Open during a retry's turn.
	endTurn      context.CancelFunc
}

func (t *tickets) subject(name any) *subject {
	return &t.subjects[xxhash.Sum64String(fmt.Sprint(name))%uint64(len(t.subjects))]
}

// checkTickets is the server's side of package ticket.
func (s *Scheduler) checkTickets() connect.HandlerOption {
	return connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			var about *subject
			admit := s.admitCall
			switch m := request.Any().(type) {
			case *pb.SetSecretRequest:
				about = s.tickets.subject(m.GetName())
			case *pb.DeleteSecretRequest:
				about = s.tickets.subject(m.GetName())
			case *pb.CancelJobRequest:
				about = s.tickets.subject(m.GetId())
			case *pb.UpdateJobRequest:
				about = s.tickets.subject(m.GetId())
			case *pb.RetryJobRequest:
				about, admit = s.tickets.subject(m.GetId()), s.admitRetry
			case *pb.CancelRequest:
				return s.cancelInOrder(ctx, queue.TaskID(m.GetId()), func() (connect.AnyResponse, error) { return next(ctx, request) })
			default:
				return next(ctx, request)
			}
			about.Lock()
			defer about.Unlock()
			if err := admit(ctx, about); err != nil {
				return nil, err
			}
			about.calls++
			return next(ctx, request)
		}
	}))
}

func (s *Scheduler) admitCall(ctx context.Context, about *subject) error {
	return s.checkTicket(ctx, about.calls)
}

// admitRetry gives a turn to a retry whose ticket has been voided, so that a stream of cancels can't keep it out.
func (s *Scheduler) admitRetry(ctx context.Context, about *subject) error {
	err := s.checkTicket(ctx, about.calls+about.taskCancels.Load())
	if cmp.Or(ticket.Of(ctx), ticket.Wanted) == ticket.Wanted {
		return err
	}
	if err != nil {
		turn, end := context.WithTimeout(context.WithoutCancel(ctx), retrysTurn)
		about.turn, about.endTurn = turn.Done(), end
	} else if about.turn != nil {
		about.endTurn()
	}
	return err
}

func (s *Scheduler) cancelInOrder(ctx context.Context, id queue.TaskID, cancel func() (connect.AnyResponse, error)) (connect.AnyResponse, error) {
	t, err := s.leading()
	if err != nil {
		return nil, coded(err)
	}
	tasks, err := t.stored(callerOf(ctx), id)
	if err != nil {
		return nil, coded(err)
	}
	if len(tasks) > 0 && tasks[0].Job.ID != 0 {
		id = tasks[0].Job.ID
	}
	about := s.tickets.subject(uint64(id))
	about.RLock()
	if turn := about.turn; turn != nil {
		about.RUnlock()
		<-turn
		about.RLock()
	}
	defer about.RUnlock()
	if err := s.admitCall(ctx, about); err != nil {
		return nil, err
	}
	about.taskCancels.Add(1)
	return cancel()
}

// checkTicket takes the count of the calls that void the caller's ticket.
func (s *Scheduler) checkTicket(ctx context.Context, calls uint64) error {
	t, err := s.leading()
	if err != nil {
		return coded(err)
	}
	good := fmt.Sprintf("%d.%d.%d", s.logStanding().Process, t.number, calls) // A restored queue repeats its terms.
	if ticket.Of(ctx) != good {
		return ticket.Refusal(good)
	}
	return nil
}
