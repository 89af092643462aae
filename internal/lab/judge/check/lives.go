package check

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/history"
)

// lives follows each id that was asked of the node or ran on it, until both sides have finished with it.
type lives struct {
	open    map[container.ID]*life
	running []*life   // Oldest first.
	paused  []*life   // Those of the running that have ever been paused.
	pausing []*pauses // Of those that were paused in this step.
	past    recent[fate]
}

// fate is all that is remembered of a finished id.
type fate struct {
	ran, acknowledged, refused bool
	reported                   end // Zero until the scheduler is told of an end.
}

type end struct {
	reason container.Reason
	code   int32
}

func (e end) String() string { return fmt.Sprintf("%v (code %d)", e.reason, e.code) }

type life struct {
	fate
	id   container.ID
	size grant.Resources

	startedAt time.Duration
	ranUntil  time.Duration // Set with actual.
	actual    end           // The machine's record. Zero while it runs.
	present   bool          // Started, and not yet gone.
	excused   bool          // Stopped in time after a pause.
	pastLease latch
	pauses    *pauses // Nil if it was never paused.
	share     *share  // Nil unless the pool overcommits.

	changedAt  time.Duration // When it was acknowledged, started or went, whichever was last.
	reportedAt time.Duration
	inView     bool // Counted in the scheduler's allocations.
}

// get returns an id's life, reopened from the past if need be. close must follow.
func (ls *lives) get(id container.ID) *life {
	l := ls.open[id]
	if l == nil {
		l = &life{id: id, changedAt: never, ranUntil: never}
		l.fate, _ = ls.past.get(id)
		ls.open[id] = l
	}
	return l
}

// close moves a life to the past, once neither side has more to say.
func (ls *lives) close(l *life) {
	if !l.present && (l.refused || l.reported != end{}) {
		delete(ls.open, l.id)
		ls.past.put(l.id, l.fate)
	}
}

func (n *Node) started(e *history.Event) {
	n.found.Starts++
	n.checkAdmission(e)
	l := n.lives.get(e.ID)
	switch {
	case l.ran:
		n.violate(Duplicated, e.At, "%q started a second time", e.ID)
	case l.refused:
		n.violate(Duplicated, e.At, "%q started although it was refused", e.ID)
	}
	if l.present {
		return
	}
	l.ran, l.present, l.actual, l.startedAt, l.changedAt = true, true, end{}, e.At, e.At
	if !l.inView {
		l.size = e.Size
	}
	n.lives.running = append(n.lives.running, l)
	n.grant.allocated = n.grant.allocated.Add(l.size)
	if n.overcommits() {
		l.share = new(share)
		n.checkOvercommit(e)
	}
}

func (n *Node) died(e *history.Event) {
	l := n.lives.open[e.ID]
	if l == nil || !l.present || l.actual != (end{}) {
		return
	}
	if n.condition != history.Off {
		n.checkLeaseCoversWork(e.At)
	}
	n.lives.running = slices.DeleteFunc(n.lives.running, func(r *life) bool { return r == l })
	n.endPauses(l)
	n.bounds.readings.death = true
	l.actual, l.ranUntil = end{e.Reason, e.ExitCode}, e.At
	if n.waking(e.At) && l.startedAt <= n.stoppedAt {
		l.ranUntil = n.stoppedAt
		n.excuse(l)
	}
	n.checkReportedEnd(l)
}

// excuse lets a dead container hold its room until it is gone, although a pause has let the fade overtake it.
func (n *Node) excuse(l *life) {
	if !l.excused {
		l.excused, n.bounds.dying = true, n.bounds.dying.Add(l.size)
	}
}

// excuseDying excuses the containers that a pause caught between their death and their going.
func (n *Node) excuseDying() {
	for _, l := range n.lives.open {
		if l.present && l.actual != (end{}) {
			n.excuse(l)
		}
	}
}

func (n *Node) gone(e *history.Event) {
	l := n.lives.open[e.ID]
	if l == nil || !l.present {
		return
	}
	l.present, l.changedAt, n.bounds.readings.death = false, e.At, true
	if l.excused {
		l.excused, n.bounds.dying = false, n.bounds.dying.Sub(l.size)
	}
	n.grant.allocated = n.grant.allocated.Sub(l.size)
	n.grant.follow(e.At)
	n.lives.close(l)
}

func (n *Node) requested(e *history.Event) {
	l := n.lives.get(e.ID)
	if !l.ran && !l.inView {
		l.size = e.Size
	}
	n.lives.close(l)
}

