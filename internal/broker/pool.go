package broker

import (
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

// pool is this broker's share of one pool.
type pool struct {
	name   string
	policy *policy.Pool // Nil if the policy in force has no such pool. It then has no links.
	rules  policy.Rules
	alarm  policy.Alarm
	totals Totals

	calendar calendar // See calendarOf.

	status     ledger.PoolStatus // The furthest that any result has shown.
	heartbeat  ledger.Heartbeat  // For the next tick, unless its session's number is zero.
	transit    transit
	alive      bool
	lastBeat   time.Duration
	silent     bool          // Its scheduler is, by the ledger's clock. An election alone ends alive, but does not set this.
	silentAt   mono.Time     // When it fell silent, or will unless it beats again.
	datedBeat  time.Duration // The heartbeat that silentBy follows from.
	silentBy   mono.Time     // The latest that silentAt can be.
	renewUntil mono.Time
	growUntil  mono.Time
	waiting    []*Link // They would grow if they could. Each is here once.

	uncommitted int // Its jobs that wait for the ledger. See shares.go.

	tally    container.Tally // The highest that the present cluster has shown.
	endsSeen container.Tally // What tally has risen by, in any cluster.

	watchers [MaxWatchers]*Watcher
	watching uint32 // A bit for each watcher.
	beatAt   mono.Time
}

func (c *Core) findPool(name string) *pool {
	for _, p := range c.pools {
		if p.name == name {
			return p
		}
	}
	return nil
}

// pool finds or makes a pool. The name must come from the policy or the ledger, never from a caller.
func (c *Core) pool(name string) *pool {
	p := c.findPool(name)
	if p == nil {
		p = &pool{name: name}
		c.pools = append(c.pools, p)
		c.recallLease(p)
	}
	return p
}

// recallLease gives a pool that has left the policy its last lease, though this broker may never have seen that.
func (c *Core) recallLease(p *pool) {
	for _, r := range c.source.Retired {
		if r.Pool == p.name {
			p.rules.Lease = r.Lease
		}
	}
}

func (c *Core) learnPools(r *ledger.Result) {
	for _, s := range r.Pools {
		p := c.pool(s.Name)
		for why, n := range s.Ended {
			if n > p.tally[why] {
				p.endsSeen[why], p.tally[why] = p.endsSeen[why]+n-p.tally[why], n
			}
		}
		old := p.status
		s.Session, s.Head, s.Confirmed = max(s.Session, old.Session), max(s.Head, old.Head), max(s.Confirmed, old.Confirmed)
		if p.status = s; s.Session != old.Session {
			p.wakeAll()
		}
	}
}

// adopt puts a version of the policy in force. A broker that can't read it, as in a downgrade, lends nothing
// rather than guess: it could give a lease longer than the ledger waits for.
func (c *Core) adopt(now mono.Time, source ledger.Policy, closures []ledger.Closure) {
	if source.Source != c.source.Source {
		c.parsed, c.badPolicy = policy.Parse(source.Source)
	}
	if c.source, c.closures = source, closures; c.badPolicy != nil {
		c.dropAll()
		return
	}
	c.policy = c.parsed.With(closures)
	for _, p := range c.policy.Pools() {
		c.pool(p.Name)
	}
	changed := map[*pool]bool{}
	for _, p := range c.pools {
		if p.policy = c.policy.Pool(p.name); p.policy != nil {
			rules := c.rulesOf(p)
			p.rules, changed[p] = rules, rules != p.rules
		} else { // The ledger waits out no longer a lease before it calls a node lost.
			p.rules.Lease = policy.Shorten(p.rules.Lease, c.policy.LongestLease())
			c.recallLease(p)
		}
	}
	for _, l := range slices.Clone(c.links) {
		switch rule := c.ruleOf(l); {
		case c.policy.PoolOf(l.hello.Labels) != l.pool.policy || !c.mayJoin(&l.hello, l.pool.policy):
			c.drop(l) // It dials again, and joins its new pool with its containers.
		case rule != l.rule || changed[l.pool] || len(l.guests) > 0:
			l.rule = rule
			c.reconsider(now, l)
		}
	}
	c.briefAll(now)
}

func (c *Core) mayJoin(h *link.Hello, p *policy.Pool) bool {
	return p.Admits(c.openTo(h, p.Name))
}

// openTo returns the pools that a node may be in, if it has been in the given one, or nil for any. No certificate of 0.1.0
// names a pool, so in a cluster of that age such a node may stay where it is, to finish what it runs. Only the ledger
// knows where that was.
func (c *Core) openTo(h *link.Hello, present string) []string {
	switch {
	case h.Pools == nil || len(h.Pools) > 0:
		return h.Pools
	case c.source.CheckPools:
		return []string{policy.DefaultPool}
	}
	return []string{policy.DefaultPool, present}
}

// ruleOf keeps new work, and its secrets, from a node that is in its pool on its own word.
func (c *Core) ruleOf(l *Link) policy.NodeRule {
	rule := c.policy.Node(l.hello.Node)
	rule.Unproven = l.hello.Pools != nil && len(l.hello.Pools) == 0 && l.pool.name != policy.DefaultPool
	return rule
}

func (c *Core) rulesOf(p *pool) policy.Rules {
	o := onset(&c.source, p.name)
	return p.policy.Rules(policy.Onset{Cap: time.Unix(o.Cap, 0), Stop: time.Unix(o.Stop, 0)}, c.wall)
}

func (c *Core) followCalendar(now mono.Time) {
	if c.wall.Unix() == c.ruledAt {
		return
	}
	if c.ruledAt = c.wall.Unix(); c.policy.Paused(c.wall) != c.paused {
		c.briefAll(now)
	}
	for _, p := range c.pools {
		if p.policy == nil || !p.policy.Timed() {
			continue
		}
		if rules := c.rulesOf(p); rules != p.rules {
			p.rules = rules
			for _, l := range c.links {
				if l.pool == p {
					c.reconsider(now, l)
				}
			}
		}
	}
}

func (c *Core) reconsider(now mono.Time, l *Link) {
	if l.phase == serving {
		c.retarget(now, l)
		c.owe(l)
	}
}
