package broker

import (
	"errors"
	"math/bits"
	"slices"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/mono"
)

const (
	// MaxWatchers bounds the watchers of one pool on one broker.
	MaxWatchers = 32
	// beatEvery is how often a watcher gets a message when no grant changes.
	beatEvery = 450 * time.Millisecond
	// maxGone is how many more entries than there are links a watcher may have queued. Only ended links can add them.
	maxGone = 65_536
)

// The errors of a feed.
var (
	ErrTooManyWatchers = errors.New("the pool has too many watchers on this broker")
	ErrTooSlow         = errors.New("the watcher fell too far behind")
)

type urgency uint8

const (
	urgent urgency = iota // A version is revoked, or a grant has closed.
	lazy
)

// Watcher is one reader of a pool's grants. It holds which links have changed, not their changes, so a slow reader
// costs at most two pointers a link, and gets the newest grant when it does read.
type Watcher struct {
	pool     *pool
	bit      uint32 // Zero once it is closed.
	wake     func()
	awake    bool
	queues   [2][]*Link // By urgency.
	brokers  []api.Broker
	calendar *api.Calendar
}

// Watch starts a feed with every grant that this broker holds in a pool. Wake is called, from now on, when Next has
// something to give; it is not called again until Next has reported that nothing is left.
func (c *Core) Watch(pool string, wake func()) (*Watcher, error) {
	p, err := c.callersPool(pool)
	if err != nil {
		return nil, err
	}
	i := bits.TrailingZeros32(^p.watching)
	if i == MaxWatchers {
		return nil, ErrTooManyWatchers
	}
	w := &Watcher{pool: p, bit: 1 << i, wake: wake}
	p.watchers[i], p.watching = w, p.watching|w.bit
	for _, l := range c.links {
		if l.pool == p && l.phase == serving {
			l.marks[lazy] |= w.bit
			w.queues[lazy] = append(w.queues[lazy], l)
		}
	}
	w.rouse()
	return w, nil
}

// Unwatch ends a feed.
func (c *Core) Unwatch(w *Watcher) { w.close() }

func (w *Watcher) close() {
	if w.bit == 0 {
		return
	}
	for u, queue := range w.queues {
		for _, l := range queue {
			l.marks[u] &^= w.bit
		}
	}
	w.pool.watchers[bits.TrailingZeros32(w.bit)] = nil
	w.pool.watching &^= w.bit
	w.bit, w.queues = 0, [2][]*Link{}
}

func (w *Watcher) rouse() {
	if !w.awake {
		w.awake = true
		w.wake()
	}
}

// mark queues a link for each watcher that does not have it at that urgency or a higher one.
func (p *pool) mark(l *Link, u urgency) {
	fresh := p.watching &^ (l.marks[urgent] | l.marks[u])
	l.marks[u] |= fresh
	for ; fresh != 0; fresh &= fresh - 1 {
		w := p.watchers[bits.TrailingZeros32(fresh)]
		if w.queues[u] = append(w.queues[u], l); len(w.queues[u]) > p.totals.Nodes+maxGone {
			w.close()
		}
		w.rouse()
	}
}

func (p *pool) wakeAll() {
	for rest := p.watching; rest != 0; rest &= rest - 1 {
		p.watchers[bits.TrailingZeros32(rest)].rouse()
	}
}

func (p *pool) beat(now mono.Time) {
	p.beatAt = now.Add(beatEvery)
	p.wakeAll()
}

func (c *Core) beatFeeds(now mono.Time) {
	for _, p := range c.pools {
		if now >= p.beatAt {
			p.beat(now)
		}
	}
}

// Next returns a watcher's next message, with up to limit nodes, shrinks first. Call it after a wake, and again while
// more is true. Send even an empty message: it is the beat. After an error the watcher is closed.
func (c *Core) Next(w *Watcher, limit int) (feed api.Feed, more bool, err error) {
	if w.bit == 0 {
		return api.Feed{}, false, ErrTooSlow
	}
	feed.Stamp, feed.Session, feed.Total = c.ticks.stamp, w.pool.status.Session, w.pool.rules.Total
	if !slices.Equal(w.brokers, c.brokers) {
		w.brokers, feed.Brokers = c.brokers, c.brokers
	}
	if calendar := c.calendarOf(w.pool); calendar != w.calendar {
		w.calendar, feed.Calendar = calendar, calendar
	}
	feed.Grants = slices.Grow(feed.Grants, min(limit, len(w.queues[urgent])+len(w.queues[lazy])))
	for u, queue := range w.queues {
		n := min(limit, len(queue))
		for _, l := range queue[:n] {
			l.marks[u] &^= w.bit
			if l.phase == closed {
				feed.Gone = append(feed.Gone, api.Gone{Node: l.hello.Node, Epoch: l.epoch()})
			} else {
				feed.Grants = append(feed.Grants, c.grantOf(l))
			}
		}
		w.queues[u], limit = slices.Delete(queue, 0, n), limit-n
	}
	w.awake = len(w.queues[urgent])+len(w.queues[lazy]) > 0
	return feed, w.awake, nil
}
