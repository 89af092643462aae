package scheduler

import (
	"errors"
	"fmt"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/placement"
	"sublet.example/sublet/mono"
)

// The bounds of a queue.
const (
	MaxTasks     = 4 << 20       // Unfinished tasks.
	MaxSpecBytes = 4 * grant.GiB // Their specs together.
	MaxHistory   = 100_000       // Final tasks that are remembered.
)

// The errors of a queue. Nothing was changed.
var (
	ErrFull     = fmt.Errorf("the queue is at its bound of %d tasks or %v of specs", MaxTasks, MaxSpecBytes)
	ErrNotFound = errors.New("no such task, or it finished too long ago")
)

// Counts says how many tasks are in each state.
type Counts struct {
	// ByState counts the present tasks in each state that is not final, and the tasks that this process has brought
	// to each one that is.
	ByState   [Cancelled + 1]int
	Unstarted int // Unfinished tasks that have never been acknowledged.
	SpecBytes grant.Bytes
	Submitted uint64 // Tasks that the queue has ever taken.
	Kills     int    // Seen by this process, as are Refusals.
	Refusals  int
}

// Counts returns the present counts.
func (c *Core) Counts() Counts {
	counts := c.counts
	counts.Submitted = uint64(c.next) - 1
	return counts
}

// Fits returns ErrFull unless the queue has room for more tasks, whose specs have this size in all.
func (c *Core) Fits(tasks int, size grant.Bytes) error {
	if len(c.tasks)+tasks > MaxTasks || c.counts.SpecBytes+size > MaxSpecBytes {
		return ErrFull
	}
	return nil
}

// Submit adds a task, or returns the one that has its key. The task runs once it is saved. The caller has checked
// the spec and [Core.Fits].
func (c *Core) Submit(key string, spec *container.Spec) TaskID {
	if id, ok := c.keys[key]; ok {
		return id
	}
	t := c.admit(&Task{ID: c.next, Key: key, Spec: spec, State: Queued})
	t.fresh = true
	c.next++
	c.unstored = append(c.unstored, t)
	c.unsaved = append(c.unsaved, t.Task)
	return t.ID
}

// Cancel ends a task for good, stopping its container if it has one. A final task stays as it is.
func (c *Core) Cancel(id TaskID) error {
	t := c.tasks[id]
	switch {
	case t == nil && c.history.get(id) == nil:
		return ErrNotFound
	case t == nil || t.Cancelling:
	case t.State == Queued && (c.session != nil || t.fresh):
		c.finish(t, Cancelled)
	default:
		t.Cancelling = true
		c.unsaved = append(c.unsaved, t.update())
		if t.Container != "" {
			c.stops = append(c.stops, t.Container)
		}
	}
	return nil
}

// Get returns a task.
func (c *Core) Get(id TaskID) (Task, error) {
	if t := c.tasks[id]; t != nil {
		return t.Task, nil
	}
	if t := c.history.get(id); t != nil {
		return *t, nil
	}
	return Task{}, ErrNotFound
}

// List returns up to limit tasks in order of id, starting at from, and where to go on, which is zero at the end.
// It looks at a bounded number of ids, so a page may be short, or empty, before the last.
func (c *Core) List(from TaskID, limit int, keep func(State) bool) (tasks []Task, next TaskID) {
	const maxLooks = 50_000
	next = max(from, 1)
	for range maxLooks {
		if next >= c.next {
			return tasks, 0
		}
		if len(tasks) == limit {
			break
		}
		if t, err := c.Get(next); err == nil && keep(t.State) {
			tasks = append(tasks, t)
		}
		next++
	}
	return tasks, next
}

func (c *Core) admit(from *Task) *task {
	t := &task{Task: *from, size: sizeOf(from.Spec)}
	c.tasks[t.ID] = t
	if t.Key != "" {
		c.keys[t.Key] = t.ID
	}
	c.counts.ByState[t.State]++
	c.counts.Unstarted++
	c.counts.SpecBytes += t.size
	return t
}

func (c *Core) restore(from *Task) {
	if from.State.Final() {
		c.remember(from)
		return
	}
	t := c.admit(from)
	c.move(t, Queued)
	t.Container, t.Node = "", ""
	if t.Kills > 0 {
		c.markStarted(t)
	}
	c.placer.Add(&t.ticket, t, placement.ShapeOf(t.Spec))
}

// release lets the tasks run that are now stored.
func (c *Core) release(now mono.Time, before TaskID) {
	n := 0
	for ; n < len(c.unstored) && c.unstored[n].ID < before; n++ {
		if t := c.unstored[n]; !t.State.Final() {
			c.observer.Arrived(now, t.ID, t.Spec)
			c.placer.Add(&t.ticket, t, placement.ShapeOf(t.Spec))
		}
	}
	left := copy(c.unstored, c.unstored[n:])
	clear(c.unstored[left:])
	c.unstored = c.unstored[:left]
}

func (c *Core) move(t *task, to State) {
	c.counts.ByState[t.State]--
	c.counts.ByState[to]++
	t.State = to
}

func (c *Core) markStarted(t *task) {
	if !t.started {
		t.started = true
		c.counts.Unstarted--
	}
}

func (c *Core) finish(t *task, state State) {
	c.keepInSnapshot(t)
	c.placer.Remove(&t.ticket)
	c.markStarted(t)
	c.move(t, state)
	c.counts.SpecBytes -= t.size
	t.Spec, t.Cancelling, t.Container = nil, false, ""
	delete(c.tasks, t.ID)
	c.remember(&t.Task)
	c.unsaved = append(c.unsaved, t.Task)
}

func (c *Core) remember(t *Task) {
	if forgotten := c.history.add(t); forgotten != "" {
		delete(c.keys, forgotten)
	}
	if t.Key != "" {
		c.keys[t.Key] = t.ID
	}
}

func sizeOf(spec *container.Spec) grant.Bytes { return grant.Bytes(apipb.SpecSize(spec)) }

// history is the newest MaxHistory final tasks.
type history struct {
	ring     []Task
	oldest   int
	position map[TaskID]int32
}

func (h *history) get(id TaskID) *Task {
	if i, ok := h.position[id]; ok {
		return &h.ring[i]
	}
	return nil
}

// add returns the key of the task that it forgot to make room, if any.
func (h *history) add(t *Task) (forgotten string) {
	if h.position == nil {
		h.position = map[TaskID]int32{}
	}
	if len(h.ring) < MaxHistory {
		h.position[t.ID] = int32(len(h.ring))
		h.ring = append(h.ring, *t)
		return ""
	}
	slot := &h.ring[h.oldest]
	forgotten = slot.Key
	delete(h.position, slot.ID)
	*slot, h.position[t.ID] = *t, int32(h.oldest)
	h.oldest = (h.oldest + 1) % MaxHistory
	return forgotten
}

// appendTo appends the tasks, oldest first.
func (h *history) appendTo(tasks []Task) []Task {
	return append(append(tasks, h.ring[h.oldest:]...), h.ring[:h.oldest]...)
}
