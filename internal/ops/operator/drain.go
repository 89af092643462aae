package operator

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
)

const (
	drainPoll = 500 * time.Millisecond
	// policyLag is how long a broker may go on under the policy that a drain replaced: while it can still renew.
	policyLag = 3 * time.Second
)

// AwaitDrained returns once a node that is being drained takes no work, and the ledger neither has a container on it nor may have forgotten one.
// The ledger decides, and not the link: a node without a link may still be running work. It outlasts outages and rate limits.
func (c *Client) AwaitDrained(ctx context.Context, node string) error {
	for began := time.Now(); ; {
		drained, err := c.drained(ctx, node, time.Since(began) > policyLag)
		if drained || err != nil && !client.Unavailable(err) && connect.CodeOf(err) != connect.CodeResourceExhausted {
			return err
		}
		if err := mono.Sleep(ctx, drainPoll); err != nil {
			return err
		}
	}
}

func (c *Client) drained(ctx context.Context, node string, settled bool) (bool, error) {
	switch reply, err := Read(ctx, c, Broker.GetNode, &pb.GetNodeRequest{Name: node}); {
	case connect.CodeOf(err) == connect.CodeNotFound:
		if !settled {
			return false, nil
		}
	case err != nil:
		return false, err
	case !reply.GetNode().GetCordoned():
		return false, c.checkCordoned(ctx, node)
	case reply.GetNode().GetContainers() > 0:
		return false, nil
	}
	left, err := Read(ctx, c, Broker.ListContainers, &pb.ListContainersRequest{
		Node: node, States: []pb.State{pb.State_STATE_INTENT, pb.State_STATE_RUNNING}, PageSize: 1,
	})
	return err == nil && len(left.GetContainers()) == 0 && !left.GetForgottenMayRun(), err
}

// checkCordoned tells a broker that has yet to hear of a drain from a drain that somebody has lifted.
func (c *Client) checkCordoned(ctx context.Context, node string) error {
	listed, err := Read(ctx, c, Broker.ListClosures, &pb.ListClosuresRequest{Node: node})
	if err != nil || len(listed.GetClosures()) > 0 {
		return err
	}
	inForce, err := c.Policy(ctx)
	if err != nil {
		return err
	}
	p, err := policy.Parse(inForce.GetSource())
	if err == nil && !p.Node(node).Cordon {
		err = fmt.Errorf("%s is no longer being drained; see 'sublet policy history'", node)
	}
	if err != nil {
		return connect.NewError(connect.CodeAborted, err)
	}
	return nil
}
