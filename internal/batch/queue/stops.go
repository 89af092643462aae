package queue

import (
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/mono"
)

// The ledger keeps the reason of each stop, so a queue that lacks a cancel learns of it there, and takes no stop of its
// own for one. A stop with no reason is read as 0.4.0 reads it: as a restart in a group, and as a cancel elsewhere.
// But see heedWholeStop.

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

// heedWholeStop takes each end that has yet to count, and cancels a group whose members were all stopped together with no reason.
// That was no restart: a restart is for a member that lacks a container, and the next one follows another kind of end, or mendWithin.
// A step is left out, since a restored queue stops the whole of one that is early.
func (c *Core) heedWholeStop(now mono.Time, t *task, e ending) {
	g := t.job.group
	if g == nil {
		return
	}
	if e.End.Reason != container.Stopped || e.StopReason != 0 || e.EndedAt == 0 || e.ranAgain || t.cancelling || len(t.job.row.GetAwaited()) > 0 {
		g.stopped = nil
		return
	}
	endedAt := time.Unix(e.EndedAt, 0)
	if g.stopped == nil || endedAt.Sub(g.stoppedAt).Abs() >= mendWithin/2 { // The rest allows for the ledger's clock.
		g.stopped, g.stoppedAt = map[TaskID]bool{}, endedAt
	}
	if g.stopped[t.id] = true; len(g.stopped) < int(t.job.row.GetJob().GetTasks()) {
		return
	}
	g.stopped, t.dismissed = nil, true
	c.markCancelling(t)
	c.eachTaskOf(t.job, func(member *task) { c.Cancel(now, member.id) })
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
