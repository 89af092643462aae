package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"connectrpc.com/connect"

	"sublet.example/sublet/client"
)

// ErrMayBeAdded marks a failure of [Add] after which the scheduler may have the work all the same.
var ErrMayBeAdded = errors.New("it may have been added")

// Add makes a call that adds work under a key. A limit refuses a call before the scheduler has looked at that key, so such a refusal
// says nothing of an earlier try.
func Add[Request, Reply any](
	ctx context.Context, r *Remote, method func(API, context.Context, *Request) (*Reply, error), request *Request,
) (*Reply, error) {
	var unanswered atomic.Bool
	reply, err := client.Call(ctx, &r.Servers, func(api API, ctx context.Context, request *Request) (*Reply, error) {
		reply, err := method(api, ctx, request)
		if client.Unavailable(err) {
			unanswered.Store(true)
		}
		return reply, err
	}, request)
	if client.Unavailable(err) || unanswered.Load() && connect.CodeOf(err) == connect.CodeResourceExhausted {
		err = fmt.Errorf("%w; %w", err, ErrMayBeAdded)
	}
	return reply, err
}
