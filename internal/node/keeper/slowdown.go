package keeper

import (
	"time"

	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/mono"
)

// rest is how long services are left alone between two batches of kills, once they have caught up.
const rest = envelope.EvictionInterval - envelope.Restore

// slowdown is the time for which kills may slow the services. The keeper does not measure their CPU, so it takes them to be at their
// highest load.
type slowdown struct {
	began mono.Time
	ends  mono.Time
}

// joins reports whether a kill at that time would be part of it.
func (s slowdown) joins(at mono.Time) bool { return at.Sub(s.ends) < time.Second }

// spare returns how much longer it could be borne.
func (s slowdown) spare() time.Duration { return reclaim.Recovery - s.ends.Sub(s.began) }

// untimed returns the slowdown of a kill whose harm can't be told from its cost.
func untimed(killedAt mono.Time) slowdown { return slowdown{killedAt, killedAt.Add(reclaim.Restore)} }

// slowdownWith returns the slowdown, were some victims killed now.
func (c *Core) slowdownWith(victims reclaim.Batch, w *host.Watch) slowdown {
	n, now, s := &c.node, c.sample.At, c.slowdown
	if victims.Count == 0 {
		return s
	}
	// The services may wait for memory, or be in a slowdown that only the agent knew of.
	if n.Holding || n.Stalled() || n.Grown(reclaim.KillLatency+n.Slowest(victims)) > n.Free || now.Sub(w.Beat) < reclaim.Restore {
		return untimed(now)
	}
	if !s.joins(now) {
		s.began = now
	}
	harm := time.Duration(max(n.LongestOf(victims), n.CostOf(victims)/n.LeastIdle) * float64(time.Second))
	s.ends = min(max(s.ends, now.Add(reclaim.KillLatency+host.Step)).Add(harm), untimed(now).ends)
	return s
}

// noteDeaths adds to the slowdown those that have begun to die since the last look.
func (c *Core) noteDeaths(containers []host.Container, w *host.Watch) {
	var fresh reclaim.Batch
	seen := c.killedAt
	for i := range containers {
		if k := &containers[i]; k.Phase == host.Dying && k.Since > seen {
			fresh, c.killedAt = fresh.With(reclaim.PagesOf(k)), max(c.killedAt, k.Since)
		} else if k.Phase == host.Dying && c.node.Stalled() {
			c.slowdown = untimed(seen)
		}
	}
	c.slowdown = c.slowdownWith(fresh, w)
}

// living sums up the containers that could yet be killed.
func living(containers []host.Container) (all reclaim.Batch) {
	for i := range containers {
		if k := &containers[i]; k.Phase < host.Dying {
			all = all.With(reclaim.PagesOf(k))
		}
	}
	return all
}
