// Package operator is a person's client of a cluster: it finds a broker that works, and does so quickly, because it
// is needed most when one does not.
package operator

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/explain"
	pb "sublet.example/sublet/proto/sublet/v1"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

const (
	// A read asks the next broker as well once the last has taken this long to connect, or to answer. One that has
	// connected is most likely at work, and a second copy of a large read would only slow both.
	slowToConnect = 150 * time.Millisecond
	slowToAnswer  = 1500 * time.Millisecond
	// patience bounds a call. It is past a delay of 3 s on the handshake and on the reply.
	patience = 10 * time.Second
)

// Broker is one broker's API.
type Broker struct {
	rpc.OperatorServiceClient
	rpc.SchedulerServiceClient
	Address string
	HTTP    *http.Client
}

// Client is safe for concurrent use.
type Client struct {
	brokers []Broker
	best    atomic.Int32 // The broker that last gave a good answer.
}

// New returns a client of the brokers at one or more addresses.
func New(addresses []string, config *tls.Config) *Client {
	c, h := new(Client), client.HTTPClient(config, nil)
	for _, address := range addresses {
		url := "https://" + address
		c.brokers = append(c.brokers, Broker{rpc.NewOperatorServiceClient(h, url), rpc.NewSchedulerServiceClient(h, url), address, h})
	}
	return c
}

// Unavailable reports whether an error says nothing of the request, so that another broker may do better.
func Unavailable(err error) bool {
	code := connect.CodeOf(err)
	return err != nil && (code == connect.CodeUnavailable || code == connect.CodeDeadlineExceeded || code == connect.CodeUnknown)
}

// Race asks one broker, and then another whenever the last fails or is slow. It returns the first reply or refusal.
// Ask must have no side effects.
func Race[R any](ctx context.Context, c *Client, ask func(context.Context, Broker) (R, error)) (none R, _ error) {
	type answer struct {
		broker int
		reply  R
		err    error
	}
	asking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	answers, first := make(chan answer, len(c.brokers)), int(c.best.Load())
	var failures []string
	for asked := 0; len(failures) < len(c.brokers); {
		var slow <-chan time.Time
		if asked < len(c.brokers) {
			i, timer := (first+asked)%len(c.brokers), time.NewTimer(slowToConnect)
			trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { timer.Reset(slowToAnswer) }}
			go func() {
				reply, err := ask(httptrace.WithClientTrace(asking, trace), c.brokers[i])
				answers <- answer{i, reply, err}
			}()
			asked, slow = asked+1, timer.C
		}
		select {
		case <-slow:
		case <-ctx.Done():
			return none, ctx.Err()
		case a := <-answers:
			if !Unavailable(a.err) {
				c.best.Store(int32(a.broker))
				return a.reply, a.err
			}
			failures = append(failures, c.brokers[a.broker].Address+": "+Message(a.err))
		}
	}
	slices.Sort(failures)
	return none, connect.NewError(connect.CodeUnavailable, fmt.Errorf("no broker could answer (%s)", strings.Join(failures, "; ")))
}

// Read makes a call that has no side effects.
func Read[Q, R any](ctx context.Context, c *Client, method func(Broker, context.Context, *Q) (*R, error), request *Q) (*R, error) {
	return Race(ctx, c, func(ctx context.Context, b Broker) (*R, error) { return method(b, ctx, request) })
}

// Status prefers the view of a broker that is ready, since one that is cut off takes the rest for dead.
func (c *Client) Status(ctx context.Context) (*pb.GetStatusResponse, error) {
	var poor atomic.Pointer[pb.GetStatusResponse]
	status, err := Race(ctx, c, func(ctx context.Context, b Broker) (*pb.GetStatusResponse, error) {
		s, err := b.GetStatus(ctx, &pb.GetStatusRequest{})
		if err == nil && explain.Doubtful(s) {
			poor.Store(s)
			return nil, errors.New("it is not ready")
		}
		return s, err
	})
	if s := poor.Load(); err != nil && s != nil {
		return s, nil
	}
	return status, err
}

// Policy returns the policy in force. It also finds a broker that can reach the ledger, so call it before a Change.
func (c *Client) Policy(ctx context.Context) (*pb.Policy, error) {
	reply, err := Read(ctx, c, Broker.GetPolicy, &pb.GetPolicyRequest{})
	return reply.GetPolicy(), err
}

// ErrUnknown says that a change got no answer.
var ErrUnknown = errors.New("the change may or may not have been made; see 'sublet policy history'")

// Change makes a call that changes the policy, once, on the broker that last answered. A second copy on another
// broker could arrive after the operator's next command, and undo it.
func Change[Q any](
	ctx context.Context, c *Client, method func(Broker, context.Context, *Q) (*pb.PolicyResponse, error), request *Q,
) (*pb.Policy, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	reply, err := method(c.brokers[c.best.Load()], ctx, request)
	if Unavailable(err) || connect.CodeOf(err) == connect.CodeCanceled {
		return nil, fmt.Errorf("%s: %w", Message(err), ErrUnknown)
	}
	return reply.GetPolicy(), err
}

// Message is an error's text without the API's code.
func Message(err error) string {
	if e, ok := errors.AsType[*connect.Error](err); ok && e.Message() != "" {
		return e.Message()
	}
	return err.Error()
}
