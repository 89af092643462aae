package queue

import (
	"slices"

	"sublet.example/sublet/container"
	"sublet.example/sublet/mono"
)

// blame tells whether a member's error is its own, or may have followed from the loss of a peer.
//
// The news of a kill can come long after the error that it caused, as that of a dead node does. So an error that would
// fail the group is left undecided while the other members are stopped, which a failure would need anyway. If one of
// them turns out to have been killed or refused, all run again. Otherwise each end counts as it is.
type blame struct {
	killedAt  mono.Time      // When a member was last killed. A new leader estimates it.
	lost      map[*task]bool // The members that were killed about then, or excused since. A start of the whole group empties it.
	refused   map[*task]bool // The members that were refused since their last end. A new leader has none.
	retried   []retriedError // Those of the last mendWithin, and perhaps more. A new leader has none.
	undecided int            // Members. Only [task.setUndecided] changes it.
}

// retriedError is an error for which a member has used one of its retries.
type retriedError struct {
	task *task
	at   mono.Time
}

func (b *blame) lateRetries(now mono.Time) []retriedError {
	return slices.DeleteFunc(b.retried, func(e retriedError) bool { return now.Sub(e.at) >= mendWithin || e.task.phase == gone })
}

// giveRetriesBack counts as kills the errors that a member's kill may have caused before it was heard of.
func (c *Core) giveRetriesBack(now mono.Time, killed *task) {
	g := killed.job.group
	for _, e := range g.lateRetries(now) {
		if t := e.task; t != killed && t.Retries > 0 {
			t.Retries, t.Kills, t.retryAt = t.Retries-1, t.Kills+1, 0
			c.counts.Kills++
			c.note(t)
		}
	}
	g.retried = nil
}

func (b *blame) noteKill(now mono.Time, t *task) {
	if now.Sub(b.killedAt) >= mendWithin {
		b.lost = nil
	}
	b.killedAt = now
	b.noteLoss(t)
}

func (b *blame) noteLoss(t *task) {
	if b.lost == nil {
		b.lost = map[*task]bool{}
	}
	b.lost[t] = true
}

// lostAnother reports whether a member has lately lost a peer.
func (b *blame) lostAnother(now mono.Time, t *task) bool {
	return now.Sub(b.killedAt) < mendWithin && len(b.lost) > oneIf(b.lost[t])
}

// wasKilled reports whether a task's last end was one that its peers can't help, and that it runs again after.
func (t *task) wasKilled() bool {
	return t.tries != nil && t.phase != collecting &&
		(t.End.Reason.Disrupted() || t.End.Cause == container.CauseHugePages || t.End.Reason == container.OverMemory)
}

func isError(end container.End) bool { return end.Reason == container.Exited && end.ExitCode != 0 }

// endedByGroup takes the end of a task's container, and reports whether that followed from the loss of another member:
// the scheduler stopped it, or it exited with an error soon after a kill. It then runs again as if it had been killed itself.
func (c *Core) endedByGroup(now mono.Time, t *task, r *container.Record) bool {
	g := t.job.group
	if g == nil {
		return false
	}
	delete(g.refused, t)
	switch end := r.End; {
	case t.cancelling || isCancel(r):
	case end.Reason.Disrupted() || end.Cause == container.CauseHugePages || t.mayGrow(r):
		g.noteKill(now, t)
		c.giveRetriesBack(now, t)
		c.excuseUndecided(now, g)
	case g.undecided > 0:
	case end.Reason == container.Stopped, isError(end) && g.state == stopping:
		return true
	case isError(end) && (g.lostAnother(now, t) || c.lacksKilledMember(t) || t.Container == r.ID && c.joinedLate(now, t)):
		if g.lost[t] && t.Container == r.ID { // Replacing members one by one does not mend it.
			c.stopGroup(g)
		}
		g.noteLoss(t)
		return true
	case isError(end) && t.Container == r.ID && c.lacksRefusedMember(g):
		c.stopGroup(g)
		return true
	}
	return false
}

// noteRefusal is for a task whose node did not start it. Its peers may have given up waiting for it.
func (c *Core) noteRefusal(now mono.Time, t *task) {
	g := t.job.group
	if g == nil || t.cancelling {
		return
	}
	if g.refused == nil {
		g.refused = map[*task]bool{}
	}
	g.refused[t] = true
	c.excuseUndecided(now, g)
}

