package scheduler

import (
	"cmp"
	"iter"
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
	c.beginSnapshot(nil)
	return c.finishSnapshot(func(step func()) { step() })
}

// beginSnapshot fixes the moment of a snapshot. It fills buffer, which may be nil. One may be under way at a time.
func (c *Core) beginSnapshot(buffer []Task) {
	c.copying = &Snapshot{Queue: c.queue, Mark: c.mark(), Tasks: c.history.appendTo(slices.Grow(buffer[:0], c.size()))}
}

// finishSnapshot copies the unfinished tasks in short steps, and uses the Core only inside locked. The Core may move on
// between them. The snapshot still has just the tasks of its moment, though an unfinished one may be in a later
// unfinished state. The changes since then repeat that state, so they can follow it in a file.
func (c *Core) finishSnapshot(locked func(step func())) Snapshot {
	const stepLength = 1024
	next, stop := iter.Pull(func(pause func(struct{}) bool) {
		n := 0
		for _, t := range c.tasks { // A range yields every entry that stays in the map, whatever else changes.
			c.keepInSnapshot(t)
			if n++; n%stepLength == 0 && !pause(struct{}{}) {
				return
			}
		}
	})
	defer stop()
	var s *Snapshot
	for s == nil {
		locked(func() {
			if _, more := next(); !more {
				s, c.copying = c.copying, nil
			}
		})
	}
	s.sort()
	return *s
}

// keepInSnapshot must see each task before it becomes final. It may see one twice.
func (c *Core) keepInSnapshot(t *task) {
	if s := c.copying; s != nil && t.ID < s.Next {
		s.Tasks = append(s.Tasks, t.Task)
	}
}

// size returns how many tasks a snapshot would hold.
func (c *Core) size() int { return len(c.history.ring) + len(c.tasks) }

// sort orders the unfinished tasks, which follow the final ones, and leaves one of each.
func (s *Snapshot) sort() {
	if first := slices.IndexFunc(s.Tasks, func(t Task) bool { return !t.State.Final() }); first >= 0 {
		unfinished := s.Tasks[first:]
		slices.SortFunc(unfinished, func(a, b Task) int { return cmp.Compare(a.ID, b.ID) })
		s.Tasks = s.Tasks[:first+len(slices.CompactFunc(unfinished, func(a, b Task) bool { return a.ID == b.ID }))]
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
