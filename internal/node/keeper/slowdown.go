package keeper

import (
	"slices"
	"time"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/mono"
)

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
	m, t, now, s := &c.node.Memory, &c.node.Tolerance, c.sample.At, c.slowdown
	if victims.Count == 0 {
		return s
	}
	mayWaitForMemory := m.StartBlocked || m.Stalled() || m.RunsOutWithin(reclaim.KillLatency+t.TimeToFree(victims))
	agentMayHaveSlowedThem := now.Sub(w.Beat) < reclaim.Restore
	if mayWaitForMemory || agentMayHaveSlowedThem {
		return untimed(now)
	}
	if !s.joins(now) {
		s.began = now
	}
	harm := max(t.LongestOf(victims).On(1), t.CostOf(victims).On(t.LeastIdle))
	s.ends = min(max(s.ends, now.Add(reclaim.KillLatency+host.Step)).Add(harm), untimed(now).ends)
	return s
}

// noteDeaths adds to the slowdown the containers that have begun to die since the last look. Whatever they die for, a new service
// must wait for their backlog, since it would take the cores that work that off.
func (c *Core) noteDeaths(containers []host.Container, w *host.Watch) {
	var fresh reclaim.Batch
	seen := c.killedAt
	for i := range containers {
		if k := &containers[i]; k.Phase == host.Dying && k.Since > seen {
			fresh, c.killedAt = fresh.With(reclaim.PagesOf(k)), max(c.killedAt, k.Since)
		} else if k.Phase == host.Dying && c.node.Memory.Stalled() {
			c.slowdown = untimed(seen)
		}
	}
	c.slowdown = c.slowdownWith(fresh, w)
	if fresh.Count > 0 {
		catchUp := c.node.CatchUpWhileBlocked(dyingWith(nil, containers))
		c.blocked.caughtUpAt = max(c.blocked.caughtUpAt, c.sample.At.Add(catchUp))
	}
}

// living sums up the containers that could yet be killed.
func living(containers []host.Container) reclaim.Batch { return livingBut(nil, containers) }

// livingBut leaves some victims out of that sum.
func livingBut(victims []reclaim.Victim, containers []host.Container) (all reclaim.Batch) {
	for i := range containers {
		k := &containers[i]
		if k.Phase < host.Dying && !slices.ContainsFunc(victims, func(v reclaim.Victim) bool { return v.ID == k.ID }) {
			all = all.With(reclaim.PagesOf(k))
		}
	}
	return all
}
