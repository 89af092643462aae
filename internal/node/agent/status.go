package agent

import (
	"cmp"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

// Status is the agent's account of its node, for people and metrics.
type Status struct {
	Node      string
	Capacity  grant.Resources
	Usage     link.Usage
	Offer     grant.Resources
	Outlook   grant.Outlook
	Linked    bool
	Version   grant.Version
	Target    grant.Resources // What admission goes by now.
	Amount    grant.Resources // After the fade.
	Allocated grant.Resources
	HoldLeft  time.Duration // Zero once the grant takes no new work.
	Trouble   string        // Why the machine can't be read or limited, if so.
	ClosedBy  string        `json:",omitempty"` // Why a service closes the node, if one does.
	SlowAlone string        `json:",omitempty"` // A service that is as slow without batch, and so does not hold it back.
}

// Status returns the state as of the last step.
func (c *Core) Status(now mono.Time) Status {
	age := now.Sub(c.leaseStart)
	s := Status{
		Node: c.cfg.Node, Capacity: c.sample.Capacity, Usage: c.usage(), Offer: c.offer, Outlook: c.outlook(),
		Linked: c.peer.phase == working && !c.peer.silent, Version: c.terms.Version, Target: c.honoured(now),
		Amount: c.lease.Fade(c.amount, age), Allocated: c.allocated, HoldLeft: max(0, c.lease.Hold-age),
		Trouble: cmp.Or(c.sample.Closed, c.sample.CantStart), ClosedBy: c.services.closedBy, SlowAlone: c.decision.SlowAlone,
	}
	if err := cmp.Or(c.sampleErr, c.enforceErr); err != nil {
		s.Trouble = err.Error()
	}
	return s
}

func (c *Core) usage() link.Usage {
	u := c.decision.Usage
	u.Bound, _ = c.shut()
	u.Ushers = link.Ushering(c.sample.Ushers.Moves)
	noteProbes(&u, c.sample.Services)
	containers := c.host.Containers()
	for i := range containers {
		if containers[i].Waiting() {
			u.Waiting++
		}
	}
	return u
}

func (c *Core) outlook() grant.Outlook {
	o := c.decision.Outlook
	o.Minute, o.TenMinutes, o.Hour = o.Minute.Min(c.offer), o.TenMinutes.Min(c.offer), o.Hour.Min(c.offer)
	return o
}
