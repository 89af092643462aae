package replay

import (
	"slices"
	"time"

	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/agent"
)

// dials is an agent's search for a broker: the Dialer's choices, with a slow dial going on beside the next.
// A dial takes one round trip.
type dials struct {
	dialer  *agent.Dialer
	pending []*conn
	next    string
	wait    time.Duration
	timer   int // Only the newest timer counts.
}

func (n *node) dial() {
	n.dials.next, n.dials.wait = n.dials.dialer.Next()
	n.dialAfter(n.dials.wait)
}

func (n *node) dialAfter(wait time.Duration) {
	d := &n.dials
	d.timer++
	timer := d.timer
	n.gate.after(wait, func() {
		if timer != d.timer {
			return
		}
		b := n.world.control.brokerAt(d.next)
		if len(d.pending) < agent.MaxDials && !slices.ContainsFunc(d.pending, func(c *conn) bool { return c.broker == b }) {
			c := &conn{node: n, shard: n.shard, broker: b, lossy: n.random.IntN(2) == 0}
			d.pending = append(d.pending, c)
			c.up(&upPacket{do: func() { b.accept(c) }})
			n.gate.after(link.Handshake, func() { n.dialFailed(c) })
		}
		d.next, d.wait = d.dialer.Next()
		n.dialAfter(max(d.wait, agent.Hedge))
	})
}

// dialled reports whether c was being dialled, which it is no longer.
func (d *dials) dialled(c *conn) bool {
	i := slices.Index(d.pending, c)
	if i >= 0 {
		d.pending = slices.Delete(d.pending, i, i+1)
	}
	return i >= 0
}

func (n *node) dialFailed(c *conn) {
	if n.dials.dialled(c) {
		c.close()
		n.dialAfter(n.dials.wait)
	}
}

func (n *node) accepted(c *conn) {
	if n.dials.dialled(c) {
		n.stopDialling()
		n.conn, n.linkedAt = c, n.agenda.now
		n.core.Connected(n.machine.Now())
	}
}

func (n *node) stopDialling() {
	for _, c := range n.dials.pending {
		c.close()
	}
	n.dials.pending = nil
	n.dials.timer++
}
