//go:build linux

package linux

import (
	"slices"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/runner"
	"sublet.example/sublet/mono"
)

const (
	// harmless is a limit that protects the services alone, whatever batch's weight.
	harmless = grant.Core / 10
	// rationShare is the part of the idle CPU that is shared out while a container is behind. The rest is the services' slack.
	rationShare = 0.8
	// A limit of at least looseShare of the idle CPU is kept loosely, while the services use under looseBelow of the node.
	looseShare, looseBelow = 0.85, 0.7
	// leastSpeed is a third, and the margin by which the envelope evicts early.
	leastSpeed = 0.36
	// lately is how long a step's finding stands.
	lately = 2 * time.Second
	// A service that waits this much of the time, or whose probe is this near its target, can't bear batch with any weight.
	bearablePressure, bearableLatency = 0.5, 0.8
)

// holdCPU holds batch to its limit. lifted counts the hurried victims that are dying inside batch; all else there is frozen.
//
// Batch has idle priority. That can leave a container short of a third of its request while there is enough for all: its
// neighbours may have more threads, and one thread gets only the gaps of one core. So while one is behind, batch gets a
// quota a little under the idle CPU, which the containers share by turns. If that one has few threads, batch also gets the
// lowest weight, at which services leave those threads their cores.
func (e *enforcer) holdCPU(now mono.Time, limit grant.MilliCPU, lifted int, occupied bool) error {
	c, capacity := &e.crowding, e.gauge.capacity.CPU
	c.watch(&e.gauge.last, capacity.Cores(), e.throttle.limit, e.gauge.services.strained())
	need := e.table.TakeTurns(now, c.supply(now, capacity.Cores(), e.throttle.limit))
	ration := rationShare * (capacity.Cores() - c.rest)
	if need.Behind && min(ration, limit.Cores()) >= leastSpeed*need.Wanted {
		if c.behindAt = now; need.Thin {
			c.thinAt = now
		}
	}
	if limit = min(limit, capacity); now.Sub(c.behindAt) < lately {
		const coarse = grant.Core / 20 // Each write refills the quota.
		limit = min(limit, grant.MilliCPU(ration*float64(grant.Core))/coarse*coarse)
	}
	priority := cgroup.Idle
	switch {
	case lifted > 0:
		limit, priority = min(capacity, grant.MilliCPU(lifted)*grant.Core), cgroup.Highest
	// A batch process may hold a lock of the kernel's that starts, moves and removals of cgroups wait for, anywhere on the
	// machine. On a full one, at idle priority, it keeps it for seconds.
	case occupied && limit < harmless:
		priority = cgroup.Usual
	case now.Sub(c.thinAt) < lately && now.Sub(c.strainedAt) >= lately:
		priority = cgroup.Lowest
	}
	// A limit that leaves the services no spare cores is only the grant. Each throttle would cost work, and the thread that
	// comes back from one takes a tick from a service.
	if priority == cgroup.Idle && limit.Cores() >= looseShare*(capacity.Cores()-c.rest) && c.rest < looseBelow*capacity.Cores() {
		return e.throttle.hold(cgroup.LooseQuotaFor(limit), priority)
	}
	return e.throttle.hold(cgroup.QuotaFor(limit), priority)
}

// crowding is how full the node has lately been.
type crowding struct {
	before      totals
	rest, batch float64 // In cores, over about the last half second.
	// When each was last so.
	scarceAt, boundAt, behindAt, thinAt, strainedAt mono.Time
}

func (c *crowding) watch(t *totals, capacity float64, limit grant.MilliCPU, strained bool) {
	const half, most = 0.5, 0.7
	span, batch := t.at.Sub(c.before.at), t.batchCPU-c.before.batchCPU
	rest := t.nodeCPU - c.before.nodeCPU - batch
	if known := c.before.at != 0 && batch >= 0 && rest > -mostOwed; known { // Counters may have begun again.
		ease(&c.rest, rest, span, time.Second/2)
		ease(&c.batch, batch, span, time.Second/2)
	}
	c.before, c.rest = *t, min(max(c.rest, 0), capacity)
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

func (c *crowding) supply(now mono.Time, capacity float64, limit grant.MilliCPU) runner.Supply {
	s := runner.Supply{Scarce: now.Sub(c.scarceAt) < lately, Thread: 1 - c.rest/capacity}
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
