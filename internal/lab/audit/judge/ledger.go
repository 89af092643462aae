//go:build linux

package judge

import (
	"slices"
	"time"

	"sublet.example/sublet/internal/lab/audit/record"
)

// startedOnce: an id starts at most once, with the spec and on a node that it was asked for.
func startedOnce(f *facts, r *Result) {
	for _, s := range f.stories {
		if s.lastRan == 0 {
			continue
		}
		r.count(slices.ContainsFunc(s.asks, func(ask timed[record.Ask]) bool { return ask.is.Node != s.node }))
		for i, life := range s.lives {
			if life.is.Started && (i > 0 || life.is.Rival) {
				r.violate(life.at, "%s started on %s, again or under a second spec", s.id, life.is.Node)
			}
		}
		if s.key == "" && !slices.ContainsFunc(s.asks, func(ask timed[record.Ask]) bool { return ask.is.Node == s.node }) {
			r.violate(s.admitted, "%s ran on %s, where nobody had asked for it", s.id, s.node)
		}
	}
}

func refusedNeverRuns(f *facts, r *Result) {
	for _, s := range f.stories {
		r.count(s.refused != never)
		if s.refused != never && s.lastAlive != 0 {
			r.violate(s.refused, "%s was refused, and ran on %s", s.id, s.node)
		}
	}
}

// oneAnswer: every definite answer and record of an id agrees, and a second spec is never acknowledged.
func oneAnswer(f *facts, r *Result) {
	for _, s := range f.stories {
		definite := 0
		for _, a := range s.answers {
			switch answer := a.is; {
			case answer.Rival && answer.Outcome == record.Acknowledged:
				r.violate(a.at, "%s was acknowledged under a second spec", s.id)
			case !answer.Rival && (answer.Outcome == record.Conflict || answer.Outcome == record.Expired):
				r.violate(a.at, "%s got %s, though its spec was the same and its cursor recent", s.id, answer.Outcome)
			case answer.Outcome == record.Acknowledged && (s.refused != never || answer.Node != s.node):
				r.violate(a.at, "%s was acknowledged on %s, but was refused or was on %s", s.id, answer.Node, s.node)
			case answer.Outcome == record.Refused && s.endedAs(record.StateEnded):
				r.violate(a.at, "%s was refused, but its record says that it may have run", s.id)
			case answer.Outcome == record.Acknowledged || answer.Outcome == record.Refused:
				definite++
			}
		}
		r.count(definite > 1)
	}
}

func (s *story) endedAs(state string) bool {
	return slices.ContainsFunc(s.ends, func(e end) bool { return e.State == state })
}

// oneEnd: an id has one final record, at one place in the stream, and the ledger's list agrees.
func oneEnd(f *facts, r *Result) {
	for _, s := range f.stories {
		r.count(len(s.ends) > 1)
		for i, e := range s.ends {
			first := s.ends[0]
			switch {
			case e.State != first.State || e.Reason != first.Reason || e.Code != first.Code || e.Node != first.Node:
				r.violate(e.at, "%s ended as %v, and then as %v", s.id, first.Final, e.Final)
			case i > 0 && e.to != "" && first.to != "" && (e.from >= first.to || first.from >= e.to || e.at == first.at):
				r.violate(e.at, "%s is twice in the stream of ends", s.id)
			}
		}
	}
}

// noneLost: once the faults are over, a container that may have been admitted is running or reported. In the end every
// id has an answer, and its final record has come in the stream.
func noneLost(f *facts, r *Result) {
	settled, finished := f.phases[record.Settled], f.phases[record.Finished]
	if finished == 0 {
		r.doubt(settled, "the scheduler did not finish")
		return
	}
	for _, s := range f.stories {
		r.count(s.acknowledged != never)
		const lately = 2 * time.Second // A report takes a moment.
		switch {
		case s.admitted < settled-lately && s.ended > settled && s.lastAlive < settled-lately:
			r.violate(s.admitted, "%s on %s was neither running nor reported once the faults were over", s.id, s.node)
		case s.asked != never && s.ended == never:
			r.violate(s.asked, "%s never had a final record in the stream", s.id)
		}
	}
}

