package broker

import (
	"slices"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

// growPerFlush bounds the waiting links that one Flush grows, so that a shrink never queues behind a whole fleet.
const growPerFlush = 1024

func (c *Core) offered(now mono.Time, l *Link, r *link.Report) {
	p, from := l.pool, l.offer
	l.offer, l.falls, l.outlook = r.Offer, r.Falls, r.Outlook
	if l.phase != serving {
		return
	}
	p.totals.Offer = p.totals.Offer.Add(l.offer).Sub(from)
	change := policy.Offer{Capacity: l.hello.Capacity, From: from, To: l.offer, Slide: &l.slide}
	p.alarm.Observe(now, p.rules.Warning, p.totals.Nodes, change)
	c.retarget(now, l)
}

// retarget brings a serving link's grant into line with its offer and the policy. A fall is made at once, whatever
// the state of the ledger; a rise, only inside the growth window.
func (c *Core) retarget(now mono.Time, l *Link) {
	p := l.pool
	var ceiling grant.Resources
	ceiling, l.bound = p.rules.Ceiling(l.rule, l.hello.Capacity, l.offer)
	target := l.terms.Target.Min(ceiling)
	switch {
	case target == ceiling:
	case c.mayGrow(now, p):
		target = l.grow(now, ceiling)
	default:
		c.wait(l)
	}
	// A node keeps to its offer by itself, so a version that only follows that down waits for its next Order.
	if !target.Fits(l.terms.Target) || target != l.told.Min(l.offer) {
		c.owe(l)
	}
	// A new count of falls gets a new version even if the target is the same: the agent has revoked the old one.
	if target != l.terms.Target || l.falls != l.terms.Falls || l.terms.Version.Counter == 0 {
		c.newVersion(now, l, target)
	}
	if shown := p.rules.Outlook(l.rule, l.hello.Capacity, l.outlook); shown != l.shown {
		l.shown = shown
		p.mark(l, lazy)
	}
}

func (c *Core) newVersion(now mono.Time, l *Link, target grant.Resources) {
	p, t := l.pool, &l.terms
	if t.Version.Counter != 0 && (!t.Target.Fits(target) || l.falls != t.Falls) {
		p.mark(l, urgent)
	} else {
		p.mark(l, lazy)
	}
	t.Version.Counter++
	l.relend(func() { t.Target, t.Falls = target, l.falls })
	c.counts.Versions++
	l.follow()
	if l.lapsed {
		c.renew(now, l) // Or the new target would lie unused until the next Beat.
		c.owe(l)
	}
}

// mayGrow also holds growth back while commands pile up: it would only bring more of them.
func (c *Core) mayGrow(now mono.Time, p *pool) bool {
	return now < p.growUntil && !c.lineage.strays && len(c.log.queue.changes) < maxQueued/2
}

func (c *Core) wait(l *Link) {
	if l.bound = policy.BoundNoScheduler; c.lineage.strays {
		l.bound = policy.BoundRestored
	}
	if !l.waiting {
		l.waiting, l.pool.waiting = true, append(l.pool.waiting, l)
	}
}

// grow returns how far toward ceiling the pool's pacing lets the target rise. Each Report tries the rest again.
func (l *Link) grow(now mono.Time, ceiling grant.Resources) grant.Resources {
	p, from := l.pool, l.terms.Target.Min(ceiling)
	if l.grewAt == 0 {
		from = from.Max(l.allocated.Min(ceiling)) // A node that changes brokers does not start from nothing.
	}
	to, why := from, policy.BoundEarlyWarning
	if !p.alarm.Halted(now) {
		to, why = p.rules.Regrowth.Next(from, ceiling, l.hello.Capacity, now.Sub(l.grewAt)), policy.BoundRegrowth
	}
	if to != from {
		l.grewAt = now
	}
	if to != ceiling {
		l.bound = why
	}
	return to
}

func (c *Core) growWaiting(now mono.Time, p *pool) {
	if !c.mayGrow(now, p) {
		return
	}
	n := min(len(p.waiting), growPerFlush)
	for _, l := range p.waiting[:n] {
		if l.waiting = false; l.phase == serving {
			c.retarget(now, l)
		}
	}
	p.waiting = slices.Delete(p.waiting, 0, n)
}

// follow moves amount after the target and the allocations.
func (l *Link) follow() {
	amount := grant.Follow(l.amount, l.terms.Target, l.allocated.Add(l.leaving))
	if l.phase != serving || amount == l.amount {
		return
	}
	l.relend(func() { l.amount = amount })
	l.pool.mark(l, lazy)
}

// renew restarts the lease from the newest Report, if a recent tick allows. Nothing else moves the lease's start or
// changes its lengths.
func (c *Core) renew(now mono.Time, l *Link) {
	p := l.pool
	if l.phase != serving && (l.phase != doubted || !l.renews) { // A doubt outlasts a lease, and may be groundless.
		return
	}
	if l.renewable(now) {
		l.lease, l.leaseFrom = l.nextLease(), l.sent
		l.terms.Renews, l.terms.Lease, l.renewedAt = l.sent, l.lease, l.heardAt
	}
	if lapsed := !l.open(now); l.phase == serving && lapsed != l.lapsed {
		l.relend(func() { l.lapsed = lapsed })
		p.mark(l, urgent)
	}
}

// nextLease is that of the node's pools, lengthened so as not to end before the node's last one. A node must kill ahead of
// the fade, and can't if a renewal that arrives late says that the fade has begun.
func (l *Link) nextLease() grant.Lease {
	return longer(l.longestLease(), l.lease.Left(l.sent.Sub(l.leaseFrom)))
}

// open reports whether the link takes new work. The hold is for work that runs: none starts once the scheduler's silence
// has stopped renewal. Without a quorum none can start anyway.
func (l *Link) open(now mono.Time) bool {
	return (!l.pool.silent || now < l.pool.renewUntil) && l.renewedAt != 0 && now.Sub(l.renewedAt) < min(l.terms.Lease.Hold, l.pool.rules.Lease.Hold)
}

func (c *Core) grantOf(l *Link) grant.Grant {
	g := grant.Grant{
		Node: l.hello.Node, Pool: l.pool.name, Arch: grant.ArchOf(l.hello.Labels), Level: l.hello.Level, Labels: l.labels, Version: l.terms.Version,
		Target: l.terms.Target, Amount: l.amount, Allocated: l.allocated, Guests: l.guestsRoom(),
		Lease: l.pool.rules.Lease, Outlook: l.shown, Capacity: l.hello.Capacity,
		Cursor: grant.Cursor{Cluster: c.cluster, Seq: l.endsAt},
	}
	pods := l.hello.Labels[grant.PodsLabel]
	g.TakesPods, g.OnlyPods = pods != "", pods == grant.PodsOnly
	if l.lapsed {
		g.Target = grant.Resources{}
	}
	return g
}
