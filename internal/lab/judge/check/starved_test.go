package check

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
)

func TestWhatALabWithNoCPUWouldShowTooMakesTheRunVoid(t *testing.T) {
	type verdict struct{ lost, overGrant, duplicated, starved, stranded int64 }
	lateEnd := func(s *story) { s.start("a", small); s.die("a", container.Exited); s.wait(10 * sec) }
	staleOffer := func(s *story) { s.step.Idle = size(10, 1); s.wait(3 * sec) }
	neverRan := func(s *story) { s.request("a", small); s.tell("a", container.Exited) }
	twice := func(s *story) { s.start("a", small); s.admit("a", small, s.terms.Version) }
	unlinked := func(d time.Duration) func(*story) {
		return func(s *story) { lateEnd(s); s.renewing = false; s.tap.Unlinked(s.now); s.wait(d) }
	}
	for _, c := range []struct {
		name    string
		stalled time.Duration
		play    func(*story)
		want    verdict
	}{
		{"a late end", mostStalled, lateEnd, verdict{lost: 1}},
		{"a late end of a starved node", mostStalled + tick, lateEnd, verdict{starved: 1}},
		{"a stale offer", mostStalled, staleOffer, verdict{overGrant: 1}},
		{"a stale offer of a starved node", time.Minute, staleOffer, verdict{starved: 1}},
		{"a false end is no matter of time", time.Minute, neverRan, verdict{lost: 1, starved: 1}},
		{"nor is a second start", time.Minute, twice, verdict{duplicated: 1, starved: 1}},
		{"node_lost is not yet due", 0, unlinked(59 * sec), verdict{stranded: 1}},
		{"node_lost is overdue", 0, unlinked(time.Minute), verdict{lost: 1}},
	} {
		s := newStory()
		s.tap.Stalled(s.now, c.stalled)
		c.play(s)
		f := s.findings()
		if got := (verdict{f.Counts[Lost], f.Counts[OverGrant], f.Counts[Duplicated], f.Starved, f.Stranded}); got != c.want {
			t.Errorf("%s: got %+v, want %+v", c.name, got, c.want)
		}
	}
}

func TestShortWaitsVoidOnlyARunThatBrokeAPromise(t *testing.T) {
	for late, want := range map[time.Duration]int64{sec: 0, 10 * sec: 1} {
		s := newStory()
		for range 10 {
			s.tap.Stalled(s.now, sec)
		}
		s.start("a", small)
		s.die("a", container.Exited)
		s.wait(late)
		if f := s.findings(); f.Starved != want || f.Counts[Lost] != 0 {
			t.Errorf("with an end that is %v old, found %+v", late, f)
		}
	}
}
