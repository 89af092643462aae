package scheduler

import (
	"cmp"
	"slices"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

// Mark says how far a queue has come.
type Mark struct {
	Next TaskID       // Every task below this number was submitted.
	Read grant.Cursor // The tasks reflect the ends up to here, and perhaps some after.
}

// Changes is what must be stored next, all or nothing.
type Changes struct {
	Mark
	// Tasks are new states, in order. A new task has its Spec, and a later state of it has none.
	Tasks []Task
}

// Snapshot is all that a queue stores. Where tasks run is not in it: each session learns that from the ledger.
type Snapshot struct {
	Queue string // Starts each container's id, so it is drawn at random for a new queue. It has no hyphen.
	Mark
	Tasks []Task // The unfinished ones in order of id, and the final ones in order of their ends.
}

// Unsaved returns the changes since its last call. It fills buffer, which may be nil, from then on.
func (c *Core) Unsaved(buffer []Task) Changes {
	c.observer.Flush()
	changes := Changes{Mark: c.mark(), Tasks: c.unsaved}
	clear(buffer)
	c.unsaved = buffer[:0]
	return changes
}

// Saved takes the news that everything up to a mark is stored. New tasks may now run, and ends be confirmed.
func (c *Core) Saved(now mono.Time, mark Mark) {
	c.saved = mark.Read
	c.release(now, mark.Next)
}

// Snapshot returns the queue as it will be once everything unsaved is stored.
func (c *Core) Snapshot() Snapshot {
	s := c.unsortedSnapshot(nil)
	s.sort()
	return s
}

// unsortedSnapshot does the part of Snapshot that needs the Core. It fills buffer, which may be nil.
func (c *Core) unsortedSnapshot(buffer []Task) Snapshot {
	tasks := c.history.appendTo(slices.Grow(buffer[:0], c.size()))
	for _, t := range c.tasks {
		tasks = append(tasks, t.Task)
	}
	return Snapshot{Queue: c.queue, Mark: c.mark(), Tasks: tasks}
}

// size returns how many tasks a snapshot would hold.
func (c *Core) size() int { return len(c.history.ring) + len(c.tasks) }

// sort orders the unfinished tasks, which follow the final ones.
func (s *Snapshot) sort() {
	if first := slices.IndexFunc(s.Tasks, func(t Task) bool { return !t.State.Final() }); first >= 0 {
		slices.SortFunc(s.Tasks[first:], func(a, b Task) int { return cmp.Compare(a.ID, b.ID) })
	}
}

func (c *Core) mark() Mark {
	if c.session != nil {
		if _, open := c.session.Session(); open {
			c.read = c.session.Read()
		}
	}
	return Mark{Next: c.next, Read: c.read}
}

// update returns a task's state without its spec, which is stored already.
func (t *task) update() Task {
	u := t.Task
	u.Spec = nil
	return u
}
