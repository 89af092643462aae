package policy

import (
	"time"
	_ "time/tzdata" // Brokers must know a policy's zones even on a machine that has no table.
)

// outlookSpans are the spans of a grant.Outlook.
var outlookSpans = [3]time.Duration{time.Minute, 10 * time.Minute, time.Hour}

// span is a limit that holds from one instant until just before another.
type span struct {
	from, until time.Time
	limit       limit
	name        string
}

func (s *span) covers(t time.Time) bool { return !t.Before(s.from) && t.Before(s.until) }

// weekly is a window that comes back on some days of each week, by the clocks of one zone.
type weekly struct {
	days        [7]bool // By time.Weekday, of the day on which it starts.
	from, until int     // Minutes since that day's midnight. Invariant: from < until <= from + a day.
	zone        *time.Location
	limit       limit
	name        string
}

// within appends the occurrences that can touch the day before t, or some days after.
func (w *weekly) within(t time.Time, days int, spans []span) []span {
	year, month, today := t.In(w.zone).Date()
	for day := today - 2; day <= today+days; day++ {
		if w.days[time.Date(year, month, day, 0, 0, 0, 0, time.UTC).Weekday()] {
			at := func(minute int) time.Time {
				return onClocks(time.Date(year, month, day, 0, minute, 0, 0, time.UTC), w.zone)
			}
			spans = append(spans, span{at(w.from), at(w.until), w.limit, w.name})
		}
	}
	return spans
}

// onClocks returns when a zone's clocks first show a reading or a later one. The reading is given in UTC. For one that the
// clocks skip or repeat, time.Date may choose either side.
func onClocks(reading time.Time, zone *time.Location) time.Time {
	for from := reading.Add(-24 * time.Hour).In(zone); ; {
		_, offset := from.Zone()
		_, end := from.ZoneBounds()
		switch t := reading.Add(-time.Duration(offset) * time.Second); {
		case t.Before(from):
			return from
		case !end.After(from) || t.Before(end):
			return t
		}
		from = end
	}
}

// Rules returns the pool's rules at a time.
func (p *Pool) Rules(since Onset, at time.Time) Rules {
	var windows []span
	for i := range p.calendar {
		windows = p.calendar[i].within(at, 1, windows)
	}
	r, changed := p.standing, since.Cap
	r.now, r.timed = p.limitAt(windows, at)
	r.ahead = [3]limit{r.now, r.now, r.now}
	for _, edge := range edges(windows, p.overrides) {
		if !edge.After(at) {
			if before, _ := p.limitAt(windows, edge.Add(-1)); edge.After(changed) && r.now.capsBelow(before) {
				changed = edge
			}
			continue
		}
		for i, length := range outlookSpans {
			if edge.Sub(at) <= length {
				then, _ := p.limitAt(windows, edge)
				r.ahead[i] = r.ahead[i].tighten(then)
			}
		}
	}
	if !p.stoppedAt.IsZero() && (!r.Stop || p.stoppedAt.Before(since.Stop)) {
		r.Stop, since.Stop = true, p.stoppedAt
	}
	r.capBy, r.stopBy = changed.Add(p.grace).Unix(), since.Stop.Add(StopWithin).Unix()
	return r
}

// limitAt gives an override the last word. Otherwise each open window tightens the pool's own limit.
func (p *Pool) limitAt(windows []span, t time.Time) (limit, Bound) {
	for i := range p.overrides {
		if o := &p.overrides[i]; o.covers(t) {
			return o.limit, BoundOverride
		}
	}
	l := p.standing.standing
	for i := range windows {
		if windows[i].covers(t) {
			l = l.tighten(windows[i].limit)
		}
	}
	return l, BoundCalendar
}

func edges(lists ...[]span) []time.Time {
	var out []time.Time
	for _, spans := range lists {
		for i := range spans {
			out = append(out, spans[i].from, spans[i].until)
		}
	}
	return out
}
