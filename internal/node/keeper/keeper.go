// Package keeper is the node's dead-man switch. While the agent is dead or frozen, it holds batch to the least CPU,
// and kills batch when the reserve of memory, disk or PIDs is breached or the grant's hold ends.
package keeper

import (
	"fmt"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/mono"
)

// lateAfter is the silence from which the keeper watches the machine. That leaves it at least one look before it
// takes over, so it then knows how fast the services grow.
const lateAfter = envelope.Patience - host.Step - host.Step/5

// Core is the keeper's decisions.
type Core struct {
	host      host.Enforcer
	sample    host.Sample
	node      reclaim.Node
	killedAt  mono.Time // When the last container that it saw began to die.
	alertAt   mono.Time // When it began to watch the machine. Zero while the agent has beaten since.
	guardedAt mono.Time // When it last stood in for a silent agent.
	slowdown  slowdown
	hold      hold
	growing   bool      // It has killed for the services' growth, and not yet for more of it.
	forcedAt  mono.Time // When it last did.
	inCharge  bool
	crowding  bool      // The present victims are, or have been, so many that the services could need their cores.
	workedAt  mono.Time // When the agent, or the keeper in its place, last had the machine in hand.
}

// New returns a keeper of the given machine.
func New(e host.Enforcer) *Core { return &Core{host: e} }

// Step acts if the agent's last Watch is old. Call it every host.Step, and whenever the host asks for a wake-up, which
// woken says. It reports whether the keeper is in charge.
func (c *Core) Step(now mono.Time, w host.Watch, woken bool) bool {
	if !c.needed(now, w, woken) {
		c.workedAt = now
		return false
	}
	if c.workedAt == 0 {
		c.workedAt = now
	}
	silent := now.Sub(w.Beat) > envelope.Patience
	if silent {
		c.guardedAt = now
	}
	containers := c.host.Containers()
	if err := c.guard(containers, &w, silent); err == nil {
		c.workedAt = now
	} else if now.Sub(c.workedAt) >= envelope.BlindFor-envelope.Patience {
		c.killAll(containers, container.End{
			Reason: container.ReclaimedMemory,
			Detail: container.Clip("the agent was silent, and the keeper can't read or limit the machine: " + err.Error()),
		})
	}
	if c.sample.Closed != "" {
		c.killAll(containers, container.End{Reason: container.NodeFault, Detail: container.Clip("the agent was silent; " + c.sample.Closed)})
	}
	if c.left(now, &w) < 0 {
		c.killAll(containers, container.End{
			Reason: container.LeaseExpired,
			Detail: fmt.Sprintf("the agent had been silent for %.0f s, and the grant does not hold for longer without it", now.Sub(w.Beat).Seconds()),
		})
	}
	return true
}

// needed reports whether the agent has been silent for too long. A race for memory can't wait to find that out,
// and after a wake-up nobody watches memory until one of the two sets the next.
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
		if now.Sub(c.guardedAt) > envelope.Restore/2 { // While the agent stutters, the keeper's clocks must run on.
			c.node = reclaim.Node{}
		}
		c.node.Resume(w.Beat, w.Used)
	}
	unwatched := woken && len(c.host.Containers()) > 0
	if c.inCharge = c.inCharge || silence > envelope.Patience || unwatched; !c.inCharge && c.host.Sample(&c.sample) == nil {
		c.node.Read(&c.sample, c.host.Containers(), reclaim.AnySurge)
		c.inCharge = c.node.Urgent()
	}
	return c.inCharge
}

// guard throttles batch, and kills what the services' memory leaves no room for.
func (c *Core) guard(containers []host.Container, w *host.Watch, silent bool) error {
	limits := host.Limits{Resources: grant.Resources{Memory: reclaim.Allocated(containers).Memory}, Hurry: true}
	unread := c.host.Sample(&c.sample)
	if unread == nil {
		c.node.Read(&c.sample, containers, reclaim.AnySurge)
		c.kill(containers, w, silent)
		c.noteDeaths(c.host.Containers(), w)
		c.limit(c.host.Containers(), w, silent, &limits)
	}
	if err := c.host.Enforce(limits); err != nil {
		return err
	}
	return unread
}

