//go:build linux

package judge

import (
	"slices"
	"time"

	"sublet.example/sublet/internal/lab/audit/record"
)

// faultsHappened looks for each fault's mark on the traffic. That of a keeper or of a part of Kubernetes leaves none, and is not counted.
func faultsHappened(f *facts, r *Result) {
	for _, x := range f.faults {
		if x.Role == record.Keeper || x.Role.OfKubernetes() {
			continue
		}
		if slices.ContainsFunc(x.Targets, func(name string) bool { return !f.shows(x, name) }) {
			r.doubt(x.From, "the %s of %s %v does not show in the record", x.Harm, x.Role, x.Targets)
		} else {
			r.Cases++
		}
	}
}

// shows reports whether a target that was at work before a fault got nothing done during it.
func (f *facts) shows(x fault, name string) bool {
	from, until := x.From+f.skew, x.until-f.skew
	before := slices.ContainsFunc(f.calls, func(c timed[record.Call]) bool { return c.at < from && c.is.Error == "" })
	answered := func(by func(*record.Call) bool) bool {
		return slices.ContainsFunc(f.calls, func(c timed[record.Call]) bool {
			return c.is.Sent > from && c.at < until && c.is.Error == "" && by(c.is)
		})
	}
	switch {
	case x.Harm == record.Jump:
		return x.Drift.Abs() > time.Minute
	case x.Harm == record.Wait && name == x.Targets[1]: // It runs, and its broker answers.
		return true
	case x.Role == record.Queue:
		return true // It is judged by whether its standby takes over.
	case x.Role == record.Broker:
		return before && !answered(func(c *record.Call) bool { return c.Broker == name })
	case x.Role == record.Scheduler:
		// The flag that stops heartbeats is set by a signal, so one may slip out.
		return before && !answered(func(c *record.Call) bool { return c.Method == "Heartbeat" && c.Sent > from+wakeBound })
	}
	return len(f.grants[name]) > 0 && f.grants[name][0].at < from &&
		!slices.ContainsFunc(f.admitted[name], func(s *story) bool {
			// Once a node's lease has run out, an intent on it is answered as acknowledged, without the node.
			withoutNode := s.lost() && s.acknowledged > from+f.grants[name][0].Expiry
			return s.asked > from && s.acknowledged < until && !withoutNode
		})
}

// workResumes: after the last fault, every node that is up has a grant again.
func workResumes(f *facts, r *Result) {
	var healed record.Time
	for _, x := range slices.Concat(f.faults, f.zoneFaults) {
		healed = max(healed, x.until)
	}
	settled := f.phases[record.Settled]
	for node, lines := range f.services {
		if lines[len(lines)-1].at < settled-time.Second {
			continue
		}
		r.count(slices.ContainsFunc(f.admitted[node], func(s *story) bool { return s.admitted > healed }))
		due := max(settled, min(f.backAfterReboot(node), lines[len(lines)-1].at))
		inTime := func(s sighting) bool { return s.at >= due-time.Second && s.at <= max(due, f.phases[record.Finished]) }
		if !slices.ContainsFunc(f.grants[node], inTime) {
			r.violate(due, "%s has no grant, %v after the last fault", node, due-healed)
		}
	}
}

// backAfterReboot returns when a node must have a grant after its last reboot, or zero if it had none.
func (f *facts) backAfterReboot(node string) (due record.Time) {
	for _, x := range f.faults {
		if x.Role != record.Node || x.Harm != record.Kill || !slices.Contains(x.Targets, node) {
			continue
		}
		due = max(due, x.until+record.NameHeld+record.Relink)
		for _, s := range f.admitted[node] {
			if s.admitted < x.until && s.lost() {
				due = max(due, s.ended+record.Relink)
			}
		}
	}
	return due
}
