package scheduler

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

const (
	// trustedAfter is the kills after which a task goes by what nodes said that it needs. One node may only have been short of huge pages.
	trustedAfter = 2
	// lookAgain is how often a task that no node can hold is looked at.
	lookAgain = 5 * time.Second
	// mostRoomy bounds the nodes that are tried for it, besides the one that placement chose.
	mostRoomy = 64
)

// roomy is where there is most room for small pages. It is worked out at most once a second, and only while a task needs it.
type roomy struct {
	at    mono.Time
	most  grant.Bytes     // On any node that lends.
	nodes []*session.Node // Of those that had anything free, the roomiest first.
}

// smallPagesOf takes a node of an older release, which does not say, to hold anything.
func smallPagesOf(n *session.Node) grant.Bytes {
	return cmp.Or(n.Grant.Outlook.SmallPages, math.MaxInt64)
}

func (c *Core) roomiest(now mono.Time) *roomy {
	r := &c.roomy
	if r.at != 0 && now.Sub(r.at) < time.Second {
		return r
	}
	*r = roomy{at: now}
	for _, n := range c.session.Nodes() {
		if n.Grant.Target.Memory > 0 {
			r.most = max(r.most, smallPagesOf(n))
		}
		if free := n.Free(); free.CPU > 0 && free.Memory > 0 {
			r.nodes = append(r.nodes, n)
		}
	}
	slices.SortStableFunc(r.nodes, func(a, b *session.Node) int { return cmp.Compare(smallPagesOf(b), smallPagesOf(a)) })
	r.nodes = r.nodes[:min(len(r.nodes), mostRoomy)]
	return r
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
	if t.tries == nil || t.Kills < trustedAfter || t.unheldAt != 0 && now.Sub(t.unheldAt) >= lastBackoff {
		return 0
	}
	return max(t.smallPages, t.End.SmallPagesNeeded()) // Only the second outlasts a takeover.
}

// fitsNowhere reports whether any node would only kill the task.
func (c *Core) fitsNowhere(now mono.Time, t *task) bool {
	need := t.need(now)
	return need > 0 && c.session != nil && need > c.roomiest(now).most
}

// nodeThatHolds returns the chosen node if that can hold the task's small pages, or else another with room. With none, it returns
// nil, and the task waits outside the line.
func (c *Core) nodeThatHolds(now mono.Time, t *task, chosen *session.Node) *session.Node {
	need := t.need(now)
	if need <= smallPagesOf(chosen) {
		t.unheldAt = 0
		return chosen
	}
	c.Changed(now, chosen)
	for _, n := range c.roomiest(now).nodes {
		if need <= smallPagesOf(n) && t.shape.Request.Fits(n.Free().Sub(c.reserved[n.Index])) {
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
		t.need(now), c.roomiest(now).most)
}
