// Package keeper is the node's watchdog. While the agent is dead or frozen, it holds batch to the least CPU,
// and kills batch when the reserve of memory, disk or PIDs is breached or the lease's hold ends.
package keeper

import (
	"fmt"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/internal/node/unit"
	"sublet.example/sublet/mono"
)

// lateAfter is the silence from which the keeper watches the machine. That leaves it at least one reading before it
// takes over, so it then knows how fast the services grow.
const lateAfter = envelope.AgentTimeout - host.Step - host.Step/5

// Core is the keeper's decisions.
type Core struct {
	host   host.Enforcer
	sample host.Sample
	node   reclaim.Node

	inCharge  bool
	alertAt   mono.Time // It began to watch the machine then. It is zero if the agent has sent a heartbeat since.
	guardedAt mono.Time // It last stood in for a silent agent then.
	workedAt  mono.Time // The agent, or the keeper in its place, last had the machine in hand then.

	slowdown slowdown
	blocked  blocked
	killedAt mono.Time // The last container that it saw die began to do so then.
	growing  bool      // It has killed for the services' growth, and not yet for more of it.
	forcedAt mono.Time // It last did so then.
	crowding bool      // The present victims are, or have been, so many that the services could need their cores.
}

// New returns a keeper of the given machine.
func New(e host.Enforcer) *Core { return &Core{host: e} }

// Batch is held back within AgentTimeout of the ushers' end, even if the agent's last reading had yet to show it.
const _ = uint(envelope.AgentTimeout - (host.UsherSilence + lateAfter + host.Step/2))

// NextStep returns when the keeper's next step is due. While batch relies on the ushers, that is as soon as the agent would be late.
func NextStep(now mono.Time, w *host.Watch) mono.Time {
	if late := w.Beat.Add(lateAfter + time.Millisecond); w.Ushered && late > now {
		return min(late, now.Add(host.Step))
	}
	return now.Add(host.Step)
}

// Step acts if the agent's last heartbeat is old. Call it at each [NextStep], and whenever the host asks for a wake-up, which
// woken says. It reports whether the keeper is in charge.
func (c *Core) Step(now mono.Time, w host.Watch, woken bool) bool {
	if !c.needed(now, w, woken) {
		c.workedAt = now
		return false
	}
	if c.workedAt == 0 {
		c.workedAt = now
	}
	silent := now.Sub(w.Beat) > envelope.AgentTimeout
	if silent {
		c.guardedAt = now
	}
	containers := c.host.Containers()
	if err := c.guard(containers, &w, silent); err == nil {
		c.workedAt = now
	} else if now.Sub(c.workedAt) >= envelope.BlindFor-envelope.AgentTimeout {
		c.killAll(containers, container.End{
			Reason: container.ReclaimedMemory,
			Detail: container.Clip("the agent was silent, and the keeper can't read or limit the machine: " + err.Error()),
		})
	}
	if c.sample.Closed != "" {
		c.killAll(containers, container.End{Reason: container.NodeFault, Detail: container.Clip("the agent was silent; " + c.sample.Closed)})
	}
	if c.untilLastBatch(now, &w) < 0 {
		c.killAll(containers, container.End{
			Reason: container.LeaseExpired,
			Detail: fmt.Sprintf("the agent had been silent for %.0f s, and the grant does not hold for longer without it", now.Sub(w.Beat).Seconds()),
		})
	}
	return true
}

// needed reports whether the agent has been silent for too long. A shortage of memory can't wait to find that out, nor can the
// ushers' end. And after a wake-up nobody watches memory until the agent or the keeper sets the next.
func (c *Core) needed(now mono.Time, w host.Watch, woken bool) bool {
	if w.Beat >= c.alertAt {
		c.alertAt, c.inCharge = 0, false
	}
	silence := now.Sub(w.Beat)
	if c.alertAt == 0 {
		if !woken && silence <= lateAfter {
			return false
		}
		c.alertAt = now
		stuttering := now.Sub(c.guardedAt) <= reclaim.Restore/2 // The keeper's clocks must then run on.
		if !stuttering {
			c.node = reclaim.Node{}
		}
		c.node.Memory.Resume(w.Beat, w.Used)
	}
	unwatched := woken && len(c.host.Containers()) > 0
	c.inCharge = c.inCharge || silence > envelope.AgentTimeout || unwatched
	if !c.inCharge && c.host.Sample(&c.sample) == nil {
		c.node.Read(&c.sample, c.host.Containers(), reclaim.AnySurge)
		c.inCharge = c.node.Urgent() || w.Ushered && c.sample.Ushers.Moves != host.MovesAll
	}
	return c.inCharge
}

