package queue

import (
	"slices"

	"sublet.example/sublet/container"
)

// A restored queue may find a step's containers, and yet lack the success that let those start. The earlier job then runs again, and may
// write what they read. So such a container is early: its end is no result, and its task runs again once that job has ended.
type early struct {
	aheadOfTurn []*job    // They had a container while they waited. Whether that is early may show only once some output is lost.
	givenUp     []givenUp // Oldest first.
}

// givenUp is an early container. It is stopped once that is stored, or the next leader would take its end for a cancellation.
type givenUp struct {
	id      container.ID
	vouched uint64 // The change that stores it has a higher one.
}

// isEarly reports whether a job waits for one that has a task yet to start.
func (c *Core) isEarly(j *job) bool {
	return slices.ContainsFunc(j.row.GetJob().GetAfter(), func(id uint64) bool {
		other := c.open[TaskID(id)]
		return other != nil && (other.unfinished() > other.running || other.row.GetRevival() != nil)
	})
}

func (j *job) waits() bool { return len(j.row.GetJob().GetAfter()) > 0 }

// watchIfWaiting is for a job that has adopted a container.
func (c *Core) watchIfWaiting(j *job) {
	if j.waits() && !slices.Contains(c.aheadOfTurn, j) {
		c.aheadOfTurn = append(c.aheadOfTurn, j)
	}
}

// giveUpEarly comes before any task is placed.
func (c *Core) giveUpEarly() {
	c.aheadOfTurn = slices.DeleteFunc(c.aheadOfTurn, func(j *job) bool {
		if !c.isEarly(j) {
			return !j.waits()
		}
		c.eachTaskOf(j, func(t *task) {
			if t.phase == running && !t.hasCounted(t.Container) {
				t.Kills++
				t.count(t.Container)
				c.note(t)
				c.givenUp = append(c.givenUp, givenUp{t.Container, c.vouched})
			}
		})
		return true
	})
	for ; len(c.givenUp) > 0 && c.givenUp[0].vouched < c.saved.vouched; c.givenUp = c.givenUp[1:] {
		c.stops = append(c.stops, c.givenUp[0].id)
	}
}

// awaitGivenUp stops a container whose end will not count, and has its task wait for that.
func (c *Core) awaitGivenUp(t *task, r *container.Record) {
	c.stops = append(c.stops, r.ID)
	t.Container, t.Node = r.ID, r.Node
	c.setPhase(t, running)
}
