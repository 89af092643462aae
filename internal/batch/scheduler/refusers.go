package scheduler

import (
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/placement"
	"sublet.example/sublet/mono"
)

const (
	// maxDisallowed is how often nodes refuse a task's image or user before it can fail for that.
	maxDisallowed = 5
	// otherNodesPatience is how long a task waits for a node that has not refused it, while none of those lends enough.
	otherNodesPatience = placement.Recall
)

// refusers is the nodes that don't allow an image or a user. Each node decides for itself, so a task fails only once
// no other is left to ask. The tasks of a listed job share one.
type refusers struct {
	links map[int]grant.Epoch // By node. One that has linked again may have other settings.
}

func (r *refusers) has(n *session.Node) bool {
	epoch, refused := r.links[n.Index]
	return refused && epoch == n.Grant.Version.Epoch
}

// refusersOf returns where a task's are kept.
func refusersOf(t *task) **refusers {
	if t.job.Listed {
		return &t.job.refusers
	}
	return &t.refusers
}

// disallow takes a node's refusal of a task's image or user, and reports whether the task should fail.
func (c *Core) disallow(now mono.Time, t *task, by *session.Node) bool {
	if *refusersOf(t) == nil {
		*refusersOf(t) = &refusers{links: map[int]grant.Epoch{}}
	}
	if t.disallowed == 0 {
		t.hopefulAt = now
	}
	// If it or its job has run, some node allows it. That one may have been away since before this session.
	r, others := *refusersOf(t), t.started || t.job.row.GetJob().GetStartedAt() != nil
	r.links[by.Index], t.disallowed = by.Grant.Version.Epoch, min(t.disallowed+1, maxDisallowed)
	for _, n := range c.link.Nodes() {
		if r.has(n) {
			continue
		}
		others = true
		if t.hopefulAt = max(t.hopefulAt, c.placer.LastLent(now, n.Index, t.shape.Request)); t.hopefulAt == now {
			break
		}
	}
	return t.disallowed == maxDisallowed && (!others || now.Sub(t.hopefulAt) >= otherNodesPatience)
}

// stepAside takes a task that keeps being refused out of the line for a while. At its front, it would take all the room of
// the nodes that refuse it.
func (c *Core) stepAside(now mono.Time, t *task) {
	if t.disallowed == maxDisallowed {
		t.nextBackoff = min(max(firstBackoff, backoffFactor*t.nextBackoff), otherNodesPatience)
		c.backOff(t, min(now.Add(t.nextBackoff), t.hopefulAt.Add(otherNodesPatience)))
	}
}

// avoidRefusers returns another node with room, in place of one that has refused a task. That one stays the roomiest,
// so placement would choose it for ever.
func (c *Core) avoidRefusers(now mono.Time, t *task, chosen *session.Node) *session.Node {
	if r := *refusersOf(t); r != nil && r.has(chosen) {
		for _, n := range c.link.Nodes() {
			if t.shape.Request.Fits(c.room(n)) && !r.has(n) && !c.tooOldFor(t, n) {
				c.Changed(now, chosen)
				return n
			}
		}
	}
	return chosen
}
