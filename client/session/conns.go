package session

import (
	"cmp"
	"slices"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/mono"
)

// maxLag is how far a broker's stamps may trail the newest before it counts as frozen or cut off from the ledger.
// It compares brokers with each other and not with a clock, so a delay on all of them condemns none.
const maxLag = time.Second

// conn is the connection to one broker.
type conn struct {
	call
	address  string
	listed   bool          // In the newest list of brokers. One that is not is dropped when its connection ends.
	up       bool          // Its feed has spoken on the present connection.
	stamp    api.Stamp     // The newest that it has sent.
	outbox   []api.Request // To be sent at the end of this Step.
	quickest quickest
	calendar *api.Calendar // The last that it has sent on the present connection.

	heardAt    mono.Time // When its feed last spoke, or else when the broker was first listed.
	unanswered int       // Requests sent on the present connection.
	answeredAt mono.Time // Since when none of those has been answered.
	stalledAt  mono.Time // When it last needed a detour.
	shedUntil  mono.Time // It counts as shedding until then.
	detour     *conn     // Nil unless it has needed one lately.
	direct     *conn     // Set only in a detour, whose address is that of the broker in between.
}

// Brokers returns the addresses in the newest list of brokers, or none before the first.
func (c *Core) Brokers() (addresses []string) {
	for _, l := range c.conns {
		if l.listed {
			addresses = append(addresses, l.address)
		}
	}
	return addresses
}

// seeds returns every address at which a broker may be found. Those that were configured may all be dead.
func (c *Core) seeds() []string {
	all, learned := slices.Clone(c.config.Seeds), c.former
	if c.config.Learned != nil {
		learned = slices.Concat(c.config.Learned(), learned)
	}
	for _, address := range learned {
		if !slices.Contains(all, address) {
			all = append(all, address)
		}
	}
	return all
}

// Feed takes one message of a connection's feed.
func (c *Core) Feed(now mono.Time, tag Tag, feed *api.Feed) {
	l := c.connOf(tag)
	if l == nil {
		return
	}
	if feed.Session > c.session.Number {
		c.Fenced(now, c.session)
		return
	}
	l.heard(now)
	if !l.up && l.direct != nil {
		c.resend(now, l.direct)
	}
	l.up, l.stamp, l.heardAt = true, feed.Stamp, now
	if feed.Stamp.After(c.stamp) {
		if feed.Stamp.Era != c.stamp.Era {
			c.nextBeat = now // The session is not alive in a new era until a heartbeat echoes it.
		}
		c.stamp, c.stampAt = feed.Stamp, now
	}
	l.calendar = cmp.Or(feed.Calendar, l.calendar)
	if c.sound(l) {
		c.total = feed.Total
		if l.calendar != nil || !slices.ContainsFunc(c.conns, (*conn).announces) {
			c.calendar = l.calendar
		}
	}
	if l.bypassed() {
		return
	}
	for group := range slices.Chunk(feed.Grants, groupLen) {
		c.prefetchGrants(group)
		for i := range group {
			c.merge(now, l, &group[i])
		}
	}
	for _, gone := range feed.Gone {
		c.gone(now, gone)
	}
	if len(feed.Brokers) > 0 {
		c.list(now, feed.Stamp, feed.Brokers)
	}
}

// announces reports whether a broker keeps the session's windows up to date. One of 0.5.0 does not.
func (l *conn) announces() bool { return l != nil && (l.calendar != nil || l.detour.announces()) }

// list takes a list of brokers. An old list, from a broker that is cut off, may add connections but never retires one.
func (c *Core) list(now mono.Time, stamp api.Stamp, brokers []api.Broker) {
	newest := !c.listedAt.After(stamp)
	if newest {
		c.listedAt = stamp
		for _, l := range c.conns {
			l.listed = false
		}
	}
	for _, broker := range brokers {
		l := c.connTo(now, broker.Address)
		l.listed = l.listed || newest
	}
}

func (c *Core) connTo(now mono.Time, address string) *conn {
	for _, l := range c.conns {
		if l.address == address {
			return l
		}
	}
	l := &conn{address: address, heardAt: now}
	c.conns = append(c.conns, l)
	return l
}

func (c *Core) connOf(tag Tag) *conn {
	for _, l := range c.conns {
		if l.is(tag) {
			return l
		}
		if l.detour != nil && l.detour.is(tag) {
			return l.detour
		}
	}
	return nil
}

func (c *Core) tendConns(now mono.Time) {
	c.tendDetours(now)
	hopeful := false
	for _, l := range c.conns {
		l.endShedding(now)
		if l.overdue(now) {
			c.hangUp(now, l)
		}
		hopeful = hopeful || l.failures == 0
	}
	if hopeful {
		c.conns = slices.DeleteFunc(c.conns, func(l *conn) bool { return !l.listed && l.tag == 0 && l.failures > 0 })
	} else { // Every known broker has failed. The seeds may name their successors.
		for _, seed := range c.seeds() {
			c.connTo(now, seed)
		}
	}
	for _, l := range c.conns {
		if l.due(now) {
			c.net.Connect(c.begin(now, &l.call), l.address, c.session)
		}
	}
}

func (l *conn) endShedding(now mono.Time) {
	for ; l != nil; l = l.detour {
		if now >= l.shedUntil {
			l.shedUntil = 0
		}
	}
}

// hangUp closes a connection's grants, and moves its work to other brokers.
func (c *Core) hangUp(now mono.Time, l *conn) {
	c.abandon(now, &l.call)
	if !l.up {
		return
	}
	l.up, l.unanswered, l.calendar = false, 0, nil
	clear(l.outbox)
	l.outbox = l.outbox[:0]
	for _, n := range c.nodes {
		if n.conn == l {
			c.close(now, n)
		}
	}
	c.resend(now, l)
	if l.direct != nil && l.direct.up { // Its feed was ignored meanwhile, so it must start again.
		c.hangUp(now, l.direct)
		l.direct.deadline = now
	}
}

// resend has the requests that wait on a connection sent again.
func (c *Core) resend(now mono.Time, l *conn) {
	for _, e := range c.asked {
		if e.conn == l {
			c.retryLater(now, e)
		}
	}
}

// InTouch reports whether the session has caught up, and still hears from the ledger. Otherwise containers may have ended unseen.
func (c *Core) InTouch(now mono.Time) bool {
	return c.CaughtUp() && c.soundConn(0) != nil && now.Sub(c.stampAt) < silence
}

// sound reports whether a broker is heard, and hears from the ledger.
func (c *Core) sound(l *conn) bool {
	return l != nil && l.up && !l.bypassed() && c.stamp.At-l.stamp.At <= maxLag
}

// allShed reports whether every broker that could take a request is shedding. More requests would only
// lengthen the wait, and most would name a stale version by then.
func (c *Core) allShed() bool {
	shed := false
	for _, l := range c.conns {
		if l.bypassed() {
			l = l.detour
		}
		if shed = shed || l.shedUntil != 0; l.up && l.shedUntil == 0 {
			return false
		}
	}
	return shed
}

// soundConn returns a sound connection, another for each value of turn, or nil.
func (c *Core) soundConn(turn int) *conn {
	for i := range c.conns {
		if l := c.conns[(turn+i)%len(c.conns)]; c.sound(l) {
			return l
		}
	}
	return nil
}