// guard throttles batch, and kills what the services' memory leaves no room for.
func (c *Core) guard(containers []host.Container, w *host.Watch, silent bool) error {
	limits := host.Limits{Resources: grant.Resources{Memory: reclaim.Allocated(containers).Memory}, Hurry: true}
	sampleErr := c.host.Sample(&c.sample)
	if sampleErr == nil {
		c.node.Read(&c.sample, containers, reclaim.AnySurge)
		c.kill(containers, w, silent)
		c.noteDeaths(c.host.Containers(), w)
		c.limit(c.host.Containers(), w, silent, &limits)
	}
	if err := c.host.Enforce(limits); err != nil {
		return err
	}
	return sampleErr
}

// kill meets the demands that can't wait for the agent. It also makes the kills that would otherwise follow those too soon.
func (c *Core) kill(containers []host.Container, w *host.Watch, silent bool) {
	n, blocked := &c.node, c.node.Memory.StartBlocked
	if !silent && !n.Urgent() { // It only stands in until the agent answers a wake-up.
		return
	}
	victims := reclaim.Choose(nil, containers, c.demands(silent))
	if blocked && len(victims) > 0 {
		victims = reclaim.Choose(victims, containers, []reclaim.Demand{n.ForAnySurge()})
	} else if silent {
		victims = c.withGrowth(victims, containers, w)
	}
	if blocked {
		victims = c.forBlockedStart(victims, containers, w, silent)
	}
	if silent && (!blocked || len(victims) == 0) {
		victims = c.withEmptying(victims, containers, w)
	}
	for _, k := range victims {
		why := k.End()
		if silent { // Otherwise the keeper was only the first to see a shortage.
			why.Detail = "the agent was silent; " + why.Detail
		}
		why.Detail = container.Clip(why.Detail)
		c.host.Kill(k.ID, why)
	}
}

// demands returns what the services' memory needs back from batch.
func (c *Core) demands(silent bool) []reclaim.Demand {
	n, blocked := &c.node, c.node.Memory.StartBlocked
	if !silent && !blocked { // Only the agent knows how long the requests have not fitted. To assume the worst would kill nearly all.
		return n.ForShortage(nil)
	}
	demands := n.Needs(nil)
	if silent && n.Memory.Growth > 0 { // The planner would have killed this far ahead.
		demands = append(demands, n.ForGrowth(3*host.Step))
	}
	if blocked {
		demands = n.Excesses(demands)
	}
	return demands
}

// crowded reports whether the services could need the cores of so many victims.
func (c *Core) crowded(victims int) bool {
	t := &c.node.Tolerance
	return t.LeastIdle < unit.Cores(victims)+max(1, t.Cores/8)
}

// limit lets no container grow, and blocks a new service until it has its room and would start behind no backlog.
func (c *Core) limit(containers []host.Container, w *host.Watch, silent bool, l *host.Limits) {
	n, now, blocked := &c.node, c.sample.At, c.node.Memory.StartBlocked
	var dying reclaim.Batch
	lingers := false
	for i := range containers {
		switch k := &containers[i]; {
		case k.Phase == host.Dying:
			dying, lingers = dying.With(reclaim.PagesOf(k)), lingers || now.Sub(k.Since) > reclaim.Restore
		case k.Phase < host.Dying:
			l.Containers = append(l.Containers, host.ContainerLimits{ID: k.ID, High: max(envelope.LeastHigh, k.Memory)})
		}
	}
	hasItsRoom := n.Fitted() && dying.Count == 0 && now >= c.blocked.caughtUpAt
	// An agent that is alive lets the service go itself. It may know of a backlog that victims have left.
	l.High, l.Clearing = envelope.LeastHigh, blocked && (!hasItsRoom || !silent)
	// At idle priority, the last few victims of a large batch would keep the services from working off its backlog for longer.
	c.crowding = dying.Count > 0 && (c.crowding || c.crowded(dying.Count))
	deadlineIsNear := c.untilLastBatch(now, w) < reclaim.EvictionInterval
	l.Hurry = dying.Count > 0 && (blocked || n.LateUnlessBoosted(dying) || c.crowding || lingers || deadlineIsNear)
	n.Limit(&c.sample, l)
}

// untilLastBatch returns the time until all of batch must be killed. The fade begins when the hold ends, so batch must be gone by then.
func (c *Core) untilLastBatch(now mono.Time, w *host.Watch) time.Duration {
	return w.HoldEnd().Sub(now) - min(c.node.LastBatchLead(), w.Unattended()*2/3)
}

func (c *Core) killAll(containers []host.Container, why container.End) {
	for i := range containers {
		if containers[i].Phase < host.Dying {
			c.host.Kill(containers[i].ID, why)
		}
	}
}
