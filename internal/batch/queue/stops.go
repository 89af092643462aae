package queue

import (
	"slices"

	"sublet.example/sublet/container"
	"sublet.example/sublet/mono"
)

// The ledger keeps the reason of each stop, so a queue that lacks a cancel learns of it there, and takes no stop of its
// own for one. A stop with no reason, as up to 0.4.0, counts as a cancel, which a retry of the job undoes.

// unexplainedStop is the detail of such an end in a group. It is stored, and so tells the next leader too.
const unexplainedStop = "a release before 0.5.0 stopped it, and did not record whether for a cancel or a restart. 'sublet job retry' runs it again"

type stop struct {
	id  container.ID
	why container.StopReason
}

// stop has one of a task's containers stopped at the next Ready.
func (c *Core) stop(t *task, id container.ID) { c.stops = append(c.stops, stop{id, t.stopReason()}) }

func (t *task) stopReason() container.StopReason {
	switch {
	case !t.cancelling:
		return container.StopAttempt
	case t.job.cancelledWhole:
		return container.StopJob
	case t.job.group != nil && !t.dismissed && t.job.row.GetJob().GetFailed() > 0: // It shares the fate of its peer, which a restore may run again.
		return container.StopAttempt
	case !t.dismissed && t.job.row.GetJob().GetCancelledBy() != 0: // Or that of an earlier step.
		return container.StopAttempt
	}
	return container.StopTask
}

// isCancel goes only by a container that ran. A task does not count its refusals, so one of those may be from before a retry.
func isCancel(r *container.Record) bool {
	return r.StopReason >= container.StopTask && (r.State == container.Running || r.State == container.Ended)
}

// isOwnStop reports whether a container ended because the scheduler gave it up.
func isOwnStop(r *container.Record) bool {
	return r.End.Reason == container.Stopped && r.StopReason == container.StopAttempt
}

// heedCancel takes a task's newest container, if that has yet to count.
func (c *Core) heedCancel(t *task, r *container.Record) {
	if !isCancel(r) {
		return
	}
	if !t.cancelling || !t.dismissed && t.job.row.GetKeepsSpecs() { // It may be going with an earlier step, or a peer.
		t.dismissed = t.job.Listed
		c.markCancelling(t)
		c.note(t)
	}
	if r.StopReason == container.StopJob && t.job.Listed {
		c.heedJobCancel(t.job)
	}
}

// heedUnexplainedStop takes an end that has just become its task's last.
func (c *Core) heedUnexplainedStop(t *task, e ending) {
	g := t.job.group
	if g != nil && g.state != stopping && e.End.Reason == container.Stopped && e.StopReason == 0 && !e.ranAgain && !t.cancelling {
		t.End.Detail, g.unexplained = unexplainedStop, true
		c.touchGroup(g)
	}
}

func (t *task) endedUnexplained() bool { return t.tries != nil && t.End.Detail == unexplainedStop }

// cancelUnexplained waits for a group's turn, when all of its ends have counted. A member that had no container left no
// record of its cancel, so it goes too, unless a peer that runs on shows that not all were stopped.
func (c *Core) cancelUnexplained(now mono.Time, g *group) {
	g.unexplained = false
	all := g.withContainer() == 0
	c.eachTaskOf(g.job, func(t *task) {
		if t.phase.queued() && (all || t.endedUnexplained()) {
			c.Cancel(now, t.id)
		}
	})
}

func (c *Core) heedJobCancel(j *job) {
	if !j.cancelledWhole && !slices.Contains(c.cancelledJobs, j) {
		j.cancelFound, c.cancelledJobs = true, append(c.cancelledJobs, j)
	}
}

// owesCancels reports whether the ledger has shown any that are yet to be repeated.
func (c *Core) owesCancels() bool { return len(c.finalCancels)+len(c.cancelledJobs) > 0 }

// repeatJobCancels is for the tasks that had no container to stop. It waits until all of a job's ends have counted.
func (c *Core) repeatJobCancels(now mono.Time) {
	jobs := c.cancelledJobs
	c.cancelledJobs = nil
	for _, j := range jobs {
		if c.aheadByJob[j] != nil {
			c.cancelledJobs = append(c.cancelledJobs, j)
		} else {
			c.inTurn(now, func(now mono.Time) { c.CancelJob(now, j.ID) })
		}
	}
}
