// Package scheduler is Sublet's own batch scheduler: a durable queue of tasks that it runs on a pool's grants, again
// and again if need be, until each has finished. It uses only the public client.
//
// [Core] decides, with no clock or I/O. [Scheduler] is its shell: a disk, the client and a small API.
package scheduler

import (
	"cmp"
	"maps"
	"runtime"
	"slices"

	"sublet.example/sublet/api"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/placement"
	"sublet.example/sublet/mono"
)

// maxDisallowed is how many nodes may refuse a task's image or user before the task fails.
const maxDisallowed = 5

// Observer sees everything that the scheduler sends and receives, and its tasks' arrivals and first starts.
// [TaskOf] tells which task an id belongs to.
type Observer interface {
	session.Observer
	// Arrived comes when a task is stored.
	Arrived(now mono.Time, task TaskID, spec *container.Spec)
	// Started comes with a task's first acknowledgement. A start that a crash hid shows only in Opened.
	Started(now mono.Time, task TaskID)
}

// Unobserved is an Observer that does nothing. Embed it to observe only some things.
type Unobserved struct{ session.Unobserved }

// Arrived does nothing.
func (Unobserved) Arrived(mono.Time, TaskID, *container.Spec) {}

// Started does nothing.
func (Unobserved) Started(mono.Time, TaskID) {}

// Core is the scheduler's logic. It is the Handler of a [session.Core]. Its driver also takes [Core.Unsaved], stores
// that, and calls [Core.Saved]. It is not safe for concurrent use.
type Core struct {
	observer Observer
	placer   *placement.Placer[*task]
	paused   bool

	queue   string
	next    TaskID
	tasks   map[TaskID]*task
	keys    map[string]TaskID
	history history
	counts  Counts

	unsaved  []Task
	copying  *Snapshot      // Nil unless a snapshot is under way.
	unstored []*task        // Submitted and not yet saved, in order.
	read     grant.Cursor   // The tasks reflect the ends up to here, unless session has read further.
	saved    grant.Cursor   // So does the disk.
	session  *session.Core  // Nil until the present session is ready.
	word     string         // The present session's, for ids.
	stops    []container.ID // For the next Ready.
	id       []byte         // A buffer.
}

// NewCore returns a Core that carries on from what was stored, which for a new queue is only a name.
// The observer may be nil. Give the same one to the session.
func NewCore(stored Snapshot, observer Observer) *Core {
	if observer == nil {
		observer = Unobserved{}
	}
	c := &Core{
		observer: observer, placer: placement.New[*task](),
		queue: stored.Queue, next: max(1, stored.Next), read: stored.Read, saved: stored.Read,
		tasks: make(map[TaskID]*task, len(stored.Tasks)), keys: map[string]TaskID{},
	}
	for i := range stored.Tasks {
		c.restore(&stored.Tasks[i])
	}
	return c
}

// SetPaused stops or resumes the placing of tasks.
func (c *Core) SetPaused(paused bool) { c.paused = paused }

// Opened rebuilds what runs where from the ledger's word alone.
func (c *Core) Opened(_ mono.Time, opened *api.Opened) grant.Cursor {
	c.leaveSession()
	c.word = opened.Session.Word()
	for i := range opened.Unfinished {
		r := &opened.Unfinished[i]
		t := c.taskOf(r.ID)
		if t == nil {
			continue // Another queue's. It keeps its room, and is left to finish.
		}
		// An intent counts as running: either it is, or its refusal will come among the ends.
		c.placer.Remove(&t.ticket)
		c.move(t, Running)
		c.markStarted(t)
		t.Container, t.Last, t.Node = r.ID, r.ID, r.Node
		if t.Cancelling && !r.Stopping {
			c.stops = append(c.stops, r.ID)
		}
	}
	return c.read
}

// Lost forgets what runs where.
func (c *Core) Lost(mono.Time) { c.leaveSession() }

func (c *Core) leaveSession() {
	c.read, c.session, c.stops = c.mark().Read, nil, nil
	for _, t := range slices.Backward(c.sorted(func(t *task) bool { return t.State != Queued })) {
		c.requeue(t)
	}
}

// Changed tells placement.
func (c *Core) Changed(now mono.Time, n *session.Node) {
	c.placer.SetNode(now, n.Index, placement.Room{Free: n.Free(), Target: n.Grant.Target, Outlook: n.Grant.Outlook})
}

// Prefetch implements [session.Prefetcher].
func (c *Core) Prefetch(nodes []*session.Node, ends []container.Record) {
	for _, n := range nodes {
		c.placer.Prefetch(n.Index)
	}
	ids, tasks := make([]TaskID, 0, 64), make([]*task, 0, 64)
	for i := range ends {
		_, id := TaskOf(ends[i].ID)
		ids = append(ids, id)
	}
	for _, id := range ids {
		if t := c.tasks[id]; t != nil {
			tasks = append(tasks, t)
		}
	}
	var sum int
	for _, t := range tasks {
		sum += len(t.Container) + len(t.End.Detail) + int(t.size)
	}
	for _, t := range tasks {
		runtime.KeepAlive(t.Spec.Labels)
		sum += int(t.Spec.Request.CPU)
	}
	runtime.KeepAlive(sum)
}

