package broker

import (
	"time"

	"sublet.example/sublet/mono"
)

// Behind says how long the oldest report has waited for the driver to read it. A link is not silent while its report may
// be among those. A broker that is busy also tells its agents so, and warns no other's: it could not take them.
func (c *Core) Behind(by time.Duration, busy bool) { c.behind, c.busy = by, busy }

func (c *Core) overloadedBy() time.Duration {
	if c.busy {
		return c.behind
	}
	return 0
}

// batchGap lets a busy broker's batches grow. It would otherwise spend on syncs what it saves by shedding.
func (c *Core) batchGap() time.Duration {
	if c.busy {
		return min(max(TickEvery/2, c.behind/4), 2*TickEvery)
	}
	return c.cfg.Pace.Gap
}

// TickTime returns how long the newest tick took that was answered.
func (c *Core) TickTime() time.Duration { return c.ticks.took }

// Returned counts the links that came with containers.
func (c *Core) Returned() uint64 { return c.returned }

// Full reports whether the broker has no room for another link.
func (c *Core) Full() bool {
	return c.cfg.MaxLinks > 0 && len(c.links) >= c.cfg.MaxLinks || len(c.log.queue.attaches) >= maxQueued
}

// SharesOutage reports whether every other broker has lately been known to lack the ledger.
func (c *Core) SharesOutage(now mono.Time) bool {
	return c.ticks.sharedAt != 0 && now.Sub(c.ticks.sharedAt) < turnAwayAfter
}
