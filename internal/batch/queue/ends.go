package queue

import (
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/retry"
	"sublet.example/sublet/mono"
)

// Ended finishes a task, or puts it back in line if its container was disrupted or its job retries it.
func (c *Core) Ended(now mono.Time, r *container.Record) {
	if c.foresee(r); c.behind() || c.awaitsHindsight() {
		kept := *r
		c.later = append(c.later, func(now mono.Time) { c.takeEnd(now, &kept) })
	} else {
		c.takeEnd(now, r)
	}
}

func (c *Core) takeEnd(now mono.Time, r *container.Record) {
	t := c.taskOf(r.ID)
	if c.forgetStray(r.ID); t == nil {
		c.heedFinalCancel(r)
		return
	}
	ranAgain := c.ranAgain(t, r.ID)
	ahead := c.noteIfAhead(t.job)
	if c.noteOrder(t, r); ahead != nil {
		ahead.ends = append(ahead.ends, heldEnd{ending{Record: new(*r), ranAgain: ranAgain}, c.endsRead})
	} else {
		c.countEnd(now, t, ending{Record: r, ranAgain: ranAgain})
	}
}

// ending is a container's end, with the reasons for which it may not be its task's last.
type ending struct {
	*container.Record
	ranAgain, early bool
}

func (c *Core) countEnd(now mono.Time, t *task, e ending) {
	r, present := e.Record, t.Container == e.ID
	if t.hasCounted(r.ID) {
		if present {
			c.runAgain(now, t)
		}
		return
	}
	if !e.ranAgain {
		c.heedCancel(t, r)
	}
	if t.phase == collecting {
		c.endStray(now, t, r)
		return
	}
	if r.State == container.Refused {
		if present {
			c.refused(now, t, r.Refusal)
		}
		t.noteDisallowed(r.Disallowed)
		return
	}
	if hasAllRetries(t, r.ID) {
		t.Retries = 0
	}
	c.excuse(t)
	c.markStarted(t)
	c.jobStarted(now, t.job)
	t.renewHope(now)
	r = t.blameForSignals(r)
	c.account(now, t, r)
	c.recordEnd(t, r)
	c.learnRunTime(now, t, r)
	t.count(r.ID)
	c.noteSaver(t, r)
	if t.End = r.End; t.Container == "" {
		t.Last = r.ID
	}
	c.heedUnexplainedStop(t, e)
	if present {
		c.noteVacated(now, t)
	}
	c.learnPages(now, t, r)
	givenUp := isOwnStop(r) && t.job.group == nil && !t.cancelling
	if givenUp || c.endedByGroup(now, t, r) || r.End.Reason.Disrupted() || t.learnOutgrowth(r.End) || e.early {
		c.countKill(now, t, present)
		return
	}
	c.passRoomOn(t)
	if c.retryFailed(now, t, r, present) {
		return
	}
	if e.ranAgain && outcome(r.End) != Succeeded { // As in reviveTask.
		t.Retries, t.strikes = 0, strikes{}
		c.note(t)
		return
	}
	if !present && t.Container != "" {
		c.addStray(t.id, &container.Record{ID: t.Container, Node: t.Node})
	}
	t.Last, t.Node = r.ID, r.Node
	if !c.awaitPeers(t) {
		c.conclude(now, t)
	}
}

// countKill is for an end after which a task runs again, unless it is cancelled.
func (c *Core) countKill(now mono.Time, t *task, present bool) {
	t.Kills++
	c.counts.Kills++
	switch {
	case present:
		c.retryKilled(now, t)
	case t.cancelling && t.phase.queued() && c.session != nil: // Its end was held back until after endCancelled.
		c.cancelQueued(now, t)
	default:
		c.note(t)
	}
}

// conclude makes a task's end its last.
func (c *Core) conclude(now mono.Time, t *task) {
	if t.End.OutputOnNode && (t.job.Listed || t.keepsOutput) {
		c.collect(now, t)
		return
	}
	c.finish(now, t, outcome(t.End))
}

// blameForSignals returns an end as it counts: as the task's own exit, once too many of its commands have died of a signal.
func (t *task) blameForSignals(r *container.Record) *container.Record {
	if r.End.Cause != container.CauseSignal {
		return r
	}
	t.signalled = min(t.signalled+1, maxSignalled)
	own := *r
	own.End = retry.AfterSignals(r.End, int(t.signalled))
	return &own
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

// runAgain puts back in line a task whose container is gone, unless the task was cancelled meanwhile.
func (c *Core) runAgain(now mono.Time, t *task) {
	if t.cancelling {
		c.finish(now, t, Cancelled)
		return
	}
	c.requeue(t)
}

// requeue puts a task that has no container any more at the front of its lane.
func (c *Core) requeue(t *task) {
	if t.tries != nil {
		t.Container, t.Node, t.startedAt = "", "", 0
	}
	c.enqueue(t, c.placer.Return)
}
