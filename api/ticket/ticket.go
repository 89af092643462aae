// Package ticket keeps a request that was held up on its way from undoing a later one.
//
// No request says when it was sent, and a network or a proxy may deliver one long after its caller has given up. So a call
// that could undo another is made in two steps. The server first refuses it with a ticket, which stands for that moment.
// The caller repeats it with the ticket. If something that it would undo has come since, it is refused with another.
// Only a caller who still waits gets past that.
package ticket

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"
)

const (
	// Header carries a ticket, in a refusal and in a request.
	Header = "Sublet-Ticket"
	// Wanted is what a request has there before it has a ticket. No header means the same, except that a stop is then made at once.
	Wanted = "new"
)

// Option has a client ask for a ticket with each unary call, and repeat those that are refused with one.
func Option() connect.ClientOption {
	return connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			for held := Wanted; ; {
				request.Header().Set(Header, held)
				reply, err := next(ctx, request)
				refusal, refused := errors.AsType[*connect.Error](err)
				if !refused || refusal.Meta().Get(Header) == "" {
					return reply, err
				}
				held = refusal.Meta().Get(Header)
			}
		}
	}))
}

// Of returns the header of the call that a handler is serving. It is empty if there is none.
func Of(ctx context.Context) string {
	if call, ok := connect.CallInfoForHandlerContext(ctx); ok {
		return call.RequestHeader().Get(Header)
	}
	return ""
}

// Refusal is the error that gives a caller a ticket.
func Refusal(ticket string) error {
	err := connect.NewError(connect.CodeAborted, fmt.Errorf(
		"this request may have been held up, so nothing was changed; repeat it with the header '%s: %s', as clients of 0.5.0 and later do", Header, ticket))
	err.Meta().Set(Header, ticket)
	return err
}
