package keeper

import (
	"time"

	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/mono"
)

// hold is what the keeper knows of its own kills for held services. [host.Watch] tells of the agent's.
type hold struct {
	waitedAt   mono.Time // When a service was last held after such kills.
	caughtUpAt mono.Time // When the running services will have worked off what those queued.
}

// forHold returns the victims that a held service is to wait for, given those that it needs.
func (c *Core) forHold(victims []reclaim.Victim, containers []host.Container, w *host.Watch, silent bool) []reclaim.Victim {
	n, now, h := &c.node, c.sample.At, &c.hold
	if n.MayEmptyForHold() && c.mustEmpty(victims, containers, w, silent) {
		victims = reclaim.Choose(victims, containers, []reclaim.Demand{n.ForHeldStart()})
	}
	if len(victims) > 0 {
		h.caughtUpAt = max(h.caughtUpAt, now.Add(n.CatchUpInHold(going(victims, containers))))
	}
	if len(victims) > 0 || h.waitedAt >= n.HeldAt {
		h.waitedAt = now
	}
	return victims
}

// mustEmpty reports whether all of batch should go while a service is held. A long wait takes much of that service's Restore, and so
// does one that joins the last. Whoever kills next won't know of it. Nor could the kills at the end of the grant's hold be put off.
func (c *Core) mustEmpty(victims []reclaim.Victim, containers []host.Container, w *host.Watch, silent bool) bool {
	n, now := &c.node, c.sample.At
	heldAt, waitedAt := n.HeldAt, max(c.hold.waitedAt, w.WaitedAt)
	if heldAt.Sub(w.WaitedAt) < envelope.Patience+host.Step { // The keeper has only just looked, so it is the start that the agent held.
		heldAt = min(heldAt, w.WaitedAt)
	}
	long := now.Sub(heldAt)+n.Slowest(going(victims, containers)) > envelope.BriefHold
	if len(victims) == 0 {
		return long && silent && waitedAt >= heldAt
	}
	return long || now.Sub(waitedAt) < time.Second+host.Step || c.left(now, w) < envelope.EvictionInterval
}

// going sums up the victims, and the containers that are dying already.
func going(victims []reclaim.Victim, containers []host.Container) reclaim.Batch {
	all := reclaim.BatchOf(victims)
	for i := range containers {
		if k := &containers[i]; k.Phase == host.Dying {
			all = all.With(reclaim.PagesOf(k))
		}
	}
	return all
}
