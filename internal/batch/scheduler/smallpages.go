package scheduler

import (
	"cmp"
	"fmt"
	"time"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/smallpages"
	"sublet.example/sublet/mono"
)

// lookAgain is how often a task that no node can hold is looked at.
const lookAgain = 5 * time.Second

// roomiest is worked out only while a task needs it.
func (c *Core) roomiest(now mono.Time) *smallpages.Roomy {
	return c.roomy.Look(now, c.session.Nodes(), func(*session.Node) bool { return true })
}

// learnNeed takes in the last end, and reports whether that showed the task to need more small pages than was known.
func (t *task) learnNeed() bool {
	known := t.smallPages
	t.smallPages = max(known, t.End.SmallPagesNeeded())
	return t.smallPages > known
}

// need returns the small pages that a node must be able to hold, for the task to be sent there. After lastBackoff it is tried
// anywhere, since a program's memory may turn huge on one day and not on another.
func (t *task) need(now mono.Time) grant.Bytes {
	if t.tries == nil || t.Kills < smallpages.TrustedAfter || t.unheldAt != 0 && now.Sub(t.unheldAt) >= lastBackoff {
		return 0
	}
	return max(t.smallPages, t.End.SmallPagesNeeded()) // Only the second outlasts a takeover.
}

// fitsNowhere reports whether any node would only kill the task.
func (c *Core) fitsNowhere(now mono.Time, t *task) bool {
	need := t.need(now)
	return need > 0 && c.session != nil && need > c.roomiest(now).Most
}

// nodeThatHolds returns the chosen node if that can hold the task's small pages, or else another with room. With none, it returns
// nil, and the task waits outside the line.
func (c *Core) nodeThatHolds(now mono.Time, t *task, chosen *session.Node) *session.Node {
	need := t.need(now)
	if need <= smallpages.On(chosen) {
		t.unheldAt = 0
		return chosen
	}
	c.Changed(now, chosen)
	for _, n := range c.roomiest(now).Nodes {
		if need <= smallpages.On(n) && t.shape.Request.Fits(n.Free().Sub(c.reserved[n.Index])) {
			t.unheldAt = 0
			return n
		}
	}
	t.unheldAt = cmp.Or(t.unheldAt, now)
	c.dropSpec(t)
	c.charge(t, false)
	c.backOff(t, now.Add(lookAgain))
	return nil
}

func (c *Core) explainSmallPages(now mono.Time, t *task) string {
	return fmt.Sprintf("nodes have killed it for memory that they could not free in time. It needs at least %v in small pages, and the most that any node can hold now is %v",
		t.need(now), c.roomiest(now).Most)
}