func (n *Node) answered(e *history.Event) {
	if e.Outcome == api.Refused {
		n.refused(e)
	}
	if e.Outcome != api.Acknowledged {
		return
	}
	l := n.lives.get(e.ID)
	defer n.lives.close(l)
	if l.acknowledged {
		return
	}
	n.found.Acknowledged++
	l.acknowledged, l.changedAt = true, max(l.changedAt, e.At)
	if l.refused {
		n.violate(Duplicated, e.At, "%q was refused, and then acknowledged", e.ID)
	} else if l.reported == (end{}) {
		l.inView, n.view.allocated = true, n.view.allocated.Add(l.size)
		n.checkSchedulersView(e.At)
	}
}

func (n *Node) refused(e *history.Event) {
	l := n.lives.get(e.ID)
	switch {
	case l.refused:
	case l.ran:
		n.violate(Duplicated, e.At, "%q was refused (%v) although it ran", e.ID, e.Refusal)
	case l.acknowledged || l.reported != end{}:
		n.violate(Duplicated, e.At, "%q was refused (%v) after it was acknowledged or reported ended", e.ID, e.Refusal)
	}
	l.refused = true
	n.leaveView(l)
	n.lives.close(l)
}

func (n *Node) settled(e *history.Event) {
	if e.Refusal != 0 {
		n.refused(e)
		return
	}
	l, told := n.lives.get(e.ID), end{e.Reason, e.ExitCode}
	switch {
	case e.Reason == 0:
		n.violate(Lost, e.At, "%q was reported ended with no reason", e.ID)
	case l.reported == told:
	case l.reported != end{}:
		n.violate(Duplicated, e.At, "%q was reported ended twice: %v, then %v", e.ID, l.reported, told)
	case l.refused:
		n.violate(Duplicated, e.At, "%q was refused, and then reported ended: %v", e.ID, told)
	case !l.ran && told.reason == container.Exited && !l.size.IsZero():
		n.violate(Lost, e.At, "%q was reported to have exited, but the machine never ran it", e.ID)
	}
	if l.reported == (end{}) {
		l.reported, l.reportedAt = told, e.At
		n.checkReportedEnd(l)
	}
	n.leaveView(l)
	n.lives.close(l)
}

func (n *Node) leaveView(l *life) {
	if l.inView {
		l.inView, n.view.allocated = false, n.view.allocated.Sub(l.size)
		n.view.over = n.view.over && latch(!n.view.allocated.Fits(n.view.amount))
	}
}

// checkReportedEnd compares the end that the scheduler was told with the machine's, once there are both.
// Only node_lost may differ: it says that the true end is unknown.
func (n *Node) checkReportedEnd(l *life) {
	switch {
	case l.reported == end{} || l.actual == end{}:
	case l.ranUntil > l.reportedAt+n.run.ClockError:
		n.violate(OutlivedLease, l.reportedAt, "%q ran until %v, after it was reported ended (%v)", l.id, ms(l.ranUntil), l.reported.reason)
	case l.reported.reason == container.NodeLost:
	case l.reported.reason != l.actual.reason || l.actual.reason == container.Exited && l.reported.code != l.actual.code:
		n.violate(Duplicated, l.reportedAt, "%q ended on the machine as %v, and was reported as %v", l.id, l.actual, l.reported)
	}
}

// checkLost fires lost for each container whose outcome is overdue at the scheduler when the run finishes.
func (n *Node) checkLost(finish time.Duration) {
	if len(n.lives.open) == 0 {
		return
	}
	t := n.faults.now.Load()
	healed, wait := t.endsDue(n.index), endDue+t.standingDelay()
	for _, id := range slices.Sorted(maps.Keys(n.lives.open)) {
		l := n.lives.open[id]
		switch {
		case l.reported != end{}:
			if l.actual == (end{}) && (!n.waking(finish) || n.stoppedAt > l.reportedAt) {
				n.violate(OutlivedLease, l.reportedAt, "%q was reported ended (%v), and still ran when the run finished", id, l.reported.reason)
			}
		case l.refused, !l.ran && !l.acknowledged, l.present && l.acknowledged:
		case finish < healed:
			n.found.Unsettled++
		case finish < l.changedAt+wait:
		case !n.grant.linked && finish < n.unlinkedAt+endDueLost:
			n.found.Stranded++
		case !l.acknowledged:
			n.violateUnlessStarved(Lost, l.changedAt, "%q ran here, but the scheduler never had its acknowledgement or its end from this node", id)
		case l.ran:
			n.violateUnlessStarved(Lost, l.changedAt, "%q ended as %v, and the scheduler never had the report", id, l.actual)
		default:
			n.violateUnlessStarved(Lost, l.changedAt, "%q was acknowledged, but never ran and was never reported ended", id)
		}
	}
}
