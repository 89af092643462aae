package replay

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// crew runs all shards through one window after another. Which goroutine runs which shard changes nothing.
//
// A window is over in well under a millisecond, less than it takes to wake a crew of sleeping threads. So a worker
// spins for a while before it sleeps, and takes the same shards each time, which are still in its cache. It then
// takes any that are left, so a worker that the system has put aside holds up only the shard that it is in.
//
// On a busy machine that still happens in most windows, because a thread that spins uses up its turn. There the
// workers sleep at once instead. The real clock decides only that.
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

	busy     atomic.Bool // The machine is.
	judgedAt time.Time
	stalled  time.Duration // How long finish has waited since judgedAt, in long waits.
}

const (
	// spins is how often a worker looks for the next window before it sleeps: about a millisecond.
	spins = 1 << 21
	// The machine counts as busy for busyFor once long waits for workers have taken half of judgeEvery.
	longWait   = 2 * time.Millisecond
	judgeEvery = 200 * time.Millisecond
	busyFor    = 3 * time.Second
)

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
	for i := 0; i < spins && !c.busy.Load(); i++ {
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
	if c.left.Load() == 0 {
		return
	}
	began := time.Now()
	for i := 1; c.left.Load() > 0; i++ {
		if i%(spins/16) == 0 {
			runtime.Gosched()
		}
	}
	c.waited(time.Since(began), began)
}

func (c *crew) waited(d time.Duration, at time.Time) {
	if d > longWait {
		c.stalled += d
	}
	if since := at.Sub(c.judgedAt); since > busyFor || since > judgeEvery && !c.busy.Load() {
		c.busy.Store(!c.busy.Load() && c.stalled > since/2)
		c.judgedAt, c.stalled = at, 0
	}
}

func (c *crew) stop() {
	c.announce(-1)
	c.workers.Wait()
}
