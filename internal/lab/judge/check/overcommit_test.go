package check

import (
	"testing"
	"time"

	"sublet.example/sublet/grant"
)

func overcommitting(play func(*story)) func(*story) {
	return func(s *story) {
		s.run.Sharing.Patience = grant.DefaultPatience
		play(s)
	}
}

func TestLendingPastTheOvercommitIsCaught(t *testing.T) {
	idleFor := func(idle grant.Resources, d time.Duration, start grant.Resources) func(*story) {
		return overcommitting(func(s *story) {
			s.step.Idle = idle
			if s.wait(d); !start.IsZero() {
				s.start("a", start)
			}
		})
	}
	tell(t, Overlent, []tale{
		{"a target of 2.5 times the idle cores", nearMiss, idleFor(size(3.2, 50), 5*time.Minute, size(8, 1))},
		{"a higher one", "averaged", idleFor(size(2.79, 50), time.Minute, grant.Resources{})},
		{"a start past that", "took allocations to 8", idleFor(size(3.19, 50), 2*sec, size(8, 1))},
		{"a start before the node could know", nearMiss, overcommitting(func(s *story) {
			s.wait(5 * sec)
			s.step.Idle = size(1, 50)
			s.wait(2*sec - tick)
			s.start("a", size(8, 1))
		})},
	})
	tell(t, OverGrant, []tale{
		{"memory is never overcommitted", "more memory than the services left", idleFor(size(10, 31), 3*sec, grant.Resources{})},
		{"a door that stays open in a surge", "three times the idle cores", idleFor(size(2.6, 50), 61*sec, grant.Resources{})},
	})
}

// The story's node has 20 cores, whose root is 4.47.
func TestUshersLetTheRootOfTheCoresCountAsIdleAndNoMore(t *testing.T) {
	full := func(target float64, d time.Duration, start grant.Resources) func(*story) {
		return overcommitting(func(s *story) {
			s.ushered, s.step.Idle = true, size(0.5, 50)
			s.setTarget(size(target, 32))
			if s.wait(d); !start.IsZero() {
				s.start("a", start)
			}
		})
	}
	tell(t, Overlent, []tale{
		{"a target of 2.5 times the root", nearMiss, full(11.1, 5*time.Minute, size(11.1, 1))},
		{"a higher one", "averaged", full(12.3, time.Minute, grant.Resources{})},
		{"a start past that", "took allocations to 11.3", full(11.3, 2*sec, size(11.3, 1))},
	})
}

// waits is what the guards of a pool that overcommits are told.
type waits struct {
	starved, squeezedStarts int
	held                    time.Duration
}

func TestAContainerMayWaitOnlyWhileTheServicesAreBusy(t *testing.T) {
	busy, calm := size(6.6, 50), size(6.7, 50) // Of 20 cores.
	slowed := func(s *story, idle grant.Resources, speed float32, d time.Duration) {
		s.step.Idle, s.step.Speed = idle, speed
		s.wait(d)
	}
	for name, c := range map[string]struct {
		play func(*story)
		want waits
	}{
		"a third":               {func(s *story) { slowed(s, calm, 0.34, 3*time.Minute) }, waits{}},
		"less on a calm node":   {func(s *story) { slowed(s, calm, 0.33, 61*sec) }, waits{starved: 1, held: 60 * sec}},
		"nothing on a busy one": {func(s *story) { slowed(s, busy, 0, 5*time.Minute) }, waits{held: 299 * sec}},
		"a third again after the surge": {func(s *story) {
			slowed(s, busy, 0, 2*time.Minute)
			slowed(s, calm, 1, 2*time.Minute)
		}, waits{held: 138 * sec}},
		"still too little after it": {func(s *story) {
			slowed(s, busy, 0, time.Minute)
			slowed(s, calm, 0.3, time.Minute)
		}, waits{starved: 1, held: 119 * sec}},
		"a start beside work that waits": {func(s *story) {
			slowed(s, busy, 0.3, 2*sec)
			s.start("in time", small)
			s.wait(tick)
			s.start("late", small)
		}, waits{squeezedStarts: 1}},
		"with ushers, a start beside work that has waited for a minute": {func(s *story) {
			s.ushered, s.step.Batch = true, size(2.3, 1)
			slowed(s, busy, 0.3, 59*sec)
			s.start("in time", small)
			s.wait(3 * sec)
			s.start("late", small)
		}, waits{squeezedStarts: 1, held: 61 * sec}},
		"with ushers, a start beside work that is kept from spare cores": {func(s *story) {
			s.ushered, s.step.Batch = true, size(2.2, 1)
			slowed(s, busy, 0.3, 4*sec)
			s.start("late", small)
		}, waits{squeezedStarts: 1}},
		"with ushers, a start beside work that waits on a calm node": {func(s *story) {
			s.ushered = true
			slowed(s, calm, 0.3, 4*sec)
			s.start("late", small)
		}, waits{squeezedStarts: 1}},
	} {
		s := newStory()
		var got waits
		s.run.Sharing.Patience = grant.DefaultPatience
		s.OnStarved = func(time.Duration) { got.starved++ }
		s.OnSqueezedStart = func(time.Duration) { got.squeezedStarts++ }
		s.OnHeld = func(_, length, _ time.Duration) { got.held = max(got.held, length) }
		s.start("a", small)
		c.play(s)
		if found := s.findings(); got != c.want || len(found.Examples) > 0 {
			t.Errorf("%s: got %+v and %+v, want %+v", name, got, found.Examples, c.want)
		}
	}
}
