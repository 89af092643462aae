package server

import (
	"context"
	"crypto/tls"
	"net"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	realagent "sublet.example/sublet/internal/node/agent"
	"sublet.example/sublet/internal/node/planner"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// addHeedingNode starts an agent that keeps a list of revoked certificates, and knows of no authority.
func (c *cluster) addHeedingNode(broker string) *pki.Credentials {
	n, credentials := &node{offer: capacity.Scale(0.5)}, c.ca.Credentials(pki.Node, "n")
	a := must(realagent.Start(c.t.Context(), realagent.Options{
		Node: "n", Machine: "n", Host: n, Lock: n, Policy: func([]byte) planner.Policy { return n },
		Brokers: []string{broker}, SpareAfter: 10 * time.Millisecond, Revoked: must(credentials.LoadList(c.t.TempDir())),
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := credentials.Dial(ctx, nil, address, wire.ALPN)
			if err != nil {
				return nil, err
			}
			return conn, nil
		},
	}))
	go a.Run(c.t.Context(), nil)
	return credentials
}

func (c *cluster) revoke(who *pki.Credentials) {
	must(c.as(c.brokers[0], pki.Operator).Revoke(c.t.Context(), &pb.RevokeRequest{Serials: []string{pki.Serial(who.Certificate())}}))
}

func TestAnAgentHearsOfRevocationsFromItsBroker(t *testing.T) {
	c := newCluster(t, 1)
	earlier, later := c.ca.Credentials(pki.Viewer, "earlier"), c.ca.Credentials(pki.Viewer, "later")
	c.revoke(earlier)
	node := c.addHeedingNode(c.brokers[0].Address)
	c.eventually("it hears of one from before its link", func() bool { return node.Revokes(earlier.Certificate()) })
	equal(t, "one that is still good is refused", node.Revokes(later.Certificate()), false)
	c.revoke(later)
	c.eventually("it hears of the next", func() bool { return node.Revokes(later.Certificate()) })
}

func TestAnAgentLeavesARevokedBrokerThatGoesOnAnswering(t *testing.T) {
	c := newCluster(t, 1)
	stolen, port := c.ca.Credentials(pki.Broker, "stolen"), listen()
	defer port.Close()
	config := stolen.ServerTLS(pki.Node)
	config.NextProtos = []string{wire.ALPN}
	node := c.addHeedingNode(port.Addr().String())
	conn := wire.NewConn(tls.Server(must(port.Accept()), config))
	must(conn.Receive())
	conn.Send(wire.Message{Welcome: &link.Welcome{Cluster: 1, Epoch: 1, Brokers: []string{port.Addr().String(), c.brokers[0].Address}}})
	must(conn.Receive())
	c.revoke(stolen)
	for began := time.Now(); errOf(conn.Receive()) == nil; conn.Send(wire.Message{Order: new(link.Order)}) {
		if time.Since(began) > patience {
			t.Fatal("the agent still obeys it")
		}
	}
	equal(t, "it left because of the revocation", node.Revokes(stolen.Certificate()), true)
}

type countsSent int

func (n *countsSent) Send(wire.Message) { *n++ }

func TestALongListIsSentOnlyWithinTheBudget(t *testing.T) {
	list := &telling{link.Revoked{Serials: strings.Repeat("1", 100)}, "new", rate.NewLimiter(0, 250)}
	var sent countsSent
	for i, c := range []struct{ has, want string }{{"", ""}, {"new", "new"}, {"old", "new"}, {"old", "new"}, {"old", "old"}} {
		if got := list.to(&sent, c.has); got != c.want {
			t.Errorf("agent %d has %q", i, got)
		}
	}
	equal(t, "lists sent", sent, 2)
}
