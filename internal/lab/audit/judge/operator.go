//go:build linux

package judge

import (
	"slices"
	"time"

	"sublet.example/sublet/internal/lab/audit/record"
)

// closed reports whether a node may have been closed in one of these ways, at some time in a span.
func (f *facts) closed(node string, from, until record.Time, ways ...record.Way) bool {
	return slices.ContainsFunc(f.closures, func(c timed[record.Closure]) bool {
		// Lifting it takes a moment too.
		return slices.Contains(ways, c.is.Way) && slices.Contains(c.is.Nodes, node) && c.is.Sent <= until && from <= c.at+policyBound
	})
}

// closedTakesNoWork: work that is first sent to a closed node is not admitted. Under a cap, no target is above it.
func closedTakesNoWork(f *facts, r *Result) {
	for _, c := range f.closures {
		from, until := c.is.From+policyBound+f.skew, c.at-f.skew
		if c.is.Way == record.FullDisk {
			from += policyBound // A node looks at its disk once a second.
		}
		for _, node := range c.is.Nodes {
			for _, g := range f.grants[node] {
				if g.sent > from && g.at < until && g.Target.Exceeds(c.is.Cap) {
					r.violate(g.at, "%s: %v into a %s, its target was %v", node, g.at-c.is.From, c.is.Way, g.Target)
					break
				}
			}
		}
		for _, s := range f.stories {
			if c.is.Cap != (record.Size{}) || s.asked < from || s.asked > until {
				continue
			}
			r.count(slices.Contains(c.is.Nodes, s.asks[0].is.Node))
			if slices.Contains(c.is.Nodes, s.node) && s.admitted < until {
				r.violate(s.admitted, "%s was admitted on %s, %v into a %s", s.id, s.node, s.admitted-c.is.From, c.is.Way)
			}
		}
	}
}

// withinTotal: when work that was first sent under a pool's total is admitted, it and all else that runs fit that total.
func withinTotal(f *facts, r *Result) {
	for _, c := range f.closures {
		for _, s := range f.stories {
			if c.is.Way != record.Total || s.asked < c.is.From+f.skew || s.admitted > c.at-f.skew || s.lastAlive < s.admitted+2*f.skew {
				continue
			}
			r.Cases++
			var sum record.Size
			for _, node := range c.is.Nodes {
				sum = sum.Plus(requests(f.running(node, s.admitted, s.admitted+2*f.skew)))
			}
			if sum.Exceeds(c.is.Cap) {
				r.violate(s.admitted, "with %s, the pool's containers asked for %v under a total of %v", s.id, sum, c.is.Cap)
			}
		}
	}
}

// restartKillsNothing: what runs when an agent is restarted, or soon after, is not killed unless its service wants something.
func restartKillsNothing(f *facts, r *Result) {
	const settling = 4 * time.Second
	for _, x := range f.faults {
		if x.Harm != record.Restart || x.Role != record.Agent {
			continue
		}
		node, from, until := x.Targets[0], x.From-time.Second, x.until+settling
		if slices.ContainsFunc(f.services[node], func(line timed[record.Service]) bool {
			return line.is.Wants != record.Size{} && from-settling <= line.at && line.at <= until
		}) {
			continue
		}
		for _, s := range f.running(node, x.From, from) {
			r.Cases++
			if len(s.ends) > 0 && s.lastAlive < until && s.ends[0].Reason != "REASON_EXITED" && s.ends[0].Reason != "REASON_STOPPED" && !s.overran() {
				r.violate(s.lastAlive, "%s on %s was killed as %s, when its agent was restarted", s.id, node, s.ends[0].Reason)
			}
		}
	}
}

// deadline returns when a closure must have killed what it does not allow.
func deadline(c *record.Closure) record.Time {
	switch c.Way {
	case record.Drain:
		return c.From + c.Within
	case record.Cap, record.Calendar, record.Override:
		return c.From + policyBound + c.Within // Its grace starts when a broker hears of it.
	case record.SwitchOff:
		return c.From + policyBound + switchBound // That is its longest notice, which starts when the agent hears of it.
	case record.StopAll, record.StopPool, record.FullDisk:
		return c.From + switchBound
	default:
		return never
	}
}

