package queue

import (
	"cmp"
	"slices"

	"sublet.example/sublet/internal/batch/placement"
)

// slots is a job's max_running. Only the tasks that have a slot are in line, so the others cost placement nothing.
// None of it is stored: it follows from the tasks' phases, and from the strays.
type slots struct {
	limit, taken uint32
	strays       uint32 // Each of the job's has a slot too, besides those that are taken.
	// These have each capped task, and some that no longer are. Those that came out of order have had a slot before, and go first.
	returned, inOrder []*task
	series            placement.Series
	listed            bool // It is in jobs.unfilled.
}

// hasSlot reports whether a task counts against its job's max_running. One that backs off leaves its slot to another.
func (p phase) hasSlot() bool { return p == ready || p >= loading }

// countSlot is setPhase's part for a job that has slots.
func (c *Core) countSlot(t *task, from, to phase) {
	s := t.job.slots
	s.taken += uint32(oneIf(to.hasSlot()) - oneIf(from.hasSlot()))
	if to == capped {
		s.add(t)
	}
	c.listUnfilled(s)
}

// openSlots is openJob's part for a job that has a max_running. A job that a retry opens again may have strays.
func (c *Core) openSlots(j *job, limit uint32) {
	j.slots = &slots{limit: limit}
	i, _ := c.findLimited(j.ID)
	if c.limited = slices.Insert(c.limited, i, j); len(c.strays) == 0 {
		return
	}
	for i := range j.row.GetJob().GetTasks() {
		j.slots.strays += uint32(oneIf(c.strays[j.ID+TaskID(i)] != nil))
	}
}

func (c *Core) closeSlots(j *job) {
	if i, found := c.findLimited(j.ID); found {
		c.limited = slices.Delete(c.limited, i, i+1)
	}
}

func (c *Core) findLimited(id TaskID) (int, bool) {
	return slices.BinarySearchFunc(c.limited, id, func(j *job, id TaskID) int { return cmp.Compare(j.ID, id) })
}

// countStray takes a change in the number of a task's strays. That task may be final.
func (c *Core) countStray(id TaskID, change int) {
	next, _ := c.findLimited(id + 1)
	if next == 0 {
		return
	}
	if j := c.limited[next-1]; id < j.ID+TaskID(j.row.GetJob().GetTasks()) {
		j.slots.strays += uint32(change)
		c.listUnfilled(j.slots)
	}
}

func (c *Core) listUnfilled(s *slots) {
	if s.canFill() && !s.listed {
		s.listed, c.unfilled = true, append(c.unfilled, s)
	}
}

// fillSlots gives the free slots to the tasks with the lowest indexes.
func (c *Core) fillSlots() {
	if len(c.unfilled) == 0 {
		return
	}
	for _, s := range c.unfilled {
		for s.canFill() {
			if t := s.next(); t.phase == capped {
				c.setPhase(t, ready)
				c.placer.AddTo(&s.series, &t.ticket, t, t.shape)
			}
		}
		s.listed = false
	}
	clear(c.unfilled)
	c.unfilled = c.unfilled[:0]
}

// overCap reports whether a job has given out too many slots. A new leader gives them out before it knows which tasks run.
func (j *job) overCap() bool { return j.slots != nil && j.slots.used() > j.slots.limit }

func (s *slots) add(t *task) {
	if len(s.inOrder) == 0 || s.inOrder[len(s.inOrder)-1].id < t.id {
		s.inOrder = append(s.inOrder, t)
	} else {
		s.returned = append(s.returned, t)
	}
}

func (s *slots) used() uint32 { return s.taken + s.strays }

func (s *slots) canFill() bool { return s.used() < s.limit && len(s.returned)+len(s.inOrder) > 0 }

func (s *slots) next() *task {
	from := &s.inOrder
	if len(s.returned) > 0 {
		from = &s.returned
	}
	t := (*from)[0]
	(*from)[0], *from = nil, (*from)[1:]
	return t
}
