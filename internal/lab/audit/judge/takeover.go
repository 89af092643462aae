//go:build linux

package judge

import (
	"slices"
	"time"

	"sublet.example/sublet/internal/lab/audit/record"
)

// standbyTakesOver: soon after the leading scheduler fails, the pool has a new session, and tasks are acknowledged again.
// With two or three struck there is no quorum, so the time counts from their return.
func standbyTakesOver(f *facts, r *Result) {
	var answers []timed[record.Submit]
	for _, t := range f.tasks.byKey {
		answers = append(answers, t.answers...)
	}
	slices.SortFunc(answers, func(a, b timed[record.Submit]) int { return int(a.at - b.at) })
	for _, x := range f.faults {
		after, _ := slices.BinarySearchFunc(answers, x.From, func(a timed[record.Submit], at record.Time) int { return int(a.at - at) })
		if x.Role != record.Queue || after == 0 || len(x.Targets) == 1 && answers[after-1].is.By != x.Targets[0] {
			continue
		}
		from, bound := x.From, electionBound
		switch {
		case len(x.Targets) > 1:
			from = x.until
		case x.Harm == record.Partition || x.Harm == record.Mute:
			bound = takeoverBound
		case x.Harm == record.Deafen:
			bound = deafTakeoverBound
		}
		acknowledged, opened := never, f.nextSession(x.From)
		if i := slices.IndexFunc(answers[after:], func(a timed[record.Submit]) bool {
			return a.is.Sent > x.From && (a.at > x.until || !slices.Contains(x.Targets, a.is.By))
		}); i >= 0 {
			acknowledged = answers[after+i].at
		}
		if x.until < from+bound && x.Harm == record.Pause { // It may wake in time to keep the pool.
			opened = min(opened, acknowledged)
		}
		r.Cases++
		switch due := from + bound + f.skew; {
		case acknowledged > due:
			r.violate(due, "%v after the %s of %v, no scheduler had acknowledged a task", due-x.From, x.Harm, x.Targets)
		case opened > due:
			r.violate(due, "%v after the %s of %v, the pool had no new session", due-x.From, x.Harm, x.Targets)
		default:
			r.Longest = max(r.Longest, opened-from)
		}
	}
}

// nextSession returns when the first session was seen that is newer than the one in force at a fault, or never.
func (f *facts) nextSession(fault record.Time) record.Time {
	var old uint64
	for _, seen := range f.numbers {
		if seen.at < fault-time.Second { // A fault begins a little before it is certain.
			old = max(old, *seen.is)
		} else if *seen.is > old {
			return seen.at
		}
	}
	return never
}
