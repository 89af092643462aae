package keeper

import (
	"time"

	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/mono"
)

// blocked is what the keeper knows of the kills that a service's blocked start waits for.
type blocked struct {
	waitedAt   mono.Time // A service last waited for the keeper's kills then. The heartbeat tells of the agent's.
	caughtUpAt mono.Time // The running services will have worked off the backlog of all victims by then.
}

// forBlockedStart returns the victims that a new service is to wait for, given those that it needs.
func (c *Core) forBlockedStart(victims []reclaim.Victim, containers []host.Container, w *host.Watch, silent bool) []reclaim.Victim {
	n, now, b := &c.node, c.sample.At, &c.blocked
	if n.MayEmptyWhileBlocked() && c.mustEmpty(victims, containers, w, silent) {
		victims = reclaim.Choose(victims, containers, []reclaim.Demand{n.ForBlockedStart()})
	}
	if len(victims) > 0 || b.waitedAt >= n.Memory.BlockedAt {
		b.waitedAt = now
	}
	return victims
}

// mustEmpty reports whether all of batch should go while a start is blocked. A long wait takes much of that service's Restore, and
// whoever kills next won't know of it.
func (c *Core) mustEmpty(victims []reclaim.Victim, containers []host.Container, w *host.Watch, silent bool) bool {
	n, now := &c.node, c.sample.At
	blockedAt, waitedAt := n.Memory.BlockedAt, max(c.blocked.waitedAt, w.WaitedAt)
	if blockedAt.Sub(w.WaitedAt) < envelope.AgentTimeout+host.Step { // The keeper has only just looked, so this is the start that the agent blocked.
		blockedAt = min(blockedAt, w.WaitedAt)
	}
	long := now.Sub(blockedAt)+n.Tolerance.TimeToFree(dyingWith(victims, containers)) > envelope.BriefBlock
	if len(victims) == 0 {
		return long && silent && waitedAt >= blockedAt
	}
	joinsTheLastWait := now.Sub(waitedAt) < time.Second+host.Step
	lastBatchIsNear := c.untilLastBatch(now, w) < reclaim.EvictionInterval // Those kills could not be put off.
	return long || joinsTheLastWait || lastBatchIsNear
}

// dyingWith sums up the victims, and the containers that are dying already.
func dyingWith(victims []reclaim.Victim, containers []host.Container) reclaim.Batch {
	all := reclaim.BatchOf(victims)
	for i := range containers {
		if k := &containers[i]; k.Phase == host.Dying {
			all = all.With(reclaim.PagesOf(k))
		}
	}
	return all
}
