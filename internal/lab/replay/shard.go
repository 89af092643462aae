package replay

import (
	"sync/atomic"
	"time"
)

// shardSize is how many nodes one goroutine takes at a time.
const shardSize = 16

// shard is a few nodes that run together. Its packets are double buffered, because the control plane works on one
// window while the nodes work on the next.
type shard struct {
	nodes []*node
	next  [shardSize]time.Duration // Of each node, so that a window need not touch those with nothing to do.

	arriving []downPacket // The nodes' own.
	sending  []upPacket
	claimed  atomic.Int64 // The last window that a goroutine took it for.

	_       [64]byte     // Keeps the control plane's half on other cache lines.
	ordered []downPacket // The control plane's own.
	sent    []upPacket
	_       [64]byte
}

// run runs the nodes through a window. What the control plane has sent reaches them at its start.
func (s *shard) run(from, to time.Duration) {
	for i := range s.arriving {
		p := &s.arriving[i]
		n := p.conn.node
		n.runTo(from)
		p.arrive()
		s.next[n.place] = n.next()
	}
	for i, n := range s.nodes {
		if s.next[i] < to {
			n.runBefore(to)
			s.next[i] = n.next()
		}
	}
}

// swap hands each side the other's packets. Neither may be running.
func (s *shard) swap() {
	s.arriving, s.ordered = s.ordered, s.arriving[:0]
	s.sent, s.sending = s.sending, s.sent[:0]
}
