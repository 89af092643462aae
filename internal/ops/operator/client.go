// Package operator is a person's client of a cluster: it finds a broker that works, and does so quickly, because it
// is needed most when one does not.
package operator

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"

	"connectrpc.com/connect"

	"sublet.example/sublet/api/ticket"
	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/ops/explain"
	pb "sublet.example/sublet/proto/sublet/v1"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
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
	// ForStop is for using the stop switch, which must work when operators have no calls left. Set it before any call.
	ForStop bool

	brokers client.Servers[Broker]
}

// New returns a client of the brokers at one or more addresses.
func New(addresses []string, config *tls.Config) *Client {
	c, h := new(Client), client.HTTPClient(config, nil)
	for _, address := range addresses {
		url := "https://" + address
		operator := rpc.NewOperatorServiceClient(h, url, ticket.Option())
		c.brokers.Clients = append(c.brokers.Clients, Broker{operator, rpc.NewSchedulerServiceClient(h, url), address, h})
	}
	return c
}

// Race is [client.Race] among the brokers, with an error that names each. Ask must have no side effects.
func Race[R any](ctx context.Context, c *Client, ask func(context.Context, Broker) (R, error)) (R, error) {
	reply, err := client.Race(ctx, &c.brokers, ask)
	outage, ok := errors.AsType[*client.OutageError](err)
	if !ok {
		return reply, err
	}
	var failures []string
	for i, err := range outage.Errors {
		failures = append(failures, c.brokers.Clients[i].Address+": "+Message(err))
	}
	return reply, connect.NewError(connect.CodeUnavailable, fmt.Errorf("no broker could answer (%s)", strings.Join(failures, "; ")))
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
	reply, err := Race(ctx, c, func(ctx context.Context, b Broker) (*pb.PolicyResponse, error) {
		ctx, call := connect.NewClientContext(ctx)
		if c.ForStop {
			call.RequestHeader().Set(policy.ForStopHeader, "1")
		}
		return b.GetPolicy(ctx, &pb.GetPolicyRequest{})
	})
	return reply.GetPolicy(), err
}

// ErrUnknown says that a change got no answer.
var ErrUnknown = errors.New("the change may or may not have been made; see 'sublet policy history'")

// Change makes a call that changes the policy, once, on the broker that last answered. A second copy on another
// broker could arrive after the operator's next command, and undo it.
func Change[Q any](
	ctx context.Context, c *Client, method func(Broker, context.Context, *Q) (*pb.PolicyResponse, error), request *Q,
) (*pb.Policy, error) {
	ctx, cancel := context.WithTimeout(ctx, client.CallTimeout)
	defer cancel()
	reply, err := method(c.brokers.Best(), ctx, request)
	if client.Unavailable(err) {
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
