package policy

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"sublet.example/sublet/grant"
)

// announcedDays is how far ahead windows are announced. It covers a whole week, however old the list may get.
const announcedDays = 8

// shortName bounds a window's name, which the policy does not, and makes it text that a message can hold.
func shortName(name string) string { return strings.ToValidUTF8(fmt.Sprintf("%.63s", name), "?") }

func (l *limit) nodeCap() grant.Cap {
	most := grant.Resources{CPU: grant.MilliCPU(l.capCPU.units), Memory: grant.Bytes(l.capMemory.units)}
	return grant.Cap{Most: most, CPUShare: l.capCPU.share, MemoryShare: l.capMemory.share}
}

// Windows returns the times of a lower cap that hold at some moment, or begin within announcedDays of it, in order.
func (p *Pool) Windows(at time.Time) (windows []grant.Window) {
	var weeks []span
	for i := range p.calendar {
		weeks = p.calendar[i].within(at, 2*announcedDays, weeks)
	}
	usual := Pool{standing: p.standing}
	gap, steps := longestGap(usual.steps(weeks)), p.steps(weeks)
	for i := 1; i < len(steps) && !steps[i].from.After(at.AddDate(0, 0, announcedDays)); i++ {
		s := &steps[i]
		lower, over := s.limit.capsBelow(p.standing.standing), !s.until.IsZero() && !s.until.After(at)
		if falls := s.from.After(at) && s.limit.capsBelow(steps[i-1].limit); over || !lower && !falls {
			continue
		}
		w := grant.Window{Name: s.name, Cap: s.limit.nodeCap()}
		if s.from.After(at) {
			w.From = s.from.Unix()
		}
		if _, by := p.limitAt(nil, s.from); lower && by == BoundCalendar {
			w.Gap = gap
		}
		if endless := w.Gap != 0 && s.until.After(at.AddDate(0, 0, 2*announcedDays-1)); lower && !endless { // Such a one fills the week.
			w.Until = s.until.Unix()
		}
		windows = append(windows, w)
	}
	return windows
}

// steps cuts all time into spans with one cap each. The first is from before any window or override, and the last has no end.
func (p *Pool) steps(weeks []span) []span {
	steps, all := []span{{limit: p.standing.standing}}, slices.Concat(p.overrides, weeks)
	for _, edge := range slices.SortedFunc(slices.Values(edges(all)), time.Time.Compare) {
		last := &steps[len(steps)-1]
		l, _ := p.limitAt(weeks, edge)
		if l.nodeCap() == last.limit.nodeCap() {
			continue
		}
		next := span{from: edge, limit: l}
		for i := range all { // The one that began last has the name, and an override has the last word.
			if s := &all[i]; s.covers(edge) && (next.name == "" || s.from.Equal(edge)) {
				if next.name = s.name; i < len(p.overrides) {
					break
				}
			}
		}
		last.until = edge
		steps = append(steps, next)
	}
	return steps
}

// longestGap returns the longest of some steps that ends as a cap falls. It is never zero.
// A step counts only if no other has a higher cap, or a task that needs that one would wait for a gap that it can't use.
func longestGap(steps []span) time.Duration {
	gap := time.Second
	for i := 2; i < len(steps); i++ {
		before := &steps[i-1]
		length, higher := before.until.Sub(before.from), func(s span) bool { return before.limit.capsBelow(s.limit) }
		if length > gap && steps[i].limit.capsBelow(before.limit) && !slices.ContainsFunc(steps[1:len(steps)-1], higher) {
			gap = length
		}
	}
	return gap
}
