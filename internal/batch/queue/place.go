package queue

import (
	"errors"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/mono"
)

// place makes up to some number of offers, and returns how many of those are left.
func (c *Core) place(now mono.Time, s *session.Core, left int) int {
	for ; left > 0 && !c.paused && !c.Full() && c.mayPick(s.Window()); left-- {
		c.fillSlots()
		t, index, ok := c.placer.Next(now)
		if !ok {
			return left
		}
		c.setPhase(t, loading)
		switch node := s.Nodes()[index]; {
		case t.job.overCap():
			c.giveBack(now, t, node)
			c.setPhase(t, capped)
		case c.awaitRetry(now, t):
			c.giveBack(now, t, node)
		case !t.constraint().Allows(node): // Its job's refusers have grown since it entered the line.
			c.giveBack(now, t, node)
			c.enqueue(t, c.placer.Divert)
		case !s.Admits(c.picked.Add(t.shape.Request)):
			c.giveBack(now, t, node)
			c.enqueue(t, c.placer.PutBack)
			c.makeWay(now, t)
			return 0
		case c.divertIfLate(t, node), c.divertForPages(now, t, node):
			c.giveBack(now, t, node)
		case c.specOf(t) == nil:
			c.pick(t, index)
		case c.divertIfUnsuited(t, node):
			c.giveBack(now, t, node)
		default:
			c.start(now, t, node)
		}
	}
	return left
}

// giveBack returns the room that placement took on a node, for a task that is not sent there.
func (c *Core) giveBack(now mono.Time, t *task, node *session.Node) {
	if c.wall(now.Add(-time.Second)) >= t.job.Submitted { // Or a client that refills the line as it empties could flood the queue.
		c.placer.Unsent(node.Index, t.shape.Request)
	}
	c.Changed(now, node)
}

// start asks a node for a container, or reserves room there until the task's group has all that it needs. The task's spec is held.
func (c *Core) start(now mono.Time, t *task, node *session.Node) {
	t.try()
	spec := c.specToRun(t)
	if t.deadline == 0 && c.specOf(t).Deadline > 0 {
		t.deadline = secondsOf(c.specOf(t).Deadline)
		t.job.load.deadline = t.deadline
	}
	if c.divertIfLate(t, node) {
		c.giveBack(now, t, node)
		return
	}
	if node = c.nodeFor(now, t, spec, node); node == nil {
		return
	}
	if g := t.job.group; g != nil && g.state == gathering {
		c.offer(now, t, node)
	} else {
		c.ask(now, t, spec, node)
	}
}

func (c *Core) ask(now mono.Time, t *task, spec *container.Spec, node *session.Node) {
	t.requests++
	t.checkpoint.used = spec.Checkpoint != ""
	c.id = markAllRetries(t, AppendContainerID(c.id[:0], c.queue, t.id, c.word, t.requests))
	t.Container, t.Node, t.nodeIndex, t.askedAt = container.ID(c.id), node.Grant.Node, node.Index, now
	t.passed = c.placer.Claimed(node.Index)
	t.moveTo(c.homeOn(node))
	c.setPhase(t, starting)
	allocate := c.session.Allocate
	if t.id >= c.firstOwn {
		allocate = c.session.AllocateChecked
	}
	switch err := allocate(now, t.Container, node, spec); {
	case err == nil:
	case errors.Is(err, session.ErrBusy), errors.Is(err, session.ErrTooOld): // A group's nodes were chosen long before.
		c.giveBack(now, t, node)
		c.requeue(t)
	default: // A stored spec that an older version allowed.
		c.giveBack(now, t, node)
		t.Container, t.Node, t.End = "", "", container.End{Reason: container.FailedToStart, Detail: err.Error()}
		c.finish(now, t, Failed)
	}
}

// Answered starts a task, or puts it back in line.
func (c *Core) Answered(now mono.Time, answer *api.Answer) {
	if c.behind() {
		kept := *answer
		c.later = append(c.later, func(now mono.Time) { c.takeAnswer(now, &kept) })
	} else {
		c.takeAnswer(now, answer)
	}
}

func (c *Core) takeAnswer(now mono.Time, answer *api.Answer) {
	if answer.Outcome != api.Acknowledged { // It may have no record, and then no end.
		c.forgetStray(answer.ID)
	}
	t := c.taskOf(answer.ID)
	switch {
	case t == nil || t.Container != answer.ID:
	case answer.Outcome == api.Acknowledged:
		c.dropSpec(t)
		t.refusers = nil
		t.Last, t.Started, t.startedAt = answer.ID, c.wall(now), now
		c.setPhase(t, running)
		c.noteStart(now, t)
		if !t.started {
			c.markStarted(t)
			c.jobStarted(now, t.job)
			c.observer.Started(now, t.id)
		}
	default:
		c.refused(now, t, answer.Refusal)
	}
}

func (c *Core) refused(now mono.Time, t *task, why container.Refusal) {
	c.counts.Refusals++
	if why == container.NotAllowed {
		c.disallow(now, t, c.link.Node(t.Node))
	}
	t.Container, t.Node = "", ""
	c.noteRefusal(now, t)
	c.runAgain(now, t)
}
