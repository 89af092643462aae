package adapter

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/mono"
)

// hintAfter is how long pods wait before one of them is told that no other pod's end would help. The rest of its class or group
// are not, so that waiting still costs no writes.
const hintAfter = time.Minute

// hint is when a class or a group is next looked at. It is zero before the first look, and negative once it was told.
type hint mono.Time

func (h *hint) due(now mono.Time) bool {
	if *h < 0 || hint(now) < *h {
		return false
	}
	first := *h == 0
	*h = hint(now.Add(hintAfter))
	return !first
}

func (c *core) give(h *hint, p *pod, why string) {
	*h = -1
	c.tell(notice{namespace: p.lent.namespace, name: p.lent.name, uid: p.uid, waitsFor: why})
}

func (c *core) hintClass(now mono.Time, k *class) {
	p := k.newest
	if !k.hint.due(now) || p.stage != queued || p.lent.class != k {
		return
	}
	switch team := p.spec.Team; {
	case !c.teams.roster.Terms(team).Quota.Admits(p.spec.Request):
		c.give(&k.hint, p, fmt.Sprintf("it needs %v, which is more than the whole quota of team %s", p.spec.Request, team))
	case !slices.ContainsFunc(c.lines.nodes, func(n *session.Node) bool { return n != nil && p.spec.Request.Fits(n.Grant.Target) && k.suits(n) }):
		why := fmt.Sprintf("it needs %v, and no node that its selectors, tolerations and volumes allow lends that much now", p.spec.Request)
		if slices.ContainsFunc(slices.Collect(maps.Values(c.machines)), (*machine).hasCRIO) {
			why += ". Nodes with CRI-O take no lent pods, which need containerd"
		}
		if slices.ContainsFunc(c.lines.nodes, func(n *session.Node) bool { return n != nil && !n.Grant.TakesPods }) {
			why += ". Some nodes take no lent pods, which need an agent with --lent-pods and a kubelet with the systemd cgroup driver"
		}
		c.give(&k.hint, p, why)
	case p.aside && p.lacks > 0:
		c.give(&k.hint, p, lacksSmallPages(p.lacks))
	}
}

func (c *core) hintGroup(now mono.Time, g *group, eligible, quorum int) {
	if g.state != resting || eligible == 0 || !g.hint.due(now) {
		return
	}
	switch p := g.members[0]; {
	case eligible < quorum:
		c.give(&g.hint, p, fmt.Sprintf("its group has %d of its %d pods", eligible, quorum))
	case !c.couldFit(g, quorum):
		c.give(&g.hint, p, fmt.Sprintf("the %d pods of its group need more than the pool lends now, or than its team's quota", quorum))
	}
}
