package replay

import (
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

// With [Mischief.TwoPools], every node has halfLabel, by which a policy can give otherPool half of the fleet.
const (
	otherPool = "other"
	halfLabel = "half"
)

var halves = [2]string{"even", "odd"}

func (n *node) labels() map[string]string {
	if !n.world.Mischief.TwoPools {
		return nil
	}
	return map[string]string{halfLabel: halves[n.index%2]}
}

// addSecondPool starts otherPool's scheduler, which is given the same tasks as the first.
func (c *control) addSecondPool() {
	c.schedulers = append(c.schedulers, c.newScheduler(otherPool, "r"))
	shared := views{}
	for _, p := range c.schedulers {
		p.tap.views = shared
	}
}

// views says which scheduler has seen each node, or nil once both have. A history has room for one view of a node,
// so a node that has changed pools is judged by everything but that.
type views map[string]*observer

// Held records a scheduler's view of a node, as long as it is the only one.
func (o *observer) Held(now mono.Time, g *grant.Grant) {
	switch viewer, seen := o.views[g.Node]; {
	case o.views == nil || viewer == o:
		o.Observer.Held(now, g)
	case !seen:
		o.views[g.Node] = o
		o.Observer.Held(now, g)
	case viewer != nil:
		o.views[g.Node] = nil
		o.Tap.Forgot(o.At(now))
	}
}