func endedMeansGone(f *facts, r *Result) {
	for _, s := range f.stories {
		if s.lastAlive == 0 || s.ended == never {
			continue
		}
		r.count(s.exit() == nil)
		// After a wake it must be killed within the bound, and its processes then have their usual time to go.
		ran := slices.ContainsFunc(s.lives, func(line timed[record.Life]) bool {
			return line.at > s.ended+f.skew && !f.frozenAt(s.node, line.at)
		})
		stayed := s.lastAlive > s.ended+f.skew && !f.frozenAt(s.node, s.lastAlive) && !f.frozenAt(s.node, s.lastAlive-restoreBound)
		if ran || stayed {
			r.violate(s.lastAlive, "%s still ran on %s, %v after it was reported as %s", s.id, s.node, s.lastAlive-s.ended, s.ends[0].Reason)
		}
	}
}

// trueReasons: an end agrees with the container's own record, and with what the scheduler asked.
func trueReasons(f *facts, r *Result) {
	for _, s := range f.stories {
		if !s.endedAs(record.StateEnded) {
			continue
		}
		r.Cases++
		e := s.ends[0]
		wrong := s.lastRan != 0 && e.Node != s.node
		switch e.Reason {
		case "REASON_EXITED":
			wrong = wrong || !f.exitedWith(s, e.Code)
		case "REASON_STOPPED":
			wrong = wrong || (len(s.stops) == 0 || s.stops[0].at > e.at) && !f.tasks.mayStop(s, e.at)
		case "REASON_RECLAIMED_CPU", "REASON_RECLAIMED_MEMORY", "REASON_KERNEL_OOM", "REASON_LEASE_EXPIRED", "REASON_NODE_LOST":
			// reclaimsNeeded and noNeedlessKill judge these.
		case "REASON_OVER_MEMORY":
			wrong = wrong || len(s.asks) == 0 || !s.asks[0].is.Greedy
		case "REASON_DEADLINE":
			wrong = wrong || len(s.asks) == 0 || s.asks[0].is.Deadline == 0 || e.at+f.skew < s.asked+s.asks[0].is.Deadline
		case "REASON_NODE_FAULT": // A node with no disk stops lending, and ends what began on the disk that it had.
			wrong = wrong || !f.struck(e.Node, max(min(s.asked, s.firstAlive, s.since()), s.since()-restoreBound), e.at, record.Wipe, record.Rollback) &&
				!f.closed(e.Node, s.since(), e.at, record.FullDisk) && !f.couldNotStart(s)
		case "REASON_DRAINED":
			wrong = wrong || !f.closed(e.Node, s.since(), e.at, slices.Concat(record.Caps, []record.Way{record.Drain, record.StopAll, record.StopPool, record.SwitchOff})...)
		default: // Nothing in a run gives cause for any other.
			wrong = true
		}
		if wrong {
			r.violate(e.at, "%s on %s was reported as %v, which its own record does not bear out", s.id, s.node, e.Final)
		}
	}
}

// exitedWith reports whether a container's own record bears an exit out. That of a lent pod says only that its kubelet is done with it.
func (f *facts) exitedWith(s *story, code int) bool {
	const noCode = -1
	if s.isPod() && code == noCode {
		return s.exit() != nil || f.couldNotStart(s) || f.clearedAway(s.ended)
	}
	return s.exit() != nil && *s.exit() == code
}

// noNeedlessKill: a lease runs out, or a node counts as lost, only around a cut. One broker's failure is none, nor is
// that of a scheduler with a standby, nor any fault of one zone, nor a move to another pool.
func noNeedlessKill(f *facts, r *Result) {
	r.Cases = len(f.zoneFaults)
	for _, x := range f.faults {
		r.count(x.Role == record.Broker && len(x.Targets) == 1 || f.podOutlasted(x))
	}
	for _, c := range f.closures {
		if c.is.Way == record.Move && len(f.grants[c.is.Nodes[0]]) > 0 {
			r.count(len(f.running(c.is.Nodes[0], c.is.From, c.is.From+f.grants[c.is.Nodes[0]][0].Hold)) > 0)
		}
	}
	cuts := f.cuts()
	for _, s := range f.stories {
		if len(s.ends) == 0 || s.ends[0].Reason != "REASON_LEASE_EXPIRED" && s.ends[0].Reason != "REASON_NODE_LOST" {
			continue
		}
		e := s.ends[0]
		// After a cut, the parts have one hold in which to find each other again.
		if !slices.ContainsFunc(cuts, func(c cut) bool {
			// An upgrade may lose a start that is on its way, and nothing else.
			spares := c.Harm == record.Restart && s.lastAlive != 0
			return c.node == e.Node && !spares && c.overlaps(s.since()-c.hold, e.at)
		}) {
			r.violate(e.at, "%s on %s was killed as %s, with nothing cut off", s.id, e.Node, e.Reason)
		}
	}
}
