package queue

import (
	"container/heap"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/placement"
	"sublet.example/sublet/internal/batch/retry"
	"sublet.example/sublet/mono"
)

// lastCall is how much longer it waits once there is no hope, for the grants that are on their way.
const lastCall = 4 * time.Second

// refusers is the nodes that don't allow an image or a user. Each node decides for itself, by its settings, so each is asked once
// on a link, and a task fails only once no other is left to ask. The tasks of a listed job share one.
//
// Placement offers the tasks none of those nodes, and they fail by the clock. So they keep their places in line, and take no room
// and no turn from others.
type refusers struct {
	placement.Refusers
	hopefulAt mono.Time            // The latest of the first refusal, the end of a container, and a time when another node lent enough, or none of these.
	until     mono.Time            // When to weigh them again.
	hopeless  bool                 // As last weighed.
	part      container.Disallowed // By the last node that said.
	failedTo  uint32               // How many of the tasks failSome has been through.
}

// refusedBy returns nil if no node has refused a task.
func (t *task) refusedBy() *refusers {
	if t.job.Listed || t.tries == nil {
		return t.job.refusers
	}
	return t.refusers
}

// disallow takes a node's refusal of a task's image or user.
func (c *Core) disallow(now mono.Time, t *task, by *session.Node) {
	r := t.refusedBy()
	if r == nil {
		r = &refusers{hopefulAt: now}
		if t.job.Listed {
			t.job.refusers = r
		} else {
			t.refusers = r
		}
		heap.Push(&c.refusedTasks, backoff{t, now.Add(lastCall)})
	}
	r.Add(by.Index, by.Grant.Version.Epoch)
	c.link.Wake(now, by)
	c.weigh(now, t)
}

// noteDisallowed takes the record of a refusal, after its answer. Only the record says what was refused.
func (t *task) noteDisallowed(part container.Disallowed) {
	if r := t.refusedBy(); r != nil && part != 0 {
		r.part = part
	}
}

func (t *task) disallowed() container.Disallowed {
	if r := t.refusedBy(); r != nil {
		return r.part
	}
	return 0
}

// renewHope is for the end of a container. A task that has lost its own gets a whole wait for the next.
func (t *task) renewHope(now mono.Time) {
	if r := t.refusedBy(); r != nil {
		r.hopefulAt, r.until, r.hopeless = now, now.Add(retry.OtherNodesPatience), false
	}
}

// weigh sets how much longer a task waits.
func (c *Core) weigh(now mono.Time, t *task) {
	// If it or its job has run, some node allows it. That one, or any, may have been away since before this session.
	r, others := t.refusedBy(), t.started || t.job.row.GetJob().GetStartedAt() != nil || now < c.nodesUnseenUntil
	for _, n := range c.link.Nodes() {
		if r.Has(n) {
			continue
		}
		others = true
		if r.hopefulAt = max(r.hopefulAt, c.placer.LastLent(now, n.Index, t.shape.Request)); r.hopefulAt == now {
			break
		}
	}
	switch end := max(r.hopefulAt.Add(retry.OtherNodesPatience), c.nodesUnseenUntil); {
	case others && now < end:
		r.until, r.hopeless = end, false
	case !r.hopeless:
		r.until, r.hopeless = now.Add(lastCall), true
	}
}

// failRefused fails some of the tasks whose time is up. No wait is set shorter than lastCall, so a look that often misses none.
func (c *Core) failRefused(now mono.Time) {
	for work := 0; work < maxOffers && !c.paused && !c.Full() && len(c.refusedTasks) > 0 && c.refusedTasks[0].until <= now; work++ {
		t := heap.Pop(&c.refusedTasks).(backoff).task
		r, next := t.refusedBy(), now.Add(lastCall)
		switch {
		case r == nil, t.job.Listed && t.job.unfinished() == 0, !t.job.Listed && (t.phase == gone || t.phase == collecting):
			continue
		case now < r.until:
			next = min(next, r.until)
		case !r.Lend(c.link.Nodes(), t.shape.Request): // An outage of the whole pool says nothing of which nodes will be back.
			r.hopefulAt, r.hopeless = now, false
		default:
			work += len(c.link.Nodes())
			if c.weigh(now, t); now < r.until {
				break
			}
			if work += c.failSome(now, t); r.failedTo > 0 {
				next = now
			}
		}
		heap.Push(&c.refusedTasks, backoff{t, next})
	}
}

// failSome fails those that wait for room among the next slice of the tasks that share a task's refusers. It returns the slice's length.
func (c *Core) failSome(now mono.Time, of *task) int {
	r, first, tasks := of.refusedBy(), of.id, uint32(1)
	if of.job.Listed {
		first, tasks = of.job.ID, of.job.row.GetJob().GetTasks()
	}
	slice := min(SliceTasks, tasks-r.failedTo)
	for i := range slice {
		if t := c.tasks.get(first + TaskID(r.failedTo+i)); t != nil && (t.phase == ready || t.phase == capped) {
			t.try()
			t.End = container.End{Reason: container.FailedToStart, Detail: "the nodes do not allow its " + r.part.Error() + "; their agents' logs say more"}
			c.finish(now, t, Failed)
		}
	}
	r.failedTo = (r.failedTo + slice) % tasks
	return int(slice)
}

// doubtNodes is for the start of a session, which shows only the nodes that are linked. Earlier ones may have known of more.
func (c *Core) doubtNodes(now mono.Time, opened *api.Opened) {
	if c.lastSession != 0 || opened.Head.Seq > 0 {
		c.nodesUnseenUntil = now.Add(retry.OtherNodesPatience)
	}
}
