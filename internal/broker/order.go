package broker

import (
	"slices"
	"time"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

const (
	// maxUnanswered bounds the bytes of the starts that are on their way to one node. So an Order always fits a frame,
	// and a renewal never waits long behind them.
	maxUnanswered = 2 << 20
	// startOverhead stands for the bytes of a start that are not its spec.
	startOverhead = 256
)

func (c *Core) owe(l *Link) {
	if !l.owed {
		l.owed, c.due = true, append(c.due, l)
	}
}

func (c *Core) sendOrder(now mono.Time, l *Link) {
	if l.owed = false; l.phase == closed {
		return
	}
	o := &c.order
	o.Terms, o.Starts, o.Stops, o.Settled = l.terms, c.takeStarts(now, l), l.stops, l.settled
	l.told, l.stops, l.settled = l.terms.Target, nil, nil
	o.Stamp, o.Due, o.Pending = c.lineage.seen, c.deadlines(now, l), l.terms.Target.Memory == 0 && l.pending()
	if o.Brokers = nil; !slices.Equal(l.brokers, c.addresses) {
		l.brokers, o.Brokers = c.addresses, c.addresses
	}
	o.Terms.NoSqueeze, o.Terms.Sharing, o.Adrift, o.Behind = l.pool.rules.NoSqueeze, l.pool.rules.Sharing, c.adrift(now), c.overloadedBy()
	l.roster.fill(o)
	var by time.Time
	if o.Terms.FitTo, by, o.Terms.Fit = l.pool.rules.Fit(l.rule, l.hello.Capacity, l.allocated); o.Terms.Fit {
		o.Terms.FitWithin = max(0, by.Sub(c.wall))
	}
	if l.phase != serving || l.awaitsScheduler() && !o.Terms.Fit {
		o.Terms.Version = grant.Version{}
	}
	l.conn.Order(o)
}

// awaitsScheduler reports whether a new link's target is zero only because its pool's scheduler has not been heard yet, as after an outage.
// Its node is given no version, and so admits nothing. Given that zero, it would have to kill everything before its old hold ended.
func (l *Link) awaitsScheduler() bool { return l.renewedAt == 0 && l.bound == policy.BoundNoScheduler }

// takeStarts returns the starts that may go out now. The node's answers make room for the rest.
func (c *Core) takeStarts(now mono.Time, l *Link) (taken []link.Start) {
	if !l.open(now) { // It closed while they waited for the ledger, or for their turn.
		for _, s := range l.starts {
			c.refuse(l, l.tenant(s.ID), container.GrantClosed)
		}
		l.starts = nil
	}
	n := 0
	for ; n < len(l.starts) && l.unanswered < maxUnanswered; n++ {
		t := l.tenant(l.starts[n].ID)
		t.stage, t.size = ordered, startOverhead+apipb.SpecSize(l.starts[n].Spec)
		l.unanswered += t.size
	}
	if taken, l.starts = l.starts[:n:n], l.starts[n:]; len(l.starts) == 0 {
		l.starts = nil // Or an idle link would hold on to its last specs.
	}
	return taken
}

// answered gives a start's place on the link to the next.
func (c *Core) answered(l *Link, t *tenant) {
	if l.unanswered, t.size = l.unanswered-t.size, 0; len(l.starts) > 0 {
		c.owe(l)
	}
}

// pending is as in [link.Order].
func (l *Link) pending() bool {
	return slices.ContainsFunc(l.tenants, func(t tenant) bool { return t.stage != admitted && t.stage != ending })
}
