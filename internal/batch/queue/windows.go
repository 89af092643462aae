package queue

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/placement"
	"sublet.example/sublet/mono"
)

const (
	// gapShare is the most of the calendar's longest gap that a run time may take, and still wait for that gap.
	gapShare = 0.9
	// longestHold is for how long a job may start nothing, before it no longer waits for any window.
	longestHold = 7 * 24 * time.Hour
	// reviewEvery spaces the looks at a slice of the late tasks.
	reviewEvery = 100 * time.Millisecond
	// maxFilters bounds the filters that are kept. Past that, the late tasks come to have new ones.
	maxFilters = 1 << 16
	// maxLateLanes bounds the lanes of late tasks, since each may cost a look at every node, and every node's search must pass it.
	maxLateLanes = 32
	// unparkEvery spaces the tries of the late tasks that have no such lane.
	unparkEvery = 10 * time.Second
)

// windows keeps tasks from starting where an announced cap would kill them. None of it is stored.
//
// A task is late once it has been offered such a node. It then waits in a lane whose filter knows its run time, where it keeps
// its place and holds up no shorter task. So no other task pays for this, and none does while no window is near.
// Where there are too many such lanes, it is parked out of line, and put back now and then.
type windows struct {
	announced []grant.Window
	placingAt Time
	filters   map[runClass]*placement.Filter
	// These have each late task once, with those that are yet to be looked at in this round first.
	unreviewed, reviewed []*task
	reviewedAt           mono.Time
	lateLanes            map[lateLane]bool // Whether each has had a task in this round.
	unparkAt             mono.Time
	unparking            bool // In this round.
}

type lateLane struct {
	placement.Shape
	due     placement.Due
	longest time.Duration
}

// runClass is what the tasks that share a filter have in common.
type runClass struct {
	request grant.Resources
	longest time.Duration
}

// heeded returns the run time by which a job's tasks wait for windows, or zero. The job or the task last started at some time.
func (c *Core) heeded(j *job, deadline Seconds, started Time) time.Duration {
	if j.Listed {
		started = j.load.lastStarted
	}
	if c.placingAt.sub(max(j.Submitted, started)) >= longestHold {
		return 0
	}
	return cmp.Or(c.longest(j, deadline), c.learnedOf(j).hint)
}

func (c *Core) classOf(t *task) runClass {
	var started Time
	if t.tries != nil {
		started = t.Started
	}
	return runClass{t.shape.Request, c.heeded(t.job, t.deadline, started)}
}

// waitsFor reports whether waiting for a window could help tasks of some run time. With no gap that is long enough, it can't.
func waitsFor(w *grant.Window, longest time.Duration) bool {
	return longest > 0 && (w.Gap == 0 || float64(longest+startMargin) <= gapShare*float64(w.Gap))
}

// windowAgainst returns the first window that would kill a task which started on a node now, or nil. So much is reserved there for others.
// One that has begun counts too, since the node's lower grant may be yet to come.
func (c *Core) windowAgainst(n *session.Node, class runClass, reserved grant.Resources) *grant.Window {
	for i := range c.announced {
		w := &c.announced[i]
		in := unixTime(w.From).sub(c.placingAt)
		if !waitsFor(w, class.longest) {
			continue
		} else if in > class.longest+startMargin {
			break
		}
		switch most, wanted := w.Cap.Over(&n.Grant), class.request.Add(reserved); {
		case !class.request.Fits(most):
			if w.Until != 0 { // Otherwise this is its last chance.
				return w
			}
		case !wanted.Add(n.Grant.Allocated).Fits(most) && !wanted.Add(c.heldAt(n, in)).Fits(most):
			return w
		}
	}
	return nil
}

func unixTime(seconds int64) Time { return Time(0).add(time.Duration(seconds) * time.Second) }

// meetsWindow reports whether a window would kill a task on a node. own is the part of what is reserved there that is the task's.
func (c *Core) meetsWindow(t *task, n *session.Node, own grant.Resources) bool {
	return len(c.announced) > 0 && c.windowAgainst(n, c.classOf(t), c.reserved[n.Index].Sub(own)) != nil
}

// filterOf returns the test of where a task would meet no window.
func (c *Core) filterOf(t *task) *placement.Filter {
	class := c.classOf(t)
	if c.filters[class] == nil {
		c.filters[class] = new(placement.Filter(func(n *session.Node) bool { return c.windowAgainst(n, class, c.reserved[n.Index]) == nil }))
	}
	return c.filters[class]
}

// wholeLaneOf is laneOf, with a late task's filter.
func (c *Core) wholeLaneOf(t *task) placement.Constraint {
	constraint := c.laneOf(t)
	if t.late && !t.parked {
		constraint.Filter = c.filterOf(t)
	}
	return constraint
}