// deadlineMet: after a closure's deadline, the containers that still write fit its cap. Their processes may take a little
// longer to go.
func deadlineMet(f *facts, r *Result) {
	for _, c := range f.closures {
		due, tried := deadline(c.is)+f.skew, false
		if due > c.at {
			continue
		}
		for _, node := range c.is.Nodes {
			lasting := slices.DeleteFunc(f.running(node, due, c.is.Sent), func(s *story) bool {
				return len(s.asks) == 0 || s.admitted+s.asks[0].is.Runs < due
			})
			tried = tried || requests(lasting).Exceeds(c.is.Cap)
			left := slices.DeleteFunc(f.running(node, due, due), func(s *story) bool {
				return s.lastRan <= due && s.lastAlive <= due+restoreBound
			})
			if sum := requests(left); sum.Exceeds(c.is.Cap) {
				r.violate(due, "%s: %d containers that asked for %v ran past the deadline of a %s", node, len(left), sum, c.is.Way)
			}
		}
		r.count(tried)
	}
}

// noticeGiven: a container that asked for notice, and is drained while it writes, has had SIGTERM, and no more notice than
// a node's switch gives. Only one that wrote in the last second of its life is known to have had the CPU to say so.
func noticeGiven(f *facts, r *Result) {
	for _, s := range f.stories {
		if len(s.asks) == 0 || s.asks[0].is.Notice == 0 || len(s.ends) == 0 || s.ends[0].Reason != "REASON_DRAINED" ||
			len(s.lives) == 0 || s.lives[0].at > s.ended-restoreBound || s.lastRan < s.ended-time.Second {
			continue
		}
		// SIGTERM may come after its last line, if that said that it would exit. In a surge of memory there is no time for it.
		if s.warned() == never && (s.exit() != nil || f.wantedMemory(s.node, s.lastRan, s.ended) || f.silenced(s)) {
			continue
		}
		r.Cases++
		if s.warned() == never {
			r.violate(s.ended, "%s on %s was drained with no notice", s.id, s.node)
		} else if notice := s.lastRan - s.warned(); notice > switchBound && f.closed(s.node, s.warned(), s.warned(), record.SwitchOff) {
			r.violate(s.ended, "%s on %s had %v of notice from the node's switch", s.id, s.node, notice)
		}
	}
}

// silenced reports whether a container wrote its last line before its node can have given notice, and its service wanted all
// of its CPU from then on. So it had none to say that it had notice, and a reclaim may have cut that short.
func (f *facts) silenced(s *story) bool {
	lines := surge(f.services[s.node])
	lines = lines[lines.after(min(s.lastRan, s.ended)):lines.after(s.ended)]
	return len(lines) > 0 && !slices.ContainsFunc(lines, func(l timed[record.Service]) bool { return l.is.Wants.CPU < l.is.Request.CPU }) &&
		slices.ContainsFunc(f.closures, func(c timed[record.Closure]) bool {
			return slices.Contains(c.is.Nodes, s.node) && s.lastRan <= c.is.From+f.skew && c.is.Sent <= s.ended
		})
}

// wantedMemory reports whether a node's service was in a surge of memory, at some time in a span.
func (f *facts) wantedMemory(node string, from, until record.Time) bool {
	return slices.ContainsFunc(f.services[node], func(line timed[record.Service]) bool {
		return line.is.Wants.Memory > 0 && from <= line.at && line.at <= until
	})
}

// guarded: nothing gets past a guard, and it is the guard that stops it.
func guarded(guard record.Guard) func(*facts, *Result) {
	return func(f *facts, r *Result) {
		for _, a := range f.attempts {
			switch {
			case a.is.Guard != guard:
			case a.is.Allowed:
				r.violate(a.at, "%s went through: %q", a.is.What, a.is.Said)
			case a.is.Unclear:
				r.doubt(a.at, "%s failed for another reason: %q", a.is.What, a.is.Said)
			default:
				r.Cases++
			}
		}
	}
}
