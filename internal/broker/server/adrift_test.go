package server

import (
	"context"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/internal/lab/kit/netfault"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/ledger/member"
	realagent "sublet.example/sublet/internal/node/agent"
	"sublet.example/sublet/internal/node/planner"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
)

func TestAnAgentLeavesABrokerThatHasLostTheLedgerOnAnothersWord(t *testing.T) {
	c, toLedger := newCluster(t, 1), new(netfault.Gate)
	healthy, cutOff := c.brokers[0], c.addBroker(func(o *Options) { o.Dial = toLedger.Dial })
	n, credentials := &node{offer: capacity}, c.ca.Credentials(pki.Node, "n")
	a := must(realagent.Start(t.Context(), realagent.Options{
		Node: "n", Machine: "n", Host: n, Lock: n, Policy: func([]byte) planner.Policy { return n }, Log: c.logger(),
		Brokers: []string{cutOff.Address}, SpareAfter: time.Millisecond,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return dialLink(ctx, credentials, address)
		},
	}))
	go a.Run(t.Context(), nil)
	viewer := c.as(healthy, pki.Viewer)
	isOn := func(b *testBroker) func() bool {
		return func() bool {
			reply, _ := viewer.GetNode(t.Context(), &pb.GetNodeRequest{Name: "n"})
			return reply.GetNode().GetBroker() == b.Name
		}
	}
	c.eventually("it is linked", isOn(cutOff))
	c.eventually("it has a spare", func() bool { return strings.Contains(c.log.text(), "spare kept") })
	books := must(member.NewClient(member.ClientOptions{Members: c.members, Credentials: c.ca.Credentials(pki.Broker, "test")}))
	defer books.Close()
	c.eventually("both have been heard, so that a silence shows", func() bool {
		overview, err := books.Overview(t.Context())
		return err == nil && !slices.ContainsFunc(overview.Peers, func(p ledger.Peer) bool { return p.Heard == 0 })
	})
	toLedger.Set(netfault.Conditions{Deaf: true, Mute: true})
	c.eventually("it has moved", isOn(healthy))
	equal(t, "it left on the warning", strings.Contains(c.log.text(), "as another broker confirms"), true)
}

func TestAgentsKeepTheirLinksWhileNoBrokerHasTheLedger(t *testing.T) {
	c := newCluster(t, 2)
	n, s := c.addNodes(1, nil, c.brokers[0])[0], c.schedule(c.brokers[0])
	before := s.grants(1)[0].GetVersion()
	must(0, c.member.Close())
	time.Sleep(ledger.FenceAfter + 2*time.Second)
	c.startMember(listenOn(c.members[0].Address))
	equal(t, "new work, under the same version", s.allocate(&pb.Allocation{Id: "a", Node: n.name, Version: before, Spec: small()})[0].GetOutcome(), acknowledged)
}