// lacksRefusedMember reports whether one has no container, though no error of its own accounts for that.
func (c *Core) lacksRefusedMember(g *group) (lacks bool) {
	c.eachTaskOf(g.job, func(t *task) {
		lacks = lacks || t.phase.queued() && !t.cancelling && (g.refused[t] || t.tries == nil || !isError(t.End))
	})
	return lacks
}

// lacksEnd reports whether a task's last container is gone, and no end of it has counted.
func (t *task) lacksEnd() bool {
	return t.phase.queued() && t.tries != nil && t.Last != "" && !t.hasCounted(t.Last)
}

// noteForgotten follows the adoptions from a restored ledger. A member's container that it has forgotten is killed, and has no end.
// It also finds the unexplained stops that an earlier leader had yet to act on.
func (c *Core) noteForgotten(now mono.Time) {
	for _, g := range c.allGroups {
		c.eachTaskOf(g.job, func(t *task) {
			g.unexplained = g.unexplained || t.phase.queued() && t.endedUnexplained()
			if t.lacksEnd() {
				g.noteKill(now, t)
			}
		})
	}
}

// storeForgotten has those kills stored for the next leader, once the old ends have been read and none was theirs.
func (c *Core) storeForgotten(now mono.Time) {
	for _, g := range c.allGroups {
		if len(g.lost) == 0 || c.aheadByJob[g.job] != nil {
			continue
		}
		c.inTurn(now, func(mono.Time) {
			c.eachTaskOf(g.job, func(t *task) {
				if g.lost[t] && t.lacksEnd() {
					t.End = container.End{Reason: container.NodeLost, Detail: "the ledger was restored from a backup that lacks this container"}
					t.count(t.Last)
					c.note(t)
				}
			})
		})
	}
}

// joinedLate reports whether a member has lately been replaced beside peers that ran on, and that may take no newcomer.
// One that keeps killing itself has had its excuses.
func (c *Core) joinedLate(now mono.Time, t *task) (late bool) {
	if g := t.job.group; !g.lost[t] || now.Sub(g.killedAt) >= mendWithin || t.signalled == maxSignalled {
		return false
	}
	c.eachTaskOf(t.job, func(other *task) { late = late || other != t && other.phase == running })
	return late
}

// lacksKilledMember reports whether another member was killed, and has not run since. Unlike killedAt, that outlasts a takeover.
func (c *Core) lacksKilledMember(t *task) (lacks bool) {
	c.eachTaskOf(t.job, func(other *task) {
		lacks = lacks || other != t && other.wasKilled() && other.Last == other.counted
	})
	return lacks
}

func (t *task) isUndecided() bool { return t.tries != nil && t.undecided }

// setUndecided is for a task that has its tries.
func (t *task) setUndecided(undecided bool) {
	if g := t.job.group; g != nil {
		g.undecided += oneIf(undecided) - oneIf(t.undecided)
		t.undecided = undecided
	}
}

// awaitPeers takes an end that would be a task's last, and reports whether that is left undecided.
func (c *Core) awaitPeers(t *task) bool {
	if t.job.group == nil || t.cancelling || !isError(t.End) && t.End.Reason != container.Stopped {
		return false
	}
	t.Container, t.startedAt = "", 0
	t.setUndecided(true)
	c.setPhase(t, held)
	c.note(t)
	return true
}

// excuseUndecided counts the undecided ends as kills.
func (c *Core) excuseUndecided(now mono.Time, g *group) {
	if g.undecided == 0 {
		return
	}
	c.eachTaskOf(g.job, func(t *task) {
		if t.isUndecided() {
			c.excuse(t)
			c.runAgain(now, t)
		}
	})
}

// excuse is also for an undecided task that has had a later container: an earlier leader has excused it.
func (c *Core) excuse(t *task) {
	if !t.isUndecided() {
		return
	}
	t.setUndecided(false)
	t.Kills++
	c.counts.Kills++
	c.requeue(t)
	c.note(t)
}

// failGroup is for one that has undecided members, and no container left whose end could excuse them.
func (c *Core) failGroup(now mono.Time, g *group) {
	c.eachTaskOf(g.job, func(t *task) { c.cancel(now, t.id) })
}
