package adapter

import (
	"slices"
	"time"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

const (
	// maxDisallowed is how many nodes may refuse a pod's image or user before the pod is rejected. Where fewer can be asked, it is how often they must.
	maxDisallowed = 5
	// otherNodesPatience is how long a pod waits for a node that has not refused it, while none of those lends enough.
	otherNodesPatience = 10 * time.Minute
)

// refusers is the nodes that do not allow a pod's image, user or network.
type refusers struct {
	what      string // For people.
	times     int
	links     map[int]grant.Epoch // By node. One that has linked again may have other settings.
	hopefulAt mono.Time           // When another node last lent enough.
}

func (r *refusers) has(n *session.Node) bool {
	epoch, refused := r.links[n.Index]
	return refused && epoch == n.Grant.Version.Epoch
}

// disallow takes the refusal of a pod by the node that it was last sent to.
func (c *core) disallow(now mono.Time, p *pod) {
	r := &p.refusers
	if r.links == nil {
		*r = refusers{what: "this pod's image or user", links: map[int]grant.Epoch{}, hopefulAt: now}
		if p.spec.Labels[container.NetworkLabel] == container.NetworkHost {
			r.what += ", or spec.hostNetwork (it needs an agent with network: host)"
		}
	}
	r.links[p.nodeIndex], r.times = p.epoch, r.times+1
	c.touch(p.uid)
}

// rejectIfHopeless ends a pod that has no node left to ask.
func (c *core) rejectIfHopeless(now mono.Time, p *pod) bool {
	r, others := &p.refusers, now < c.unseenUntil
	if r.times == 0 {
		return false
	}
	if len(r.links) < maxDisallowed {
		if slices.ContainsFunc(c.lines.nodes, func(n *session.Node) bool {
			other := n == nil || !r.has(n) && p.runsOn(n.Grant.Arch)
			others = others || other
			return other && n != nil && p.spec.Request.Fits(n.Grant.Target)
		}) {
			r.hopefulAt = now
		}
		if r.times < maxDisallowed || others && now.Sub(r.hopefulAt) < otherNodesPatience {
			return false
		}
	}
	c.finish(p, fate{stage: rejected, end: container.End{Detail: "the pool's nodes do not allow " + r.what}})
	return true
}

// nodeFor returns the chosen node unless that would only kill or refuse the pod, and then another with room. With none, it
// returns nil, and the pod waits outside the line until its reminder, or is rejected.
func (c *core) nodeFor(now mono.Time, l ledger, p *pod, chosen *session.Node) *session.Node {
	needs := session.Needs{SmallPages: c.needs.of(p.work), Arch: p.only}
	if c.needs[p.work].unproven && needs.SmallPages > c.finder.MostSmallPages(now, l.Nodes(), session.Needs{Arch: p.only}) {
		needs.SmallPages = 0
	}
	worthAsking := func(n *session.Node) bool { return p.refusers.times < maxDisallowed || !p.refusers.has(n) }
	if chosen.Meets(needs) && worthAsking(chosen) {
		return chosen
	}
	c.changed(now, chosen)
	other := c.finder.Find(now, l.Nodes(), needs, func(n *session.Node) bool { return worthAsking(n) && p.spec.Request.Fits(c.lines.free(n)) })
	if other == nil && !c.rejectIfHopeless(now, p) {
		p.aside, p.lacks = true, needs.SmallPages
		c.remind(now, p)
	}
	return other
}

// rejoin puts a pod that waits outside the line back at its head.
func (c *core) rejoin(p *pod) {
	if p.aside && p.stage == queued && c.pods[p.uid] == p {
		c.lines.putBack(p)
	}
	p.aside = false
}
