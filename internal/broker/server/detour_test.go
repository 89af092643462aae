package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"sublet.example/sublet/api"
	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/client"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// startOne is a scheduler that asks until one container is acknowledged.
type startOne struct {
	asked int
	node  string
}

func (*startOne) Opened(mono.Time, *api.Opened) grant.Cursor { return grant.Cursor{} }
func (*startOne) Changed(mono.Time, *session.Node)           {}
func (*startOne) Ended(mono.Time, *container.Record)         {}
func (*startOne) Lost(mono.Time)                             {}

func (s *startOne) Answered(_ mono.Time, a *api.Answer) {
	if a.Outcome == api.Acknowledged {
		s.node = a.Node
	}
}

func (s *startOne) Ready(now mono.Time, core *session.Core) {
	spec := apipb.SpecFrom(small())
	for _, n := range core.Nodes() {
		if s.node == "" && core.Unanswered() == 0 && spec.Request.Fits(n.Free()) {
			s.asked++
			_ = core.Allocate(now, container.ID(fmt.Sprint("c", s.asked)), n, spec)
		}
	}
}

func TestTheClientStartsWorkBehindABrokerThatItCannotDial(t *testing.T) {
	c := newCluster(t, 2)
	near, far := c.brokers[0], c.brokers[1]
	node, handler := c.addNodes(1, nil, far)[0], new(startOne)
	scheduler := must(client.New(client.Options{
		Pool: "default", Brokers: []string{near.Address}, TLS: c.ca.Credentials(pki.Scheduler, "s", "default").ClientTLS(), Logger: c.logger(),
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if address == far.Address {
				return nil, errors.New("no route")
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		},
	}, handler))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { _ = scheduler.Run(t.Context()) })
	c.eventually("a container starts, and the detour is named", func() (done bool) {
		scheduler.Do(func(now mono.Time, core *session.Core) {
			done = handler.node == node.name && slices.Contains(core.Unreached(now), session.Unreached{Address: far.Address, Via: near.Address})
		})
		return done
	})
}

func TestABrokerPassesOnOnlyTheFeedOfAListedBroker(t *testing.T) {
	c := newCluster(t, 1)
	stream := must(c.as(c.brokers[0], pki.Scheduler, "default").WatchGrants(t.Context(), &pb.WatchGrantsRequest{Pool: "default", Peer: c.members[0].Address}))
	equal(t, "a message came", stream.Receive(), false)
	equal(t, "the error", connect.CodeOf(stream.Err()), connect.CodeNotFound)
}
