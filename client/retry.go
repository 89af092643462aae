package client

import (
	"context"
	"errors"
	"fmt"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/mono"
)

const (
	// CallTimeout bounds one try at a call, from its start or from when a large request or reply last moved. It is past a
	// delay of 3 s on the handshake and on the reply.
	CallTimeout = 10 * time.Second
	// The next server is asked as well once the last has taken this long to connect, or to answer. One that has
	// connected is most likely at work, and a second copy of a large read would only slow both.
	slowToConnect = 150 * time.Millisecond
	slowToAnswer  = 1500 * time.Millisecond
	// pause comes before a server that was unavailable is asked again.
	pause = 200 * time.Millisecond
	// restsPerTry makes that longer for a large request: so many times what its last try took.
	restsPerTry = 10
)

var errStalled = fmt.Errorf("no answer for %v: %w", CallTimeout, context.DeadlineExceeded)

// Servers is a set of servers of one API that stand in for each other. It is for occasional calls, such as a command's.
// It is safe for concurrent use.
type Servers[C any] struct {
	Clients  []C           // At least one.
	Patience time.Duration // For how long [Call] tries again once every server was unavailable.
	best     atomic.Int32
}

// Best returns the server that answered last.
func (s *Servers[C]) Best() C { return s.Clients[s.best.Load()] }

// Unavailable reports whether an error says nothing of the request, so that another server may do better.
// Connect calls a connection that was reset canceled, a stream that was reset internal, and a cut reply unknown.
func Unavailable(err error) bool {
	switch connect.CodeOf(err) {
	case connect.CodeUnavailable, connect.CodeDeadlineExceeded, connect.CodeCanceled, connect.CodeInternal, connect.CodeUnknown:
		return err != nil
	default:
		return false
	}
}

// OutageError says that every server was unavailable.
type OutageError struct {
	Errors []error // In the order of the servers.
}

func (e *OutageError) Error() string   { return errors.Join(e.Errors...).Error() }
func (e *OutageError) Unwrap() []error { return e.Errors }

// Race asks one server, and then another whenever the last is unavailable or slow, which it is not while a large request
// or reply moves. While one hangs, those that were unavailable are asked again.
// It returns the first reply or refusal, or an [*OutageError] once each has failed. One server's limit ends no try that is under way at another.
// Ask must be safe to repeat. None of its calls outlives Race.
func Race[C, Reply any](ctx context.Context, s *Servers[C], ask func(context.Context, C) (Reply, error)) (none Reply, _ error) {
	type answer struct {
		server int
		reply  Reply
		err    error
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	racing, finish := context.WithCancel(ctx)
	defer finish()
	asking, cancel := context.WithCancelCause(racing)
	defer cancel(nil)
	stalled := time.AfterFunc(CallTimeout, func() { cancel(errStalled) })
	defer stalled.Stop()
	n, first := len(s.Clients), int(s.best.Load())
	answers, failures := make(chan answer), make([]error, n) // In the order in which the servers are asked.
	for asked := 0; slices.Contains(failures, nil); {
		var slow <-chan time.Time
		if asked < len(failures) {
			i, timer := (first+asked)%n, time.NewTimer(slowToConnect)
			trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { timer.Reset(slowToAnswer) }}
			moving := &progress{moved: func(unseen time.Duration) {
				timer.Reset(slowToAnswer + unseen)
				stalled.Reset(CallTimeout + unseen)
			}}
			try := context.WithValue(httptrace.WithClientTrace(asking, trace), progressKey{}, moving)
			calls.Go(func() {
				for again := true; again; {
					began := time.Now()
					reply, err := ask(try, s.Clients[i])
					if Unavailable(err) && errors.Is(context.Cause(asking), errStalled) {
						err = connect.NewError(connect.CodeDeadlineExceeded, errStalled)
					}
					select {
					case answers <- answer{i, reply, err}:
					case <-racing.Done():
					}
					again = Unavailable(err) && mono.Sleep(asking, moving.restAfter(time.Since(began))) == nil
				}
			})
			asked, slow = asked+1, timer.C
		}
		select {
		case <-slow:
		case <-ctx.Done():
			return none, ctx.Err()
		case a := <-answers:
			switch turn := (a.server - first + n) % n; {
			case isLimit(a.err):
				failures = failures[:asked]
				fallthrough
			case Unavailable(a.err):
				failures[turn] = a.err
			default:
				s.best.Store(int32(a.server))
				return a.reply, a.err
			}
		}
	}
	return none, allFailed(failures, first)
}

func isLimit(err error) bool { return connect.CodeOf(err) == connect.CodeResourceExhausted }

// allFailed takes the failures of the servers from first on.
func allFailed(failures []error, first int) error {
	if i := slices.IndexFunc(failures, isLimit); i >= 0 {
		return failures[i]
	}
	split := len(failures) - first
	return &OutageError{slices.Concat(failures[split:], failures[:split])}
}

// restAfter keeps copies of a large request from filling a slow link.
func (p *progress) restAfter(try time.Duration) time.Duration {
	if p.sentMuch.Load() {
		return max(pause, restsPerTry*try)
	}
	return pause
}

// Call makes a call, which must be safe to repeat, in one [Race] after another until a server is available.
func Call[C, Request, Reply any](
	ctx context.Context, s *Servers[C], method func(C, context.Context, *Request) (*Reply, error), request *Request,
) (*Reply, error) {
	var down time.Time
	for {
		reply, err := Race(ctx, s, func(ctx context.Context, c C) (*Reply, error) { return method(c, ctx, request) })
		if _, outage := errors.AsType[*OutageError](err); !outage {
			return reply, err
		}
		if down.IsZero() {
			down = time.Now()
		}
		if time.Since(down) >= s.Patience || mono.Sleep(ctx, pause) != nil {
			return nil, err
		}
	}
}
