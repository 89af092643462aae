// Package collect copies tasks' output from their nodes into the queue, in a cluster that has no store. The queue's core
// says which output is next, and what a failure means for its task. This package does the reading, within the bounds on room.
package collect

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/inflight"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/mono"
)

// Leader is the queue, as the scheduler that leads it offers it.
type Leader interface {
	// WithCore runs f under the lock that guards the Core.
	WithCore(f func(mono.Time, *queue.Core))
	// Save is WithCore in a change that has room. It returns once that is stored.
	Save(ctx context.Context, f func(*queue.Core)) error
	// Read runs f beside the store's writer.
	Read(f func(*store.Store) error) error
}

// Options sets up a Collector.
type Options struct {
	Queue     Leader
	Brokers   func() *client.Brokers                     // The present ones.
	DiskSpace func() (free, size grant.Bytes, err error) // Beneath the store.
}

// Collector serves one leader's term.
type Collector struct {
	options Options
	wake    chan struct{}
	saving  *inflight.Window // Of long output in the queue's log, where every other change waits behind it.

	mu        sync.Mutex
	transfers map[container.ID]*transfer // Those that wait for another try.
	copying   map[string]grant.Bytes     // By team: what the tries under way have read, which the store does not count yet.
}

// New returns a Collector that does nothing until it is run.
func New(options Options) *Collector {
	return &Collector{
		options: options, wake: make(chan struct{}, 1), saving: inflight.New(leastSaving, mostSaving, saveDelay),
		transfers: map[container.ID]*transfer{}, copying: map[string]grant.Bytes{},
	}
}

// Wake says that the Core may have output to read. It never blocks.
func (c *Collector) Wake() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

// Run copies output until ctx ends.
func (c *Collector) Run(ctx context.Context) {
	var running errgroup.Group
	running.SetLimit(queue.Collectors + queue.LongCollectors)
	defer func() { _ = running.Wait() }()
	tick := time.NewTicker(queue.CollectRetry)
	defer tick.Stop()
	for ctx.Err() == nil {
		var e queue.Exit
		var ok bool
		c.options.Queue.WithCore(func(now mono.Time, core *queue.Core) { e, ok = core.NextExit(now) })
		if ok {
			running.Go(func() error { c.try(ctx, e); return nil })
			continue
		}
		select {
		case <-ctx.Done():
		case <-c.wake:
		case <-tick.C:
		}
	}
}

// try reads what is left of a container's output, and tells the Core how that went.
func (c *Collector) try(ctx context.Context, e queue.Exit) {
	t := c.resume(e)
	defer c.Wake() // Another retry may go now.
	total, whole := t.total, t.whole
	err := t.readAll(ctx)
	if err != nil && e.Long { // No piece of this try may land after one of the next.
		_ = c.options.Queue.Save(ctx, func(*queue.Core) {})
	}
	c.options.Queue.WithCore(func(now mono.Time, core *queue.Core) {
		again, advanced := false, t.total > total || t.whole > whole
		switch {
		case ctx.Err() != nil:
		case err == nil:
			core.AddPieces(t.pieces)
			core.Collected(now, e, t.parts)
		case errors.Is(err, errTooLong):
			core.TooLong(now, e)
			again = c.mayPark()
		case errors.Is(err, queue.ErrFull):
			core.NoRoom(now, e, err)
		case connect.CodeOf(err) == connect.CodeNotFound:
			core.Dropped(now, e, err)
		case e.Failed && t.total > 0 && core.GivesUp(now, e, advanced): // What there is may tell why.
			core.AddPieces(t.pieces)
			core.Collected(now, e, t.partsSoFar())
		default:
			again = core.Unreachable(now, e, advanced, err)
		}
		c.release(t, again) // Under the Core's lock, so that the next try finds it.
	})
}

// resume returns the transfer that an earlier try left, or a new one.
func (c *Collector) resume(e queue.Exit) *transfer {
	c.mu.Lock()
	defer c.mu.Unlock()
	t := cmp.Or(c.transfers[e.Container], &transfer{collector: c})
	t.exit = e
	delete(c.transfers, e.Container)
	c.copying[e.Team] += t.total
	return t
}

// maxParked bounds the memory of the transfers that wait for a long try. Any more begin anew.
const maxParked = 512

func (c *Collector) mayPark() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.transfers) < maxParked
}

func (c *Collector) release(t *transfer, again bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.copying[t.exit.Team] -= t.total
	if again {
		c.transfers[t.exit.Container] = t
	}
}

// count adds to what a team's tries have read, and returns the sum.
func (c *Collector) count(team string, more grant.Bytes) grant.Bytes {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.copying[team] += more
	return c.copying[team]
}
