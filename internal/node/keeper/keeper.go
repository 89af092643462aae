// Package keeper is the node's dead-man switch. While the agent is dead or frozen, it holds batch to the least CPU,
// and kills batch when the reserve of memory, disk or PIDs is breached or the grant's hold ends.
package keeper

import (
	"fmt"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/planner"
	"sublet.example/sublet/mono"
)

const (
	// Patience is how long the agent may be silent before the keeper acts: two missed steps and most of a third.
	Patience = 250 * time.Millisecond
	// lateAfter is the silence from which the keeper watches the services' memory. That leaves it at least one look
	// before Patience ends, so it knows their growth when it takes over, and has no step to lose in learning it.
	lateAfter = Patience - host.Step - host.Step/5
	// blindFor is how long batch may stay on a machine that the keeper can't read or limit.
	blindFor = 500 * time.Millisecond
)

// Core is the keeper's decisions.
type Core struct {
	host     host.Enforcer
	sample   host.Sample
	memory   planner.Standby
	decision planner.Decision
	workedAt mono.Time // When the agent, or the keeper in its place, last had the machine in hand.
}

// New returns a keeper of the given machine.
func New(e host.Enforcer) *Core { return &Core{host: e} }

// Step acts if the agent's last Watch is old. Call it every host.Step, and whenever the host asks for a wake-up.
// It reports whether the keeper is in charge.
func (c *Core) Step(now mono.Time, w host.Watch) bool {
	if silence := now.Sub(w.Beat); silence <= Patience {
		if c.workedAt = now; silence <= lateAfter {
			c.memory = planner.Standby{}
		} else if c.host.Sample(&c.sample) == nil {
			c.memory.Observe(&c.sample)
		}
		return false
	}
	if c.workedAt == 0 {
		c.workedAt = now
	}
	containers := c.host.Containers()
	if err := c.guard(w, containers); err == nil {
		c.workedAt = now
	} else if now.Sub(c.workedAt) >= blindFor || c.decision.Pressing {
		c.killAll(containers, container.End{
			Reason: container.ReclaimedMemory,
			Detail: container.Clip("the agent was silent, and the keeper can't read or limit the machine: " + err.Error()),
		})
	}
	if c.sample.Closed != "" {
		c.killAll(containers, container.End{Reason: container.NodeFault, Detail: container.Clip("the agent was silent; " + c.sample.Closed)})
	}
	// The fade begins when the hold ends, so batch must be gone by then.
	if now.Sub(w.LeaseStart)+planner.ClearTime(containers, 0, 0, w.Lease.Hold/4) > w.Lease.Hold {
		c.killAll(containers, container.End{
			Reason: container.LeaseExpired,
			Detail: fmt.Sprintf("the agent had been silent for %.0f s, and the grant's hold was about to end", now.Sub(w.Beat).Seconds()),
		})
	}
	return true
}

// guard throttles batch, and kills what the services' memory leaves no room for.
func (c *Core) guard(w host.Watch, containers []host.Container) error {
	var held grant.Bytes
	for i := range containers {
		if containers[i].Phase != host.Gone {
			held += containers[i].Request.Memory
		}
	}
	d := &c.decision
	d.Evict, d.Limits = d.Evict[:0], host.Limits{Resources: grant.Resources{Memory: held}}
	unread := c.host.Sample(&c.sample)
	if unread == nil {
		c.memory.Guard(&c.sample, containers, w.Reserve, d)
		d.Limits.Memory = min(d.Limits.Memory, held)
	}
	for _, e := range d.Evict {
		e.Why.Detail = container.Clip("the agent was silent; " + e.Why.Detail)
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
