package queue

import (
	"cmp"
	"slices"

	"sublet.example/sublet/container"
	"sublet.example/sublet/mono"
)

// A restored queue may find a step's containers, and yet lack the end that let those start. The earlier job then runs again, or shows as
// failed until it is retried, and may write what they read. So such a container is early: its end is no result, and its task waits for
// that job anew. While the earlier job's output is being read, which may yet be lost, that is not known.
type early struct {
	aheadOfTurn []*aheadOfTurn        // By id, so each comes after those that it awaits.
	aheadByJob  map[*job]*aheadOfTurn // The same.
	givenUp     []givenUp             // Oldest first.
	endsRead    int                   // While some job was ahead.
	latestEnd   map[TaskID]int        // What endsRead was at the last of those of each job.
}

type heldEnd struct {
	ending
	number int // See endsRead.
}

// aheadOfTurn is a job that has had a container, though it awaits an open one, or is doomed.
type aheadOfTurn struct {
	job  *job
	ends []heldEnd // They have yet to count, so the next session reads them again.
}

// givenUp is an early container. It is stopped once that is stored, since a ledger that is not yet upgraded keeps no reason.
type givenUp struct {
	id      container.ID
	vouched uint64 // The change that stores it has a higher one.
}

// awaits reports whether a job waits for an open one that passes a test.
func (c *Core) awaits(j *job, passes func(*job) bool) bool {
	return slices.ContainsFunc(j.row.GetJob().GetAfter(), func(id uint64) bool {
		other := c.open[TaskID(id)]
		return other != nil && passes(other)
	})
}

func anyJob(*job) bool { return true }

func (c *Core) lacksTurn(j *job) bool { return c.awaits(j, anyJob) || c.doomed(j) }

// runsAgain reports whether it is certain that more must run before a job ends. known has the answers so far.
func (c *Core) runsAgain(j *job, known map[*job]bool) bool {
	runs, ok := known[j]
	switch {
	case ok, j.unfinished() == j.collecting, c.aheadByJob[j] != nil, c.mayBeCutShort(j):
	default:
		runs = !c.awaits(j, anyJob) || c.awaitsRerun(j, known)
	}
	known[j] = runs
	return runs
}

func (c *Core) awaitsRerun(j *job, known map[*job]bool) bool {
	return c.awaits(j, func(other *job) bool { return c.runsAgain(other, known) })
}

// mayBeCutShort reports whether a job's queued tasks may be about to be cancelled.
func (c *Core) mayBeCutShort(j *job) bool {
	return c.doomed(j) || j.row.GetCancelling() || slices.Contains(c.cancelledJobs, j) || j.group != nil && j.group.undecided > 0
}

func (e *early) holdsEnds() bool {
	return slices.ContainsFunc(e.aheadOfTurn, func(a *aheadOfTurn) bool { return len(a.ends) > 0 })
}

// noteIfAhead is for a job that has had a container. It returns nil if that was in its turn.
func (c *Core) noteIfAhead(j *job) *aheadOfTurn {
	a := c.aheadByJob[j]
	if a == nil && c.lacksTurn(j) {
		if a = (&aheadOfTurn{job: j}); c.aheadByJob == nil {
			c.aheadByJob = map[*job]*aheadOfTurn{}
		}
		i, _ := slices.BinarySearchFunc(c.aheadOfTurn, j.ID, func(other *aheadOfTurn, id TaskID) int { return cmp.Compare(other.job.ID, id) })
		c.aheadOfTurn, c.aheadByJob[j] = slices.Insert(c.aheadOfTurn, i, a), a
	}
	return a
}

// noteOrder takes each end in the ledger's order.
func (e *early) noteOrder(t *task, r *container.Record) {
	if len(e.aheadOfTurn) == 0 {
		e.latestEnd = nil
		return
	}
	if e.endsRead++; e.latestEnd == nil {
		e.latestEnd = map[TaskID]int{}
	}
	if t.job.Listed && r.State == container.Ended && !t.hasCounted(r.ID) && t.phase != collecting { // See endStray.
		e.latestEnd[t.job.ID] = e.endsRead
	}
}

// markOvertaken marks as early the ends that one of an awaited job has followed. An earlier restore has repeated that job.
// A step that was to follow any outcome may have come before a retry instead, so its end stands unless it was repeated too.
func (c *Core) markOvertaken(a *aheadOfTurn) {
	var needed, awaited int
	for _, id := range a.job.row.GetAwaited() {
		latest := c.latestEnd[TaskID(id)]
		if awaited = max(awaited, latest); !slices.Contains(a.job.row.GetJob().GetAfterAny(), id) {
			needed = max(needed, latest)
		}
	}
	endedAgain := map[*task]bool{}
	for i, e := range slices.Backward(a.ends) {
		if t := c.taskOf(e.ID); t != nil && e.State == container.Ended {
			a.ends[i].early = e.number < needed || e.number < awaited && (e.ranAgain || endedAgain[t])
			endedAgain[t] = true
		}
	}
}

// judgeAhead decides on each job that is ahead of its turn, once that can be done.
func (c *Core) judgeAhead(now mono.Time) {
	known := map[*job]bool{}
	for i := 0; i < len(c.aheadOfTurn) && !c.behind(); {
		a := c.aheadOfTurn[i]
		isEarly := c.doomed(a.job) || c.awaitsRerun(a.job, known)
		if !isEarly && c.awaits(a.job, anyJob) {
			i++
			continue
		}
		c.aheadOfTurn = slices.Delete(c.aheadOfTurn, i, i+1)
		delete(c.aheadByJob, a.job)
		c.markOvertaken(a)
		for _, e := range a.ends {
			c.inTurn(now, func(now mono.Time) {
				c.forgetStray(e.ID) // An earlier one of these ends may have made it one.
				if t := c.taskOf(e.ID); t != nil {
					e.early = (e.early || isEarly) && (outcome(e.End) != Cancelled || isOwnStop(e.Record) && !t.cancelling)
					c.countEnd(now, t, e.ending)
				} else if !e.ranAgain {
					c.heedFinalCancel(e.Record)
				}
			})
		}
		if isEarly {
			c.eachTaskOf(a.job, c.giveUp)
		}
	}
	for ; len(c.givenUp) > 0 && c.givenUp[0].vouched < c.saved.vouched; c.givenUp = c.givenUp[1:] {
		c.stops = append(c.stops, stop{c.givenUp[0].id, container.StopAttempt})
	}
}

func (c *Core) giveUp(t *task) {
	if t.phase == running && !t.hasCounted(t.Container) {
		t.Kills++
		t.count(t.Container)
		c.note(t)
		c.givenUp = append(c.givenUp, givenUp{t.Container, c.vouched})
	}
}

// awaitGivenUp stops a container whose end will not count, and has its task wait for that.
func (c *Core) awaitGivenUp(t *task, r *container.Record) {
	c.stop(t, r.ID)
	t.Container, t.Node = r.ID, r.Node
	c.setPhase(t, running)
}
