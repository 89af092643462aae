package replay

import (
	"errors"
	"slices"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/host"
)

// HostFault is a time in which a node's agent can't read its machine, or else can't limit it.
type HostFault struct {
	Node        int // Its index in the fleet.
	From, Until time.Duration
	Blind       bool
}

var errIO = errors.New("input/output error")

// faultyHost is a machine as its agent sees it, through its faults.
type faultyHost struct {
	host.Host
	node   *node
	faults []HostFault
}

func (n *node) host() host.Host {
	faults := slices.DeleteFunc(slices.Clone(n.world.Mischief.HostFaults), func(s HostFault) bool { return s.Node != n.index })
	if len(faults) == 0 {
		return n.machine
	}
	return faultyHost{n.machine, n, faults}
}

func (h faultyHost) under(blind bool) bool {
	now := h.node.agenda.now
	return slices.ContainsFunc(h.faults, func(s HostFault) bool { return s.Blind == blind && s.From <= now && now < s.Until })
}

func (h faultyHost) Sample(s *host.Sample) error {
	if h.under(true) {
		return errIO
	}
	return h.Host.Sample(s)
}

func (h faultyHost) Enforce(l host.Limits) error {
	if h.under(false) {
		return errIO
	}
	return h.Host.Enforce(l)
}

// twin is another machine with a node's name. If it is let in, it says that it holds nothing, and hangs up.
type twin struct {
	broker *brokerProcess
	core   *broker.Core // The life of broker that it dialled.
	link   *broker.Link
}

func (c *control) dialAsTwin() {
	b, n := c.brokers[c.random.IntN(len(c.brokers))], c.world.nodes[c.random.IntN(len(c.world.nodes))]
	if _, known := c.log.ledger.Node(n.name); !known || !b.reachable() {
		return // With a name that is free it would be no twin, but the node.
	}
	t := &twin{broker: b, core: b.core}
	t.link = b.core.Hello(b.now(), t, link.Hello{
		Node: n.name, Machine: "twin", Incarnation: link.Incarnation(c.random.Uint64() | 1), Attempt: 1, Level: grant.CurrentLevel,
	})
	b.flushNow()
}

func (t *twin) Welcome(w link.Welcome) {
	if w.Rejected == "" {
		t.after(hop, func() { t.core.Report(t.broker.now(), t.link, &link.Report{Epoch: w.Epoch, Whole: true}) })
		t.after(host.Step, func() { t.core.Closed(t.broker.now(), t.link) })
	}
}

func (t *twin) after(d time.Duration, do func()) {
	t.broker.gate.after(d, func() {
		if t.broker.core == t.core {
			do()
			t.broker.flushNow()
		}
	})
}

func (*twin) Order(*link.Order) {}
func (*twin) Hangup()           {}