// divertIfLate puts a task back in line if a window would kill it on the node that it was offered.
func (c *Core) divertIfLate(t *task, node *session.Node) bool {
	if !c.meetsWindow(t, node, grant.Resources{}) {
		return false
	}
	if !t.late {
		t.late, c.reviewed = true, append(c.reviewed, t)
	}
	c.dropSpec(t) // A whole job may pass through here.
	c.shelve(t)
	return true
}

// shelve moves a late task to its lane, or else parks it.
func (c *Core) shelve(t *task) {
	key := lateLane{t.shape, t.job.due, c.classOf(t).longest}
	if _, known := c.lateLanes[key]; !known && len(c.lateLanes) >= maxLateLanes {
		t.parked = true
		c.setPhase(t, held)
		return
	}
	c.lateLanes[key], t.parked = true, false
	if t.ticket.Filter() != c.filterOf(t) {
		c.enqueue(t, c.placer.Divert)
	}
}

// followWindows comes before any placing.
func (c *Core) followWindows(now mono.Time, s *session.Core) {
	c.placingAt = c.wall(now)
	anyLate := len(c.unreviewed)+len(c.reviewed) > 0
	if announced := s.Windows(); !slices.Equal(announced, c.announced) {
		c.announced, c.unparkAt = announced, now
		for i := 0; anyLate && i < len(s.Nodes()); i++ {
			c.placer.ReconsiderNode(i)
		}
	}
	if !anyLate || len(c.filters) > maxFilters {
		clear(c.filters)
	}
	if anyLate && now.Sub(c.reviewedAt) >= reviewEvery {
		c.reviewedAt = now
		c.reviewLate(now)
	}
}

// reviewLate moves those of some late tasks whose run time has changed to their new lanes, and tries those that are parked.
func (c *Core) reviewLate(now mono.Time) {
	if len(c.unreviewed) == 0 {
		c.unreviewed, c.reviewed = c.reviewed, nil
		maps.DeleteFunc(c.lateLanes, func(_ lateLane, used bool) bool { return !used })
		for key := range c.lateLanes {
			c.lateLanes[key] = false
		}
		if c.unparking = now >= c.unparkAt; c.unparking {
			c.unparkAt = now.Add(unparkEvery)
		}
	}
	some := c.unreviewed[:min(len(c.unreviewed), SliceTasks)]
	for _, t := range some {
		if t.late = t.phase.queued(); t.late {
			c.reviewed = append(c.reviewed, t)
		}
		switch {
		case t.phase == ready && !t.parked:
			c.shelve(t)
		case t.phase == held && t.parked && c.unparking:
			c.enqueue(t, c.placer.Divert)
		}
	}
	clear(some)
	c.unreviewed = c.unreviewed[len(some):]
}

// explainWindow says why a task does not go to the nodes that lend enough for it, or is empty.
func (c *Core) explainWindow(t *task) string {
	if len(c.announced) == 0 {
		return ""
	}
	var first *grant.Window
	var open, wasted bool
	class, constraint := c.classOf(t), t.constraint()
	for _, n := range c.session.Nodes() {
		if class.request.Fits(n.Grant.Target) && constraint.Allows(n) {
			w := c.windowAgainst(n, class, c.reserved[n.Index])
			if open = open || w == nil; w != nil {
				first, wasted = w, wasted || class.request.Fits(n.Free())
			}
		}
	}
	if first == nil || open && !wasted {
		return ""
	}
	by := "the last job of its name"
	if class.longest == t.job.limit(t.deadline) {
		by = "its deadline"
	} else if class.longest == c.learnedOf(t.job).hint {
		by = "its job's finished tasks"
	}
	return fmt.Sprintf("it may run for %v, going by %s, and would be killed when a cap falls: %v", class.longest, by, *first)
}

// explainRunTimes is what a window that holds now, and the nodes that are kept for others, add to why a task lacks room.
func (c *Core) explainRunTimes(t *task) (more string) {
	if len(c.announced) > 0 && c.announced[0].From == 0 {
		more = fmt.Sprintf(". The pool is capped: %v", c.announced[0])
	}
	var kept int
	for _, n := range c.session.Nodes() {
		kept += oneIf(t.shape.Request.Fits(n.Free()) && t.constraint().Allows(n) && c.placer.Claimed(n.Index))
	}
	if kept == 0 {
		return more
	}
	more += fmt.Sprintf(". Some nodes with room for it (%d) are kept for another task, and take only those that will end before that could start", kept)
	if run := c.longest(t.job, t.deadline); run > 0 {
		return fmt.Sprintf("%s. This one may run for %v", more, run)
	}
	return more + ". This one's run time is not known, since it has no deadline"
}