// kill meets the demands that can't wait for the agent. It also makes the kills that would otherwise follow those too soon.
func (c *Core) kill(containers []host.Container, w *host.Watch, silent bool) {
	n := &c.node
	if !silent && !n.Urgent() { // It only stands in until the agent answers a wake-up.
		return
	}
	needs := n.Needs
	if !silent && !n.Holding { // Only the agent knows how long the requests have not fitted. To assume the worst would kill nearly all.
		needs = n.ForRace
	}
	demands := needs(nil)
	if silent && n.Growth > 0 { // As the planner would have.
		demands = append(demands, n.ForGrowth(3*host.Step))
	}
	if n.Holding {
		demands = n.Excesses(demands, n.Idle)
	}
	victims := reclaim.Choose(nil, containers, demands)
	if n.Holding && len(victims) > 0 {
		victims = reclaim.Choose(victims, containers, []reclaim.Demand{n.ForAnySurge()})
	} else if silent {
		victims = c.withGrowth(victims, containers, w)
	}
	if n.Holding {
		victims = c.forHold(victims, containers, w, silent)
	}
	if silent && (!n.Holding || len(victims) == 0) {
		victims = c.withEmptying(victims, containers, w)
	}
	for _, k := range victims {
		why := k.End()
		if silent { // Otherwise the keeper was only first to see a race.
			why.Detail = "the agent was silent; " + why.Detail
		}
		why.Detail = container.Clip(why.Detail)
		c.host.Kill(k.ID, why)
	}
}

// crowded reports whether the services could need the cores of so many victims.
func (c *Core) crowded(victims float64) bool {
	return c.node.LeastIdle < victims+max(1, c.node.Cores/8)
}

// limit lets no container grow, and holds a new service until it has its room and would start behind no queue.
func (c *Core) limit(containers []host.Container, w *host.Watch, silent bool, l *host.Limits) {
	n, now := &c.node, c.sample.At
	var dying reclaim.Batch
	overdue := false
	for i := range containers {
		switch k := &containers[i]; {
		case k.Phase == host.Dying:
			dying, overdue = dying.With(reclaim.PagesOf(k)), overdue || now.Sub(k.Since) > reclaim.Restore
		case k.Phase < host.Dying:
			l.Containers = append(l.Containers, host.ContainerLimits{ID: k.ID, High: max(envelope.LeastHigh, k.Memory)})
		}
	}
	// An agent that is alive ends the hold itself. It may know of a queue that victims have left.
	l.High, l.Clearing = envelope.LeastHigh, n.Holding && (!n.Fitted() || dying.Count > 0 || now < c.hold.caughtUpAt || !silent)
	// The last few victims of a large batch would keep the services from working off its queue for longer at idle priority.
	c.crowding = dying.Count > 0 && (c.crowding || c.crowded(dying.Count))
	l.Hurry = dying.Count > 0 && (n.Holding || n.Pressed(dying) || c.crowding || overdue || c.left(now, w) < envelope.EvictionInterval)
	n.Limit(&c.sample, l)
}

// left returns the time until all of batch must be killed. The fade begins when the hold ends, so batch must be gone by then.
func (c *Core) left(now mono.Time, w *host.Watch) time.Duration {
	return w.HoldEnd().Sub(now) - min(c.node.Slowest(c.node.All)+reclaim.KillLatency+4*host.Step, w.Unattended()*2/3)
}

func (c *Core) killAll(containers []host.Container, why container.End) {
	for i := range containers {
		if containers[i].Phase < host.Dying {
			c.host.Kill(containers[i].ID, why)
		}
	}
}