// Ready places as many tasks as fit and as the brokers can take.
func (c *Core) Ready(now mono.Time, s *session.Core) {
	if c.session == nil {
		c.session = s
		// Only now is it known that these did not run to their end.
		for _, t := range c.sorted(func(t *task) bool { return t.Cancelling && t.State == Queued }) {
			c.finish(t, Cancelled)
		}
	}
	s.Confirm(c.saved)
	for _, id := range c.stops {
		s.Stop(id)
	}
	c.stops = c.stops[:0]
	for !c.paused && s.Window() > 0 {
		t, index, ok := c.placer.Next(now)
		if !ok {
			return
		}
		node := s.Nodes()[index]
		if !s.Admits(t.Spec.Request) {
			c.Changed(now, node)
			c.requeue(t)
			return
		}
		t.attempts++
		t.fresh = false
		c.id = appendID(c.id[:0], c.queue, t.ID, c.word, t.attempts)
		t.Container, t.Node, t.nodeIndex = container.ID(c.id), node.Grant.Node, index
		c.move(t, Starting)
		if err := s.Allocate(now, t.Container, node, t.Spec); err != nil {
			// A stored spec that an older version allowed.
			c.Changed(now, node)
			t.Container, t.Node, t.End = "", "", container.End{Reason: container.FailedToStart, Detail: err.Error()}
			c.finish(t, Failed)
		}
	}
}

// Answered starts a task, or puts it back in line.
func (c *Core) Answered(now mono.Time, answer *api.Answer) {
	t := c.taskOf(answer.ID)
	switch {
	case t == nil || t.Container != answer.ID:
	case answer.Outcome == api.Acknowledged:
		c.move(t, Running)
		t.Last, t.startedAt = answer.ID, now
		if !t.started {
			c.markStarted(t)
			c.observer.Started(now, t.ID)
		}
	default:
		c.refused(t, answer.Refusal)
	}
}

func (c *Core) refused(t *task, why container.Refusal) {
	c.counts.Refusals++
	if why == container.NotAllowed {
		t.disallowed++
	}
	t.Container, t.Node = "", ""
	if t.disallowed < maxDisallowed {
		c.retry(t)
		return
	}
	t.End = container.End{Reason: container.FailedToStart, Detail: "the nodes do not allow this image or user"}
	c.finish(t, Failed)
}

// Ended finishes a task, or puts it back in line if its container was disrupted.
func (c *Core) Ended(now mono.Time, r *container.Record) {
	t := c.taskOf(r.ID)
	if t == nil {
		return
	}
	present := t.Container == r.ID
	if r.State == container.Refused {
		if present {
			c.refused(t, r.Refusal)
		}
		return
	}
	c.markStarted(t)
	if t.End = r.End; t.Container == "" {
		t.Last = r.ID
	}
	if present && t.startedAt != 0 {
		c.placer.Ended(now, t.nodeIndex, placement.ShapeOf(t.Spec), now.Sub(t.startedAt), r.End.Reason)
	}
	if r.End.Reason.Disrupted() {
		t.Kills++
		c.counts.Kills++
		c.unsaved = append(c.unsaved, t.update())
		if present {
			c.retry(t)
		}
		return
	}
	if !present && t.Container != "" {
		c.stops = append(c.stops, t.Container) // The task is over, so its other container has no purpose.
	}
	t.Last, t.Node = r.ID, r.Node
	c.finish(t, outcome(r.End))
}

func outcome(end container.End) State {
	switch {
	case end.Reason == container.Exited && end.ExitCode == 0:
		return Succeeded
	case end.Reason == container.Stopped:
		return Cancelled
	}
	return Failed
}

// retry puts back in line a task whose container is gone, unless the task was cancelled meanwhile.
func (c *Core) retry(t *task) {
	if t.Cancelling {
		c.finish(t, Cancelled)
		return
	}
	c.requeue(t)
}

func (c *Core) requeue(t *task) {
	c.move(t, Queued)
	t.Container, t.Node, t.startedAt = "", "", 0
	c.placer.Return(&t.ticket, t, placement.ShapeOf(t.Spec))
}

func (c *Core) taskOf(id container.ID) *task {
	queue, number := TaskOf(id)
	if queue != c.queue {
		return nil
	}
	return c.tasks[number]
}

// sorted returns the tasks that pass a test, oldest first.
func (c *Core) sorted(keep func(*task) bool) []*task {
	var tasks []*task
	for t := range maps.Values(c.tasks) {
		if keep(t) {
			tasks = append(tasks, t)
		}
	}
	slices.SortFunc(tasks, func(a, b *task) int { return cmp.Compare(a.ID, b.ID) })
	return tasks
}
