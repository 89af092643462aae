// Package keeper is the node's dead-man switch. While the agent is dead or frozen, it holds batch to the least CPU,
// and kills batch when the reserve of memory, disk or PIDs is breached or the grant's hold ends.
package keeper

import (
	"fmt"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// lateAfter is the silence from which the keeper watches the machine. That leaves it at least one look before it
// takes over, so it then knows how fast the services grow.
const lateAfter = envelope.Patience - host.Step - host.Step/5

// Core is the keeper's decisions.
type Core struct {
	host      host.Enforcer
	sample    host.Sample
	envelope  envelope.Envelope
	orders    envelope.Orders
	alertAt   mono.Time // When it began to watch the machine. Zero while the agent has beaten since.
	guardedAt mono.Time // When it last stood in for a silent agent.
	inCharge  bool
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
	c.orders.Sharing = w.Sharing
	if err := c.guard(containers, silent); err == nil {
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
	// The fade begins when the hold ends, so batch must be gone by then.
	left := w.HoldEnd().Sub(now) - min(c.orders.ClearTime+2*host.Step, w.Lease.Hold*2/3)
	switch {
	case left < envelope.RoundEvery:
		c.orders.Deadline = envelope.Expiring
	case left < 2*envelope.RoundEvery:
		c.orders.Deadline = envelope.Waning
	}
	if left < 0 {
		c.killAll(containers, container.End{
			Reason: container.LeaseExpired,
			Detail: fmt.Sprintf("the agent had been silent for %.0f s, and the grant's hold was about to end", now.Sub(w.Beat).Seconds()),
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
		c.alertAt, c.orders = now, envelope.Orders{Deadline: envelope.Doubtful}
		if now.Sub(c.guardedAt) > envelope.Restore/2 { // While the agent stutters, the keeper's clocks must run on.
			c.envelope = envelope.Envelope{}
		}
		c.envelope.Resume(w.Beat, w.Used)
	}
	unwatched := woken && len(c.host.Containers()) > 0
	if c.inCharge = c.inCharge || silence > envelope.Patience || unwatched; !c.inCharge && c.host.Sample(&c.sample) == nil {
		c.envelope.Look(&c.sample, c.host.Containers())
		c.inCharge = c.envelope.Urgent()
	}
	return c.inCharge
}

// guard throttles batch, and kills what the services' memory leaves no room for.
func (c *Core) guard(containers []host.Container, silent bool) error {
	d := &c.orders
	d.Evict, d.Limits = d.Evict[:0], host.Limits{Resources: grant.Resources{Memory: envelope.Allocated(containers).Memory}}
	unread := c.host.Sample(&c.sample)
	if unread == nil {
		c.envelope.Look(&c.sample, containers)
		c.envelope.Clamp(&c.sample, containers, d)
	} else {
		d.Limits.Hurry = true
	}
	if !silent && !c.envelope.Urgent() { // It only stands in until the agent answers a wake-up.
		d.Evict = d.Evict[:0]
	}
	for _, e := range d.Evict {
		if silent { // Otherwise the keeper was only first to see a race.
			e.Why.Detail = container.Clip("the agent was silent; " + e.Why.Detail)
		}
		c.host.Kill(e.ID, e.Why)
	}
	if err := c.host.Enforce(d.Limits); err != nil {
		return err
	}
	return unread
}

func (c *Core) killAll(containers []host.Container, why container.End) {
	for i := range containers {
		if containers[i].Phase < host.Dying {
			c.host.Kill(containers[i].ID, why)
		}
	}
}
