package queue

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

// startMargin is added to a run time, for the start and the news of the end.
const startMargin = 2 * time.Second

// residents is the tasks that are starting or running on one node.
type residents []*task

// homes has each node's residents. A session names the nodes of earlier containers before it has numbered them.
type homes struct {
	homeByName  map[string]*residents
	homeByIndex []*residents
}

func (h *homes) homeNamed(node string) *residents {
	if h.homeByName[node] == nil {
		h.homeByName[node] = new(residents)
	}
	return h.homeByName[node]
}

func (h *homes) homeOn(n *session.Node) *residents {
	if missing := n.Index + 1 - len(h.homeByIndex); missing > 0 {
		h.homeByIndex = append(h.homeByIndex, make([]*residents, missing)...)
	}
	if h.homeByIndex[n.Index] == nil {
		h.homeByIndex[n.Index] = h.homeNamed(n.Grant.Node)
	}
	return h.homeByIndex[n.Index]
}

// moveTo takes a task from its home, if it has one, to another, which may be nil.
func (t *task) moveTo(home *residents) {
	if old := t.home; old != nil {
		last := len(*old) - 1
		(*old)[slices.Index(*old, t)] = (*old)[last]
		(*old)[last], *old = nil, (*old)[:last]
	}
	if t.home = home; home != nil {
		*home = append(*home, t)
	}
}

// age returns for how long a resident has run.
func (c *Core) age(t *task) time.Duration {
	if t.phase != running {
		return 0
	}
	return max(0, c.placingAt.sub(t.Started))
}

// backfillTime returns for how long a task would hold its room, or zero if that is not known. A member of a group waits for the others.
func (c *Core) backfillTime(t *task) time.Duration {
	if run := c.longest(t.job, t.deadline); run > 0 && t.job.group == nil {
		return run + startMargin
	}
	return 0
}

// deadlineClass is the same for deadlines that are within a factor of two, so that they make few lanes.
func (t *task) deadlineClass() int { return bits.Len32(uint32(t.deadline)) }

// roomIn returns for how long a node that is kept for a request should lack room for it, at least. The tasks that came while it
// was kept don't count, so that none which overruns lets in more.
func (c *Core) roomIn(index int, request grant.Resources) time.Duration {
	type blocker struct {
		left time.Duration
		held grant.Resources
	}
	n := c.link.Nodes()[index]
	blockers := make([]blocker, 0, 32)
	for _, t := range *c.homeOn(n) {
		if left := c.leastLeft(t, c.age(t)); left > 0 && !t.passed && !t.cancelling {
			blockers = append(blockers, blocker{left, t.shape.Request})
		}
	}
	slices.SortFunc(blockers, func(a, b blocker) int { return cmp.Compare(b.left, a.left) })
	for _, b := range blockers {
		if request = request.Add(b.held); !request.Fits(n.Grant.Target) {
			return b.left
		}
	}
	return 0
}

// heldAt returns the requests of a node's tasks that may well still run after some time. Those whose run time is not known don't count.
func (c *Core) heldAt(n *session.Node, after time.Duration) (held grant.Resources) {
	for _, t := range *c.homeOn(n) {
		if c.longest(t.job, t.deadline)-c.age(t) > after {
			held = held.Add(t.shape.Request)
		}
	}
	return held
}

// noteVacated tells placement of the end of a task's present container.
func (c *Core) noteVacated(now mono.Time, t *task) {
	node := t.nodeIndex
	if t.startedAt != 0 {
		c.placer.Ended(now, node, t.shape, now.Sub(t.startedAt), t.End.Reason)
	} else if n := c.link.Node(t.Node); n != nil {
		node = n.Index
	} else {
		return
	}
	if !t.passed {
		c.placer.Vacated(now, node)
	}
}
