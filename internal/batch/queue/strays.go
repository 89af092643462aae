package queue

import (
	"sublet.example/sublet/container"
	"sublet.example/sublet/mono"
)

// strays has this queue's unfinished containers whose tasks can't own one, as they are final, unknown, or having their output
// read. A queue finds them if it was restored, or had not stored that some output was lost. Each becomes its task's own if that
// is to run again, and is stopped if that ends or is cancelled. Until then it counts against its job's max_running.
type strays map[TaskID]*container.Record

func (c *Core) addStray(id TaskID, r *container.Record) {
	if c.strays[id] == nil {
		c.countStray(id, 1)
	}
	c.strays[id] = r
}

// dropStray is for a task that has one.
func (c *Core) dropStray(id TaskID) {
	delete(c.strays, id)
	c.countStray(id, -1)
}

func (c *Core) stopStray(id TaskID, why container.StopReason) {
	if stray := c.strays[id]; stray != nil {
		c.stops = append(c.stops, stop{stray.ID, why})
	}
}

// adoptStray is for a task that is to run again. It reports whether that has a container already.
func (c *Core) adoptStray(now mono.Time, t *task) bool {
	stray := c.strays[t.id]
	switch {
	case stray == nil:
		return false
	case t.tries != nil && t.hasCounted(stray.ID):
		c.awaitGivenUp(t, stray)
	default:
		c.adopt(now, stray)
	}
	c.dropStray(t.id)
	return true
}

// forgetStray takes the end or the refusal of any container.
func (c *Core) forgetStray(id container.ID) {
	if len(c.strays) == 0 {
		return
	}
	if _, task := TaskOf(id); c.strays[task] != nil && c.strays[task].ID == id {
		c.dropStray(task)
	}
}

// endStray takes the end of a later container of a task whose output is being read. It counts only for what it used.
func (c *Core) endStray(now mono.Time, t *task, r *container.Record) {
	if r.State == container.Ended {
		c.account(now, t, r)
		t.count(r.ID)
		c.note(t)
	}
}
