package replay

import (
	"runtime"
	"sync"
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

// crew runs all shards through one window after another. Which goroutine runs which shard changes nothing.
//
// A window is over in well under a millisecond, less than it takes to wake a crew of sleeping threads. So a worker
// spins for a while before it sleeps, and takes the same shards each time, which are still in its cache. It then
// takes any that are left, so a worker that the system has put aside holds up only the shard that it is in.
type crew struct {
	shards   []*shard
	workers  sync.WaitGroup
	from, to time.Duration
	window   atomic.Int64 // Rises with each window. Negative when the work is over.
	_        [64]byte
	left     atomic.Int64 // Shards that are not through this window.

	mu       sync.Mutex
	wake     *sync.Cond
	sleepers atomic.Int32
}

// spins is how often a worker looks for the next window before it sleeps: about a millisecond.
const spins = 1 << 20

// newCrew starts the workers, besides the caller.
func newCrew(shards []*shard, workers int) *crew {
	c := &crew{shards: shards}
	c.wake = sync.NewCond(&c.mu)
	for i := range workers {
		c.workers.Go(func() {
			for window := c.await(0); window > 0; window = c.await(window) {
				c.work(window, i*len(shards)/workers)
			}
		})
	}
	return c
}

func (c *crew) await(done int64) int64 {
	for i := range spins {
		if window := c.window.Load(); window != done {
			return window
		}
		if i%(spins/16) == spins/32 {
			runtime.Gosched()
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.sleepers.Add(1)
	defer c.sleepers.Add(-1)
	for c.window.Load() == done {
		c.wake.Wait()
	}
	return c.window.Load()
}

func (c *crew) work(window int64, first int) {
	done := int64(0)
	for i := range c.shards {
		s := c.shards[(first+i)%len(c.shards)]
		if s.claimed.Load() == window-1 && s.claimed.CompareAndSwap(window-1, window) {
			s.run(c.from, c.to)
			done++
		}
	}
	if done > 0 {
		c.left.Add(-done)
	}
}

func (c *crew) announce(window int64) {
	c.window.Store(window)
	if c.sleepers.Load() > 0 {
		c.mu.Lock()
		c.wake.Broadcast()
		c.mu.Unlock()
	}
}

// begin sets the workers going on a window.
func (c *crew) begin(from, to time.Duration) {
	c.from, c.to = from, to
	c.left.Store(int64(len(c.shards)))
	c.announce(c.window.Load() + 1)
}

// finish helps with the window, and returns when every shard is through it.
func (c *crew) finish() {
	if c.left.Load() > 0 {
		c.work(c.window.Load(), 0)
	}
	for i := 1; c.left.Load() > 0; i++ {
		if i%(spins/16) == 0 {
			runtime.Gosched()
		}
	}
}

func (c *crew) stop() {
	c.announce(-1)
	c.workers.Wait()
}
