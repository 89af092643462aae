package scheduler

import (
	"cmp"
	"fmt"
	"time"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

// lookAgain is how often a task that no node can hold is looked at.
const lookAgain = 5 * time.Second

func (c *Core) mostSmallPages(now mono.Time) grant.Bytes {
	return c.finder.MostSmallPages(now, c.session.Nodes(), session.Needs{})
}

// learnNeed takes in the last end, and reports whether that showed the task to need more small pages than was known.
func (t *task) learnNeed() bool {
	known := t.smallPages
	t.smallPages = max(known, t.End.SmallPages)
	return t.smallPages > known
}

// need returns the small pages that a node must be able to hold, for the task to be sent there. After lastBackoff it is tried
// anywhere, since a program's memory may turn huge on one day and not on another.
func (c *Core) need(now mono.Time, t *task) grant.Bytes {
	if t.tries == nil || t.unheldAt != 0 && now.Sub(t.unheldAt) >= lastBackoff {
		return 0
	}
	need, cause := max(t.smallPages, t.End.SmallPages), t.End.Cause // Only the end outlasts a takeover.
	if t.Kills < container.SmallPagesTrustedAfter && cause != container.CauseStaysSmall ||
		cause == container.CauseMightFitAlone && c.session != nil && need > c.mostSmallPages(now) {
		return 0
	}
	return need
}

// fitsNowhere reports whether any node would only kill the task.
func (c *Core) fitsNowhere(now mono.Time, t *task) bool {
	need := c.need(now, t)
	return need > 0 && c.session != nil && need > c.mostSmallPages(now)
}

// nodeFor returns the chosen node if that meets the task's needs, or else another with room. With none, it returns nil, and the
// task waits outside the line.
func (c *Core) nodeFor(now mono.Time, t *task, spec *container.Spec, chosen *session.Node) *session.Node {
	node, needs := chosen, session.Needs{SmallPages: c.need(now, t), Level: spec.Level()}
	if !chosen.Meets(needs) {
		c.Changed(now, chosen)
		node = c.finder.Find(now, c.session.Nodes(), needs, func(n *session.Node) bool {
			return t.shape.Request.Fits(c.room(n)) && !t.refusedBy().refused(n)
		})
	}
	if node != nil {
		t.unheldAt = 0
		return node
	}
	if needs.SmallPages > 0 {
		t.unheldAt = cmp.Or(t.unheldAt, now)
	}
	c.dropSpec(t)
	c.charge(t, false)
	c.backOff(t, now.Add(lookAgain))
	return nil
}

func (c *Core) explainSmallPages(now mono.Time, t *task) string {
	return fmt.Sprintf("it was killed for memory that its node could not free in time. It needs at least %v in small pages, and the most that any node can hold now is %v",
		c.need(now, t), c.mostSmallPages(now))
}
