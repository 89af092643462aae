//go:build linux

package linux

import (
	"slices"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/control"
	"sublet.example/sublet/internal/node/headroom"
	"sublet.example/sublet/mono"
)

const (
	// harmless is a limit that protects the services alone, whatever batch's weight.
	harmless = grant.Core / 10
	// rationShare is the part of the idle CPU that is shared out while a container is behind. The rest is the services' slack.
	rationShare = 0.8
	// A limit of at least looseShare of the idle CPU is kept loosely, while the services use under busyShare of the node.
	looseShare, busyShare = 0.85, 0.65
	// amplyFast is a speed at which a container catches up.
	amplyFast = 0.5
	// leastSpeed is a third, and the margin by which the envelope evicts early.
	leastSpeed = 0.36
	// lately is how long a step's finding stands.
	lately = 2 * time.Second
	// A service that waits this much of the time, or whose probe is this near its target, can't bear batch with any weight.
	bearablePressure, bearableLatency = 0.5, 0.8
)

// limitCPU holds batch to its limit. lifted counts the hurried victims that are dying inside batch; all else there is paused.
// heldUp says that a service may be waiting for a lock that batch holds.
func (e *enforcer) limitCPU(now mono.Time, limit grant.MilliCPU, owedSince mono.Time, lifted int, occupied, heldUp bool) error {
	c, capacity := &e.crowding, e.gauge.capacity.CPU
	c.watch(&e.gauge.last, capacity.Cores(), e.throttle.limit, e.gauge.services.strained())
	e.forChores.Store(int64(c.forChores(now)))
	supply := c.supply(now, e.throttle.limit, e.throttle.priority)
	supply.OwedSince = owedSince
	need := e.table.TakeTurns(now, supply)
	limit, priority := c.deliver(now, min(limit, capacity), need)
	if limit != c.limit {
		c.limit, c.movedAt = limit, now
	}
	steady := now.Sub(c.movedAt) >= lately/4 // Each write refills the quota, and a long period's would take batch over its grant.
	switch {
	case lifted > 0:
		limit, priority = min(capacity, grant.MilliCPU(lifted)*grant.Core), cgroup.Highest
	case heldUp:
		limit, priority = min(capacity, max(limit, grant.MilliCPU(max(1, (c.capacity-c.rest)/2))*grant.Core)), cgroup.Idle
	// A batch process may hold a lock of the kernel's that starts, moves and removals of cgroups wait for, anywhere on the
	// machine. On a full one, at idle priority, it keeps it for seconds.
	case occupied && limit < harmless:
		priority = cgroup.Usual
	// A limit that leaves the services no spare cores is only the grant. Each throttle would cost work, and the thread that
	// comes back from one takes a tick from a service.
	case priority == cgroup.Idle && limit.Cores() >= looseShare*(c.capacity-c.rest) && c.rest < busyShare*c.capacity && steady:
		return e.throttle.set(cgroup.LooseQuotaFor(limit), priority)
	}
	return e.throttle.set(cgroup.QuotaFor(limit), priority)
}

// deliver chooses how batch gets its limit. Idle priority is the rule, but it can leave a container short of a third of its
// request while there is enough for all. Its neighbours may have more threads: a quota under the idle CPU makes them take turns.
// And one thread gets only the gaps of one core: at the lowest weight, services leave it its core. They then can't count on
// batch's cores, so the quota is less.
func (c *crowding) deliver(now mono.Time, limit grant.MilliCPU, need control.Need) (grant.MilliCPU, cgroup.Priority) {
	gaps := 1 - c.rest/c.capacity
	ration := min(limit.Cores(), rationShare*(c.capacity-c.rest))
	weighted := min(ration, limit.Cores()*(1-headroom.Yielded(1-gaps)))
	if need.Behind && ration >= leastSpeed*need.Wanted {
		c.behindAt = now
	}
	if c.behindAt == now && need.Thinnest*gaps < amplyFast && weighted >= leastSpeed*need.Wanted {
		c.thinAt = now
	}
	const coarse = grant.Core / 20 // Each write refills the quota.
	switch {
	case now.Sub(c.thinAt) < lately/2 && now.Sub(c.strainedAt) >= lately:
		return grant.MilliCPU(weighted*float64(grant.Core)) / coarse * coarse, cgroup.Lowest
	case now.Sub(c.behindAt) < lately:
		return grant.MilliCPU(ration*float64(grant.Core)) / coarse * coarse, cgroup.Idle
	}
	return limit, cgroup.Idle
}

// crowding is how full the node has lately been.
type crowding struct {
	before                totals
	capacity, rest, batch float64 // In cores, over about the last half second.
	limit                 grant.MilliCPU
	// When each was last so.
	movedAt, scarceAt, boundAt, behindAt, thinAt, strainedAt mono.Time
}

func (c *crowding) watch(t *totals, capacity float64, limit grant.MilliCPU, strained bool) {
	const half, most = 0.5, 0.7
	span, batch := t.at.Sub(c.before.at), t.batchCPU-c.before.batchCPU
	rest := t.nodeCPU - c.before.nodeCPU - batch
	if known := c.before.at != 0 && batch >= 0 && rest > -mostOwed; known { // Counters may have begun again.
		ease(&c.rest, rest, span, time.Second/2)
		ease(&c.batch, batch, span, time.Second/2)
	}
	c.before, c.capacity, c.rest = *t, capacity, min(max(c.rest, 0), capacity)
	if c.batch >= most*limit.Cores() {
		c.boundAt = t.at
	}
	if c.boundAt == t.at || c.rest >= half*capacity || c.rest+c.batch >= most*capacity {
		c.scarceAt = t.at
	}
	if strained {
		c.strainedAt = t.at
	}
}

func (c *crowding) supply(now mono.Time, limit grant.MilliCPU, priority cgroup.Priority) control.Supply {
	s := control.Supply{Cores: c.capacity, Busy: c.rest / c.capacity, Scarce: now.Sub(c.scarceAt) < lately, Weighted: priority == cgroup.Lowest}
	if now.Sub(c.boundAt) < lately {
		s.Quota = limit
	}
	return s
}

// ease moves a rate toward so much time in a span, and forgets over about the given time.
func ease(rate *float64, used, span, over time.Duration) {
	*rate += (float64(used) - *rate*float64(span)) / float64(max(span, over))
}

func (set *serviceSet) strained() bool {
	return slices.ContainsFunc(set.list, func(s *service) bool {
		return s.meter != nil && s.pressure.share > bearablePressure || float64(s.reading.P99) > bearableLatency*float64(s.reading.P99Target)
	})
}
