package server

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/ledger/member"
	realagent "sublet.example/sublet/internal/node/agent"
	"sublet.example/sublet/internal/node/planner"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
)

func (c *cluster) startAgent(b *testBroker, seen realagent.Seen) *realagent.Agent {
	n, credentials := &node{offer: capacity}, c.ca.Credentials(pki.Node, "n")
	a := must(realagent.Start(c.t.Context(), realagent.Options{
		Node: "n", Machine: "n", Host: n, Lock: n, Policy: func([]byte) planner.Policy { return n }, Brokers: []string{b.Address}, Seen: seen,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return dialLink(ctx, credentials, address)
		},
	}))
	go a.Run(c.t.Context(), nil)
	return a
}

// awaitNewer returns once an agent has had a stamp from a second after the one that it has.
func (c *cluster) awaitNewer(a *realagent.Agent) {
	c.eventually("the agent has a stamp", func() bool { return a.Seen().Cluster != 0 })
	from := a.Seen().Stamp.At
	c.eventually("the agent has a newer stamp", func() bool { return a.Seen().Stamp.At > from+2*time.Second })
}

func TestAnAgentFindsABrokerThatJoinedAfterItLinked(t *testing.T) {
	c := newCluster(t, 1)
	a := c.startAgent(c.brokers[0], realagent.Seen{})
	c.awaitNewer(a)
	viewer := c.as(c.addBroker(func(*Options) {}), pki.Viewer)
	c.awaitNewer(a)
	c.brokers[0].stop()
	c.eventually("it has linked to the new broker", func() bool {
		reply, _ := viewer.GetNode(t.Context(), &pb.GetNodeRequest{Name: "n"})
		return reply.GetNode().GetBroker() == "b1"
	})
}

func TestARollbackIsNoticedThoughEveryPartHasRestartedAndNoWorkRan(t *testing.T) {
	c, snapshot := newCluster(t, 1), filepath.Join(t.TempDir(), "snapshot")
	restart := func(meanwhile func() error) {
		must(0, c.member.Close())
		must(0, meanwhile())
		c.startMember(listenOn(c.members[0].Address))
	}
	a := c.startAgent(c.brokers[0], realagent.Seen{})
	c.awaitNewer(a)
	restart(func() error { return os.CopyFS(snapshot, os.DirFS(c.dir)) })
	c.awaitNewer(a)
	c.awaitNewer(a)
	equal(t, "it knows when it was let in", time.Since(time.Unix(a.Seen().WelcomedAt, 0)) < time.Hour, true)
	a.Close()
	c.brokers[0].stop()
	restart(func() error {
		c.dir = snapshot
		return nil
	})
	next := c.startAgent(c.addBroker(func(*Options) {}), a.Seen())
	c.eventually("the cluster has a new id", func() bool {
		id := next.Seen().Cluster
		return id != 0 && id != a.Seen().Cluster
	})
}

func TestALargeRequestKeepsItsNodesLink(t *testing.T) {
	c := newBusyCluster(t, 1)
	n, s := c.addNodes(1, nil, c.brokers[0])[0], c.schedule(c.brokers[0])
	template, g := small(), s.grants(1)[0]
	template.Stdin = make([]byte, 900<<10)
	request := &pb.AllocateRequest{Session: s.session, Templates: []*pb.Spec{template}}
	for i := range 40 {
		request.Allocations = append(request.Allocations, &pb.Allocation{Id: fmt.Sprint("c", i), Node: n.name, Version: g.GetVersion(), Template: new(uint32(0))})
	}
	c.eventually("every one has started", func() (all bool) {
		for _, a := range must(s.Allocate(t.Context(), request)).GetAnswers() {
			if a.GetOutcome() == pb.Outcome_OUTCOME_REFUSED {
				t.Fatal(a)
			}
		}
		n.do(func() { all = len(n.started) == 40 })
		return all
	})
}

func TestACallOfTheLedgerIsGivenUpSoonOnlyIfTicksGoUnansweredToo(t *testing.T) {
	c := newCluster(t, 1)
	s := c.schedule(c.brokers[0])
	_, err := s.ReadEnds(t.Context(), &pb.ReadEndsRequest{Pool: "default", Wait: durationpb.New(2 * time.Second)})
	equal(t, "a long wait for news", err, nil)

	lost := &server{core: broker.New(broker.Config{}, func(*ledger.Batch) {})}
	lost.opts.Credentials, lost.informed = c.brokers[0].Credentials, make(chan struct{})
	ctx, done := lost.whileQuorate(t.Context(), patience)
	defer done()
	<-ctx.Done()
	equal(t, "why a call ended", context.Cause(ctx), broker.ErrUnavailable)

	must(0, c.member.Close())
	_, err = s.ReadEnds(t.Context(), &pb.ReadEndsRequest{Pool: "default", Wait: durationpb.New(time.Minute)})
	equal(t, "a wait without a quorum", connect.CodeOf(err), connect.CodeUnavailable)
}

func TestAFolderOfTheFirstReleaseKeepsTheClosuresInItsPolicy(t *testing.T) {
	c := newCluster(t, 0)
	must(0, c.member.Close())
	head := ledger.New(1, ledger.DefaultLimits).Snapshot().Head
	head.Format, head.Policies, c.dir = 0, []ledger.Policy{must(broker.NextPolicy(ledger.Policy{}, releasedSource, time.Now()))}, t.TempDir()
	must(member.Restore(c.dir, "m", c.members, must(must(ledger.Load(head)).Ledger())))
	c.startMember(listenOn(c.members[0].Address))
	operator := c.as(c.addBroker(func(*Options) {}), pki.Operator)
	equal(t, "it is stopped", must(operator.GetStatus(t.Context(), &pb.GetStatusRequest{})).GetPools()[0].GetStopped(), true)
	source := must(operator.SetStop(t.Context(), &pb.SetStopRequest{Stop: new(false)})).GetPolicy().GetSource()
	equal(t, "the source after a resume", source, strings.Replace(releasedSource, "stop: true", "stop: false", 1))
}
