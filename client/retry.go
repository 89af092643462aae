package client

import (
	"context"
	"time"

	"connectrpc.com/connect"
)

// Servers is a set of servers of one API that stand in for each other. It is for occasional calls, such as a command's.
// It is not safe for concurrent use.
type Servers[C any] struct {
	Clients  []C           // At least one.
	Patience time.Duration // For how long a call is tried again while every server is unavailable.
	current  int
}

// Call makes a call, which must be safe to repeat, on one server after another until one is available.
func Call[C, Request, Reply any](
	ctx context.Context, s *Servers[C], method func(C, context.Context, *Request) (*Reply, error), request *Request,
) (*Reply, error) {
	const (
		attempt = 8 * time.Second // Past a delay of 3 s on the handshake and on the reply.
		pause   = 200 * time.Millisecond
	)
	giveUp := time.Now().Add(s.Patience)
	for tried := 1; ; tried++ {
		one, cancel := context.WithTimeout(ctx, attempt)
		reply, err := method(s.Clients[s.current], one, request)
		cancel()
		code := connect.CodeOf(err)
		if code != connect.CodeUnavailable && code != connect.CodeDeadlineExceeded {
			return reply, err
		}
		s.current = (s.current + 1) % len(s.Clients)
		if tried%len(s.Clients) == 0 && (time.Now().After(giveUp) || sleep(ctx, pause) != nil) {
			return nil, err
		}
	}
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(d):
		return nil
	}
}
