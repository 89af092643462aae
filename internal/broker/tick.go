package broker

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/mono"
)

const (
	// TickEvery is how often a broker ticks. It is a little under two Steps, so that jitter does not make it three.
	TickEvery = 190 * time.Millisecond
	// hurriedTick is the least time between two ticks, when one would speed up a recovery.
	hurriedTick = 20 * time.Millisecond
	// maxTicks bounds the ticks in flight.
	maxTicks = 32

	// renewWindow and growWindow count from the sending of a tick. They leave the Order time to travel.
	renewWindow = ledger.RenewWindow - 200*time.Millisecond
	growWindow  = 900 * time.Millisecond
	// growLife is the latest that a grant grows after a heartbeat, however late a tick brings it.
	growLife = 1800 * time.Millisecond

	// lateTick is the round trip from which a tick leaves too little of renewWindow to be of use.
	lateTick = renewWindow - 2*TickEvery

	// turnAwayAfter and hangUpAfter count from the last result that was not late. A broker that can't reach the ledger can't
	// renew, so it sends its agents to look for one that can, well inside their hold.
	turnAwayAfter = 2 * time.Second
	hangUpAfter   = ledger.FenceAfter
)

// ErrUnavailable says that the broker can't reach a quorum of the ledger, or is overloaded. What was asked may or
// may not have been done.
var ErrUnavailable = errors.New("the broker can't reach the ledger")

type ticker struct {
	nextAt   mono.Time
	sentAt   mono.Time
	newest   uint64        // Seq of the newest tick that was answered.
	heardAt  mono.Time     // When its result came.
	timelyAt mono.Time     // The same, of the newest that was not late.
	took     time.Duration // The round trip of the newest.
	patience time.Duration // What its outages before the last one call for.
	sharedAt mono.Time     // When every other broker was last known to have lost the ledger too.
	foundAt  mono.Time     // When a result last came to a broker that was adrift.
	stamp    api.Stamp     // The ledger's clock in that result.
	mailRead uint64

	// After a pause, heartbeats are dropped until a tick sent since wokeAt sets trustFrom; from then on, those that
	// echo an earlier stamp are. They may have sat in a socket for the whole pause.
	wokeAt    mono.Time
	trustFrom time.Duration
}

func (t *ticker) hurry() { t.nextAt = min(t.nextAt, t.sentAt.Add(hurriedTick)) }

// tick names the longest lease of any ledger's, since one that has no bound of its own yet waits out what its brokers name.
func (c *Core) tick(now mono.Time) {
	t := &c.ticks
	t.sentAt, t.nextAt = now, now.Add(TickEvery)
	ticking := len(c.log.flights) - c.log.busy
	switch {
	case c.id == 0 && ticking == 0 && !c.leaving:
		c.launch(now, &flight{batch: ledger.Batch{Join: new(c.cfg.Self), MaxLease: ledger.MaxLease}})
	case c.id != 0 && ticking < maxTicks:
		tick := &ledger.Tick{
			MailRead: t.mailRead, PolicyVersion: c.source.Version, RevokedVersion: c.revoked.Version, Last: c.leaving, Adrift: c.adrift(now),
		}
		tick.Store, c.stores.found = c.stores.found, nil
		if t.newest == 0 { // What it has may be another cluster's.
			tick.PolicyVersion, tick.RevokedVersion = math.MaxUint64, math.MaxUint64
		}
		for _, p := range c.pools {
			if p.heartbeat.Session.Number != 0 {
				tick.Heartbeats = append(tick.Heartbeats, p.heartbeat)
				p.heartbeat = ledger.Heartbeat{}
			}
		}
		c.launch(now, &flight{batch: ledger.Batch{Tick: tick, MaxLease: ledger.MaxLease}})
	}
}

// Leave makes the broker give up its place in the ledger for good, with any links that it still has.
func (c *Core) Leave() { c.leaving = true }

// Left reports whether the ledger has taken note of Leave.
func (c *Core) Left() bool { return c.leaving && c.id == 0 }

// tickFailed tries again soon, with the same heartbeats unless newer ones have come: they carry their own age.
func (c *Core) tickFailed(now mono.Time, t *ledger.Tick) {
	c.ticks.nextAt = min(c.ticks.nextAt, now.Add(retryAfter))
	for _, h := range t.Heartbeats {
		if p := c.findPool(h.Session.Pool); p.heartbeat.Session.Number == 0 {
			p.heartbeat = h
		}
	}
}

func (c *Core) joined(now mono.Time, r *ledger.Result) {
	if r.Cluster != c.cluster {
		for _, p := range c.pools {
			p.status, p.tally = ledger.PoolStatus{}, container.Tally{}
		}
		for _, s := range r.Pools {
			c.pool(s.Name).tally = s.Ended
		}
	}
	c.lineage.join(r, c.wall)
	c.id, c.cluster, c.ticks = r.Joined, r.Cluster, ticker{nextAt: now, wokeAt: now, stamp: r.Stamp}
}

