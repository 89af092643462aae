package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	realagent "sublet.example/sublet/internal/node/agent"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/planner"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
)

var capacity = grant.Resources{CPU: 8 * grant.Core, Memory: 32 * grant.GiB}

// node is a real agent on a machine that runs nothing, and offers what the test says.
type node struct {
	sync.Mutex // The agent's lock. Holding it freezes the node.
	name       string
	offer      grant.Resources
	services   []host.Service
	containers []host.Container
	started    map[container.ID]int
	specs      map[container.ID]*container.Spec
	dials      atomic.Int32
	slowDial   atomic.Int64 // How long each takes.
}

func (c *cluster) addNodes(count int, labels map[string]string, brokers ...*testBroker) (nodes []*node) {
	for range count {
		name := fmt.Sprintf("n%04d", c.nodes)
		c.nodes++
		nodes = append(nodes, c.addNode(name, c.ca.Credentials(pki.Node, name, pki.AnyPool), labels, brokers...))
	}
	return nodes
}

func (c *cluster) addNode(name string, credentials *pki.Credentials, labels map[string]string, brokers ...*testBroker) *node {
	n := &node{name: name, offer: capacity.Scale(0.5), started: map[container.ID]int{}, specs: map[container.ID]*container.Spec{}}
	a := must(realagent.Start(c.t.Context(), realagent.Options{
		Node: name, Machine: name, Labels: labels, Host: n, Logs: n, Lock: n, Policy: func([]byte) planner.Policy { return n },
		SpareAfter: c.spareAfter,
		Brokers:    apipb.Each(brokers, func(b *testBroker) string { return b.Address }),
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			n.dials.Add(1)
			time.Sleep(time.Duration(n.slowDial.Load()))
			return dialLink(ctx, credentials, address)
		},
	}))
	go a.Run(c.t.Context(), nil)
	return n
}

func dialLink(ctx context.Context, credentials *pki.Credentials, address string) (net.Conn, error) {
	config := credentials.ClientTLS()
	config.NextProtos = []string{wire.ALPN}
	return (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
}

func (n *node) do(f func()) {
	n.Lock()
	defer n.Unlock()
	f()
}

func (n *node) Decide(_ *planner.Inputs, d *planner.Decision) {
	d.Limits.Resources, d.Offer, d.Usage.Services = n.offer, n.offer, capacity.Scale(0.25)
}

func (n *node) Sample(s *host.Sample) error {
	*s = host.Sample{At: mono.Now(), Capacity: capacity, Services: slices.Clone(n.services)}
	return nil
}

func (n *node) Start(id container.ID, spec *container.Spec) error {
	n.started[id]++
	n.specs[id] = spec
	n.containers = append(n.containers, host.Container{ID: id, Request: spec.Request, Started: mono.Now()})
	return nil
}

func (n *node) Kill(id container.ID, why container.End) {
	for i := range n.containers {
		if c := &n.containers[i]; c.ID == id && c.Phase != host.Gone {
			c.Phase, c.End = host.Gone, why
		}
	}
}

func (n *node) Forget(id container.ID) {
	n.containers = slices.DeleteFunc(slices.Clone(n.containers), func(c host.Container) bool { return c.ID == id })
}

func (n *node) ReadLog(q link.LogQuery) (link.LogChunk, error) {
	id, offset := q.ID, q.Offset
	switch {
	case id == "busy":
		return link.LogChunk{}, errors.New(link.LogsBusy)
	case id == "unwritten":
		return link.LogChunk{}, errors.New(container.NotWritten)
	case strings.HasPrefix(string(id), "dropped-"):
		return link.LogChunk{}, errors.New("it has no such log")
	}
	return link.LogChunk{Offset: offset, Data: []byte("output of " + id)[offset:], Pool: map[container.ID]string{"forgotten": "default", "of-other": "other"}[id]}, nil
}

func (n *node) Warn(id container.ID, why container.End) { n.Kill(id, why) }
func (n *node) Containers() []host.Container            { return n.containers }
func (*node) Enforce(host.Limits) error                 { return nil }
func (*node) Arm(host.Watch)                            {}
func (*node) Armed() host.Watch                         { return host.Watch{} }
func (*node) Save([]byte)                               {}
func (*node) Saved() []byte                             { return nil }
func (*node) History() []byte                           { return nil }
