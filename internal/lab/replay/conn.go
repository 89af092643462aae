package replay

import (
	"time"

	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/link"
)

// conn is one connection between an agent and a broker. The two ends run at the same time on different
// goroutines, so each touches only its own fields.
type conn struct {
	node   *node
	shard  *shard // The node's. The broker's end reads it here, away from cache lines that the node writes.
	broker *brokerProcess
	// What an end has not sent when it closes is lost if the connection is lossy, and otherwise arrives late.
	lossy bool

	agentClosed bool

	brokerOpen bool
	link       *broker.Link

	upward, downward way // What a [Partial] holds, at the broker's end.
}

// upPacket goes from an agent to a broker. Reports are most of the traffic, and travel by value. Anything else is a
// function for the broker's end to run.
type upPacket struct {
	at     time.Duration // When it arrives.
	conn   *conn
	do     func()
	report link.Report
}

// downPacket goes from a broker to an agent, as an upPacket goes the other way.
type downPacket struct {
	conn  *conn
	do    func()
	order link.Order
}

func (c *conn) up(p *upPacket) {
	n := c.node
	if n.gate.mute > 0 {
		held := *p
		n.gate.send(func() {
			if !c.lossy || !c.agentClosed {
				c.up(&held)
			}
		})
		return
	}
	p.at, p.conn = n.agenda.now+hop, c
	c.shard.sending = append(c.shard.sending, *p)
}

func (c *conn) down(p *downPacket) {
	if c.broker.partials != nil && c.blocksDown(p) {
		held := *p
		c.downward.hold(c.broker, func() { c.down(&held) })
		return
	}
	if b := c.broker; b.gate.mute > 0 {
		held := *p
		b.gate.send(func() {
			if !c.lossy || c.brokerOpen {
				c.down(&held)
			}
		})
		return
	}
	p.conn = c
	c.shard.ordered = append(c.shard.ordered, *p)
}

// arrive is the packet reaching the other end's machine.
func (p *upPacket) arrive() {
	switch b := p.conn.broker; {
	case b.partials != nil && p.conn.blocksUp(p):
		p.conn.upward.hold(b, new(*p).arrive)
	case b.gate.prompt():
		p.deliver()
	default:
		b.gate.receive(new(*p).deliver)
	}
}

func (p *upPacket) deliver() {
	if p.do != nil {
		p.do()
	} else {
		p.conn.broker.report(p.conn, &p.report)
	}
}

func (p *downPacket) arrive() {
	if n := p.conn.node; n.gate.prompt() {
		p.deliver()
	} else {
		n.gate.receive(new(*p).deliver)
	}
}

func (p *downPacket) deliver() {
	if p.do != nil {
		p.do()
	} else {
		p.conn.node.order(p.conn, &p.order)
	}
}

// Welcome implements broker.Conn.
func (c *conn) Welcome(w link.Welcome) { c.down(&downPacket{do: func() { c.node.welcome(c, w) }}) }

// Order implements broker.Conn.
func (c *conn) Order(o *link.Order) { c.down(&downPacket{order: *o}) }

// Hangup implements broker.Conn.
func (c *conn) Hangup() {
	c.brokerOpen = false
	c.down(&downPacket{do: func() { c.node.closed(c) }})
}

// close is the agent's Hangup.
func (c *conn) close() {
	if !c.agentClosed {
		c.agentClosed = true
		c.up(&upPacket{do: func() { c.broker.closed(c) }})
	}
}