// fenced starts again as a new incarnation. Nothing that the old one proposed can apply any more.
func (c *Core) fenced(now mono.Time) {
	c.counts.Fencings++
	c.dropAll()
	for len(c.log.flights) > 0 {
		c.requeue(c.log.land(&c.log.flights[0].batch))
	}
	q := &c.log.queue
	for _, j := range slices.Concat(q.stops, q.allocates) {
		j.answer(api.Answer{Outcome: api.Unavailable})
	}
	*q = work{opens: q.opens}
	for _, p := range c.pools {
		p.renewUntil, p.growUntil, p.heartbeat = 0, 0, ledger.Heartbeat{}
	}
	c.id, c.ticks = 0, ticker{nextAt: now, stamp: c.ticks.stamp}
}

func (c *Core) ticked(now mono.Time, f *flight, r *ledger.Result) {
	t := &c.ticks
	if f.batch.Seq < t.newest || r.Stamp.At < t.stamp.At || r.Stamp.Era < t.stamp.Era {
		return // It was overtaken.
	}
	newEra := r.Stamp.Era != t.stamp.Era
	if c.adrift(now) {
		c.found(now)
	}
	t.newest, t.heardAt, t.stamp = f.batch.Seq, now, r.Stamp
	if t.took = now.Sub(f.sent); t.took < lateTick {
		t.timelyAt = now
	}
	if t.wokeAt != 0 && f.sent >= t.wokeAt {
		t.wokeAt, t.trustFrom, newEra = 0, r.Stamp.At, true
	}
	c.readMail(now, r.Tick.Mail)
	if r.Tick.Revoked != nil {
		c.revoked = *r.Tick.Revoked
	}
	if r.Tick.Policy != nil {
		c.adopt(now, *r.Tick.Policy, r.Tick.Closures)
	}
	c.lineage.ticked(f.sent, f.batch.Tick, r.Tick)
	c.peers = r.Tick.Peers
	c.stores.known = r.Tick.Stores
	if c.cfg.Warn != nil {
		c.watchPeers(now, f.sent, r)
	}
	if list := ledger.Directory(c.peers); !slices.Equal(list, c.brokers) {
		c.brokers, c.addresses, newEra = list, nil, true
		for _, b := range list {
			c.addresses = append(c.addresses, b.Address)
		}
	}
	for _, s := range r.Pools {
		c.pool(s.Name).openWindows(now, f.sent, r.Stamp, s)
	}
	if newEra { // Schedulers must hear a fresh stamp before a heartbeat of theirs can count.
		for _, p := range c.pools {
			p.beat(now)
		}
	}
}

func (c *Core) readMail(now mono.Time, mail []ledger.Mail) {
	for _, m := range mail {
		if m.Seq <= c.ticks.mailRead {
			continue
		}
		c.ticks.mailRead = m.Seq
		// A link whose attach is still on its way back misses its mail. Its Reconcile comes later, and says the same.
		switch l := c.byEpoch[m.Epoch]; {
		case l == nil:
		case m.Twin:
			c.noteClone(now, l)
		case m.Stop == "":
			c.drop(l)
		default:
			c.stopOn(l, m.Stop)
		}
	}
}

func (p *pool) openWindows(now, sent mono.Time, at api.Stamp, s ledger.PoolStatus) {
	left := s.LastBeat + ledger.SessionLife - at.At
	// The ledger's clock stands still in an outage, after which the same heartbeat would seem younger than it is.
	if by := now.Add(left); p.silentBy == 0 || s.LastBeat != p.datedBeat || by < p.silentBy {
		p.datedBeat, p.silentBy = s.LastBeat, by
	}
	p.alive, p.silent, p.silentAt = s.Alive, left < 0, min(sent.Add(left), p.silentBy)
	if !s.Alive {
		return
	}
	const reachesLedger = 500 * time.Millisecond // A scheduler's last word is dated when it is committed, which may be this much later.
	p.renewUntil = sent.Add(renewWindow + min(0, left-reachesLedger))
	if s.LastBeat != p.lastBeat {
		p.lastBeat = s.LastBeat
		p.growUntil = max(p.growUntil, sent.Add(min(growWindow, growLife-(at.At-s.LastBeat))))
	}
}

// NobodyHasTheLedger says that every other broker has lost it too, so this one should keep its links for now.
func (c *Core) NobodyHasTheLedger(now mono.Time) { c.ticks.sharedAt = now }

func (c *Core) checkContact(now mono.Time) {
	if len(c.links) > 0 && now.Sub(max(c.ticks.timelyAt, c.ticks.sharedAt)) > hangUpAfter {
		c.dropAll()
	}
}

// Ready returns nil if the broker can take links, and otherwise why not.
func (c *Core) Ready(now mono.Time) error {
	switch {
	case c.ticks.newest == 0 || now.Sub(c.ticks.timelyAt) > turnAwayAfter:
		return ErrUnavailable
	case c.badPolicy != nil:
		return fmt.Errorf("this broker can't read version %d of the policy: %w", c.source.Version, c.badPolicy)
	}
	return nil
}
