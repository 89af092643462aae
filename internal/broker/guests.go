package broker

import (
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

// A container stays in the pool that started it when its node changes pool. A node has only one lease, so while it has
// such guests, that is the longest of its containers' pools, and is renewed for any of them. Each container of a pool
// that is silent or stopped, or has a shorter lease, then gets a deadline of its own.

// strayWithin is the most that a stray gets of its notice. Its task may be started again, and nobody waits for its end.
const strayWithin = ledger.KillTime

// waitForStrays has a restored ledger lend nothing for as long as a stray could live under the node's lease, since one
// that is still there has missed its deadline. Any container of a doubted link may be one.
func (c *Core) waitForStrays(now mono.Time, l *Link) {
	found := l.phase == doubted && len(l.tenants) > 0
	for _, p := range l.guests {
		found = found || p == nil
	}
	if found {
		c.lineage.prolongStrays(now, l.lease.Expiry)
	}
}

func (c *Core) noteGuests(l *Link, guests []ledger.Guest) {
	if len(guests) > 0 {
		l.guests = map[container.ID]*pool{}
	}
	for _, g := range guests {
		switch {
		case l.tenant(g.ID) == nil: // It has ended since.
		case g.Pool == "":
			l.guests[g.ID] = nil
		default:
			l.guests[g.ID] = c.pool(g.Pool)
		}
	}
}

// guestsRoom returns what they request.
func (l *Link) guestsRoom() (sum grant.Resources) {
	for id := range l.guests {
		sum = sum.Add(l.tenant(id).request)
	}
	return sum
}

// renewable reports whether the link's pool, or that of one of its guests, allows a renewal.
func (l *Link) renewable(now mono.Time) bool {
	if now < l.pool.renewUntil {
		return true
	}
	for _, p := range l.guests {
		if p != nil && now < p.renewUntil {
			return true
		}
	}
	return false
}

// rulesFor returns those of a container's pool, or of the link's if the policy no longer has that.
func (l *Link) rulesFor(p *pool) *policy.Rules {
	if p == nil || p.policy == nil {
		p = l.pool
	}
	return &p.rules
}

// leaseFor returns that of a container's pool, which keeps its last one when it leaves the policy.
func (l *Link) leaseFor(p *pool) grant.Lease {
	if p == nil || p.rules.Lease.Expiry == 0 {
		p = l.pool
	}
	return p.rules.Lease
}

// GuestsOn returns the pools of a node's containers that are not of its own pool. Its keys are their ids.
func (c *Core) GuestsOn(node string) map[string]string {
	pools := map[string]string{}
	if l := c.byNode[node]; l != nil {
		for id, p := range l.guests {
			if p != nil {
				pools[string(id)] = p.name
			}
		}
	}
	return pools
}

func (l *Link) longestLease() grant.Lease {
	lease := l.pool.rules.Lease
	for _, p := range l.guests {
		lease = longer(lease, l.leaseFor(p))
	}
	return lease
}

func longer(a, b grant.Lease) grant.Lease {
	return grant.Lease{Hold: max(a.Hold, b.Hold), Expiry: max(a.Expiry, b.Expiry)}
}

// sharesLease reports whether the node's lease is another pool's too. A stray has no pool, and no part in it.
func (l *Link) sharesLease() bool {
	for _, p := range l.guests {
		if p != nil {
			return true
		}
	}
	return false
}

func (c *Core) deadlines(now mono.Time, l *Link) (due []link.Due) {
	if l.phase == doubted {
		return c.fitDeadlines(l)
	}
	if len(l.guests) == 0 {
		return nil
	}
	shared := l.sharesLease()
	for i := range l.tenants {
		id := l.tenants[i].id
		p, guest := l.guests[id]
		if !guest {
			if p = l.pool; !shared {
				continue
			}
		}
		if within, why := c.deadlineIn(now, p, l); why != 0 {
			d := link.Due{ID: id, Within: max(0, within), Reason: why}
			if why == container.LeaseExpired && p.silent && now.Add(within) == l.silenceEnds(p) {
				d.LastBeat = p.datedBeat
			}
			due = append(due, d)
		}
	}
	return due
}

// fitDeadlines brings stops, drains and caps to a link that has no version yet. Its agent takes a renewal, but no other terms.
func (c *Core) fitDeadlines(l *Link) (due []link.Due) {
	var sum grant.Resources
	for i := range l.tenants {
		sum = sum.Add(l.tenants[i].request)
		if _, by, over := l.pool.rules.Fit(l.rule, l.hello.Capacity, sum); over {
			due = append(due, link.Due{ID: l.tenants[i].id, Within: max(0, by.Sub(c.wall)), Reason: container.Drained})
		}
	}
	return due
}

// deadlineIn returns how long a container of p may stay on l's node, and why no longer. Without a reason it has no deadline.
func (c *Core) deadlineIn(now mono.Time, p *pool, l *Link) (within time.Duration, why container.Reason) {
	if p == nil {
		return strayWithin, container.Stopped
	}
	rules, own := l.rulesFor(p), l.leaseFor(p).Expiry
	if now >= p.renewUntil {
		within, why = l.silenceEnds(p).Sub(now), container.LeaseExpired
	}
	if l.renewedAt != 0 && own < l.terms.Lease.Expiry {
		if left := l.renewedAt.Add(own).Sub(now); why == 0 || left < within {
			within, why = left, container.LeaseExpired
		}
	}
	stop := func(by time.Time, thrown bool) {
		if thrown && (why == 0 || by.Sub(c.wall) < within) {
			within, why = by.Sub(c.wall), container.Drained
		}
	}
	if stop(rules.StopBy()); p.policy == nil {
		stop(c.commandedStop(p.name))
	}
	return within, why
}

// silenceEnds returns when a silent pool's containers must be gone: as late as the lease of a node of its own could last.
func (l *Link) silenceEnds(p *pool) mono.Time {
	return p.silentAt.Add(renewWindow + l.leaseFor(p).Expiry)
}

// commandedStop returns when a pool's stop switch falls due, if a command has thrown it. The policy need not have the pool.
func (c *Core) commandedStop(pool string) (by time.Time, thrown bool) {
	for _, closure := range c.closures {
		if closure.Kind > ledger.PoolStop { // They are in the order of their kinds.
			break
		}
		if closure.Kind == ledger.PoolStop && closure.Name == pool {
			return time.Unix(closure.UnixTime, 0).Add(policy.StopWithin), true
		}
	}
	return by, false
}
