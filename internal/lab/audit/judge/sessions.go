//go:build linux

package judge

import (
	"slices"

	"sublet.example/sublet/internal/lab/audit/record"
)

// sessionListsAll: a container admitted before a session opened is in its list, unless it had ended by its head.
func sessionListsAll(f *facts, r *Result) {
	for _, opened := range f.sessions {
		for _, s := range f.stories {
			if s.admitted+f.skew >= opened.is.Sent || s.ended < opened.is.Sent {
				continue
			}
			r.Cases++
			endsLater := s.lastRan > opened.at+f.skew && !f.frozenAt(s.node, s.lastRan) ||
				slices.ContainsFunc(s.ends, func(e end) bool { return e.from >= opened.is.Head })
			if endsLater && !slices.Contains(opened.is.Unfinished, s.id) {
				r.violate(opened.at, "session %d does not list %s", opened.is.Number, s.id)
			}
		}
	}
}

// oldSessionFenced: once a newer session is open, an older one starts and stops nothing.
func oldSessionFenced(f *facts, r *Result) {
	fencedAt := map[string]record.Time{}
	for _, old := range f.sessions {
		fencedAt[old.is.Session] = never
		if i := slices.IndexFunc(f.sessions, func(next timed[record.Opened]) bool { return next.is.Number > old.is.Number }); i >= 0 {
			fencedAt[old.is.Session] = f.sessions[i].at
		}
	}
	for _, s := range f.stories {
		if f.onlyEver(s, func(ask timed[record.Ask]) bool { return ask.at > fencedAt[ask.is.Session] }) {
			r.Cases++
			if s.admitted != never {
				r.violate(s.admitted, "%s was admitted in a fenced session", s.id)
			}
		}
		for _, stop := range s.stops {
			if stop.is.Done && stop.is.Sent > fencedAt[stop.is.Session] {
				r.violate(stop.at, "a fenced session stopped %s", s.id)
			}
		}
	}
}

func stopUsesIDUp(f *facts, r *Result) {
	for _, s := range f.stories {
		if s.asked == never || !slices.ContainsFunc(s.stops, func(stop timed[record.Stop]) bool { return stop.is.Done && stop.at < s.asked }) {
			continue
		}
		r.Cases++
		if s.admitted != never {
			r.violate(s.admitted, "%s was admitted after its stop was committed", s.id)
		}
	}
}
