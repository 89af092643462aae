package broker

import (
	"iter"
	"math/bits"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

// Totals sums a pool's serving links on one broker.
type Totals struct {
	Nodes                                      int
	Capacity, Offer, Target, Amount, Allocated grant.Resources
	// The sums of the nodes' link.Usage.
	Services, Requested, Batch grant.Resources
	Waiting                    int
	Harm                       Harm
	// Unlent is summed node by node, so that one node's overcommit hides no other's idle cores.
	Unlent grant.Resources
	// ByPressure counts the nodes at each whole percentage of CPU pressure. A mean would hide the few that suffer.
	ByPressure [101]int32
	// ByBound counts the nodes by what holds their offers down. The last place is for those of a later version.
	ByBound [16]int32
	// Unproven counts the nodes whose certificates do not name their pools.
	Unproven int
}

func pressureOf(u *link.Usage) int { return min(max(int(100*u.Pressure+0.5), 0), 100) }

func (t *Totals) byBound(u *link.Usage) *int32 {
	return &t.ByBound[min(int(u.Bound), len(t.ByBound)-1)]
}

func (t *Totals) add(l *Link, sign int) {
	by := func(sum *grant.Resources, r grant.Resources) {
		sum.CPU += r.CPU * grant.MilliCPU(sign)
		sum.Memory += r.Memory * grant.Bytes(sign)
	}
	if t.Nodes += sign; l.rule.Unproven {
		t.Unproven += sign
	}
	*t.byBound(&l.usage) += int32(sign)
	t.ByPressure[pressureOf(&l.usage)] += int32(sign)
	t.Waiting += sign * int(l.usage.Waiting)
	t.Harm.add(&l.usage, l.hello.Capacity.CPU, sign)
	by(&t.Capacity, l.hello.Capacity)
	by(&t.Offer, l.offer)
	target, amount := l.lends()
	by(&t.Target, target)
	by(&t.Amount, amount)
	by(&t.Unlent, l.usage.Unlent(l.hello.Capacity, target))
	by(&t.Allocated, l.allocated)
	by(&t.Services, l.usage.Services)
	by(&t.Requested, l.usage.Requested)
	by(&t.Batch, l.usage.Batch)
}

// lends returns a link's part of the totals. One that has lapsed lends only what is still allocated.
func (l *Link) lends() (target, amount grant.Resources) {
	if l.lapsed {
		return grant.Resources{}, l.allocated
	}
	return l.terms.Target, l.amount
}

// relend makes a change to what a link lends, and keeps the totals in step.
func (l *Link) relend(change func()) {
	oldTarget, oldAmount := l.lends()
	if change(); l.phase == serving {
		t := &l.pool.totals
		target, amount := l.lends()
		t.Target, t.Amount = t.Target.Add(target).Sub(oldTarget), t.Amount.Add(amount).Sub(oldAmount)
		t.Unlent = t.Unlent.Add(l.usage.Unlent(l.hello.Capacity, target)).Sub(l.usage.Unlent(l.hello.Capacity, oldTarget))
	}
}

func (l *Link) setUsage(u *link.Usage) {
	if t := &l.pool.totals; l.phase == serving {
		t.Services = t.Services.Add(u.Services).Sub(l.usage.Services)
		t.Requested = t.Requested.Add(u.Requested).Sub(l.usage.Requested)
		t.Batch = t.Batch.Add(u.Batch).Sub(l.usage.Batch)
		target, _ := l.lends()
		t.Unlent = t.Unlent.Add(u.Unlent(l.hello.Capacity, target)).Sub(l.usage.Unlent(l.hello.Capacity, target))
		t.Waiting += int(u.Waiting) - int(l.usage.Waiting)
		t.Harm.add(&l.usage, l.hello.Capacity.CPU, -1)
		t.Harm.add(u, l.hello.Capacity.CPU, 1)
		t.ByPressure[pressureOf(&l.usage)]--
		t.ByPressure[pressureOf(u)]++
		*t.byBound(&l.usage)--
		*t.byBound(u)++
	}
	l.usage = *u
}

// Counts are running counts since the broker started.
type Counts struct {
	Outcomes               [api.Conflict + 1]uint64 // Answers to Allocate, by outcome.
	Starts, Versions       uint64
	Batches, FailedBatches uint64
	LinksClosed, Fencings  uint64
	Warnings               uint64 // About other brokers.
}

// PoolView is a pool as one broker sees it. Its Totals cover only that broker's nodes.
type PoolView struct {
	ledger.PoolStatus
	Totals
	InPolicy          bool
	Rules             policy.Rules
	Windows           []grant.Window
	Renewing, Growing bool
	Halted            bool // By the early warning.
	Watchers          int
	// EndsSeen counts the whole pool's ends since this broker first joined. Unlike the ledger's count, no restore or rollback moves it.
	EndsSeen container.Tally
}

// Status is a broker's state, for operators. Its slices must not be changed.
type Status struct {
	Cluster       grant.ClusterID
	ID            ledger.BrokerID
	NotReady      error
	LastTick      time.Duration // How long ago the ledger last answered a tick in time.
	Stamp         api.Stamp
	Links         int
	Queued        int // Commands that wait to be proposed.
	Peers         []ledger.Peer
	Pools         []PoolView
	Counts        Counts
	SinceRollback time.Duration // As in ledger.Ticked.
	// Strays says that it lends nothing, as containers that the ledger has forgotten may run, for at least StraysFor more.
	Strays     bool
	StraysFor  time.Duration
	LeaseLimit time.Duration // As [ledger.Limits.Lease].
}

// Status costs nothing for each node.
func (c *Core) Status(now mono.Time) Status {
	s := Status{
		Cluster: c.cluster, ID: c.id, NotReady: c.Ready(now), LastTick: now.Sub(c.ticks.timelyAt), Stamp: c.ticks.stamp,
		Links: len(c.links), Queued: c.log.queue.size(), Peers: c.peers, Counts: c.counts,
		SinceRollback: c.lineage.sinceRollback, Strays: c.lineage.strays, StraysFor: c.lineage.straysFor(),
		LeaseLimit: c.lineage.leaseLimit,
	}
	for _, p := range c.pools {
		v := PoolView{
			PoolStatus: p.status, Totals: p.totals, InPolicy: p.policy != nil, Rules: p.rules,
			Renewing: now < p.renewUntil, Growing: now < p.growUntil, Halted: p.alarm.Halted(now),
			Watchers: bits.OnesCount32(p.watching), EndsSeen: p.endsSeen, Windows: c.calendarOf(p).Windows,
		}
		if !v.InPolicy { // Its last rules say nothing of what has been lifted since.
			v.Rules.Stop, v.Rules.Cordon = false, false
		}
		v.Name, v.Alive = p.name, p.alive && v.Renewing
		s.Pools = append(s.Pools, v)
	}
	return s
}

// Brokers returns the live brokers, by name. The slice must not be changed.
func (c *Core) Brokers() []api.Broker { return c.brokers }

// Policy returns the policy in force, as stored and as checked.
func (c *Core) Policy() (ledger.Policy, *policy.Policy) { return c.source, c.policy }

// Revoked returns the revoked certificate serials, as of the last tick.
func (c *Core) Revoked() ledger.Revoked { return c.revoked }

// NodeView is one serving link. Its Labels must not be changed.
type NodeView struct {
	grant.Grant
	Conn       Conn
	Machine    string
	Labels     map[string]string
	Capacity   grant.Resources
	Offer      grant.Resources
	Usage      link.Usage
	Bound      policy.Bound // What holds Target below Offer.
	Rule       policy.NodeRule
	Containers int
	HeardAt    mono.Time
	RenewedAt  mono.Time // Zero if this link has never been renewed.

}

func (c *Core) view(l *Link) NodeView {
	bound := l.bound
	if l.lapsed && !l.terms.Target.IsZero() {
		bound = policy.BoundNoScheduler
	}
	return NodeView{
		Grant: c.grantOf(l), Conn: l.conn, Machine: l.hello.Machine, Labels: l.hello.Labels, Capacity: l.hello.Capacity,
		Offer: l.offer, Usage: l.usage, Bound: bound, Rule: l.rule, Containers: len(l.tenants),
		HeardAt: l.heardAt, RenewedAt: l.renewedAt,
	}
}

// Node returns a node's view, if this broker holds its link.
func (c *Core) Node(name string) (NodeView, bool) {
	l := c.byNode[name]
	if l == nil {
		return NodeView{}, false
	}
	return c.view(l), true
}

// Nodes yields every node that this broker holds, in no useful order. The Core must get no event meanwhile.
func (c *Core) Nodes() iter.Seq[NodeView] {
	return func(yield func(NodeView) bool) {
		for _, l := range c.links {
			if l.phase == serving && !yield(c.view(l)) {
				return
			}
		}
	}
}

// Preview returns what a policy would do to this broker's nodes, with their present offers, at a time of day.
func (c *Core) Preview(p *policy.Policy, at time.Time) []policy.Impact {
	p = p.With(c.closures)
	return p.Preview(at, func(yield func(policy.Node) bool) {
		for _, l := range c.links {
			n := policy.Node{
				Name: l.hello.Node, Pool: l.pool.name, Labels: l.hello.Labels, Unproven: l.rule.Unproven,
				Capacity: l.hello.Capacity, Offer: l.offer, Target: c.grantOf(l).Target, Allocated: l.allocated,
			}
			n.Pools, n.Refused = c.openTo(&l.hello, l.pool.name), l.roster.closedBy(p, at)
			if l.phase == serving && !yield(n) {
				return
			}
		}
	})
}
