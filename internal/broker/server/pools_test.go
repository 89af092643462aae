package server

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
)

func TestOnePoolsWaitingCallsLeaveAnotherItsSession(t *testing.T) {
	const flood, perConnection = 4200, 200
	for name, pools := range map[string][2]string{"each has its own certificate": {"other", "default"}, "both have the same": {pki.AnyPool, pki.AnyPool}} {
		t.Run(name, func(t *testing.T) {
			c, ctx := newBusyCluster(t, 1), t.Context()
			b := c.brokers[0]
			must(c.as(b, pki.Operator).SetPolicy(ctx, &pb.SetPolicyRequest{Source: "pools: [{name: other, match: {team: none}}, {name: default}]"}))
			var waiting sync.WaitGroup
			t.Cleanup(waiting.Wait)
			var refused atomic.Bool
			for range flood / perConnection {
				greedy := c.as(b, pki.Scheduler, pools[0])
				c.eventually("it has a connection, and a pool", func() bool {
					return errOf(greedy.ReadEnds(ctx, &pb.ReadEndsRequest{Pool: "other"})) == nil || refused.Load()
				})
				for range perConnection {
					waiting.Go(func() {
						_, err := greedy.ReadEnds(ctx, &pb.ReadEndsRequest{Pool: "other", Wait: durationpb.New(maxEndsWait)})
						refused.CompareAndSwap(false, connect.CodeOf(err) == connect.CodeResourceExhausted)
					})
				}
			}
			c.eventually("the first pool has all that it may", refused.Load)

			u := c.as(b, pki.Scheduler, pools[1])
			opened, err := u.OpenSession(ctx, &pb.OpenSessionRequest{Pool: "default"})
			equal(t, "opening", err, nil)
			equal(t, "a heartbeat", errOf(u.Heartbeat(ctx, &pb.HeartbeatRequest{Session: opened.GetSession(), Stamp: opened.GetStamp()})), nil)
			equal(t, "the grants", streamErr(u.WatchGrants(ctx, &pb.WatchGrantsRequest{Pool: "default"})), nil)
			equal(t, "the ends", streamErr(u.FollowEnds(ctx, &pb.FollowEndsRequest{Pool: "default"})), nil)
		})
	}
}

func TestARefusedHeartbeatIsLogged(t *testing.T) {
	c := newBusyCluster(t, 1)
	s := c.schedule(c.brokers[0])
	c.eventually("the broker says so", func() bool {
		var calls sync.WaitGroup
		for range 200 {
			calls.Go(func() { _, _ = s.Heartbeat(t.Context(), &pb.HeartbeatRequest{Session: s.session}) })
		}
		calls.Wait()
		return strings.Contains(c.log.text(), "too many heartbeats for pool default")
	})
}
