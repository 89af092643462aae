package agent

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/host"
)

// growTo raises the service's memory at 2 GiB/s.
func (s *story) growTo(memory grant.Bytes) {
	for s.host.Use.Memory < memory {
		s.host.Use.Memory = min(memory, s.host.Use.Memory+grant.GiB/5)
		s.run(host.Step)
	}
}

func TestOneShortageCostsOneKill(t *testing.T) {
	s := newStory(t, size(16, 64), size(6, 38))
	s.fill(5, container.Spec{Request: size(1, 4)})
	s.host.FreeTime = 800 * time.Millisecond
	s.growTo(44 * grant.GiB)
	s.run(5 * time.Second)
	s.wantEnds(map[container.ID]container.Reason{"c4": container.ReclaimedMemory})
}

func TestWorkThatFitsRunsOnWhenEveryCoreIsRequested(t *testing.T) {
	s := newStoryRequesting(t, size(16, 64), size(6, 38), 16*grant.Core)
	s.fill(5, container.Spec{Request: size(1, 4)})
	s.growTo(41 * grant.GiB)
	if s.run(5 * time.Second); len(s.ends) > 0 {
		t.Errorf("with 3 GiB to spare, %d were killed: %s", len(s.ends), s.ends[0].End.Detail)
	}
}

func TestOneSuddenShortageCostsOneKill(t *testing.T) {
	s := newStory(t, size(16, 64), size(6, 38))
	s.fill(5, container.Spec{Request: size(1, 4)})
	s.host.Use.Memory = 44 * grant.GiB
	if s.run(5 * time.Second); len(s.ends) != 1 {
		t.Errorf("%d were killed, where one made room", len(s.ends))
	}
}

func TestAFasterShortageCostsOneKillToo(t *testing.T) {
	s := newStory(t, size(16, 64), size(6, 32))
	s.fill(5, container.Spec{Request: size(1, 4)})
	s.host.Use.Memory = 44 * grant.GiB
	var broken error
	if s.run(5 * time.Second); len(s.ends) != 1 {
		broken = fmt.Errorf("%d were killed, where one made room", len(s.ends))
	}
	knownbug.Shows(t, "sudden-growth-kills-too-many", "^[2-5] were killed", broken)
}

func TestAGrowthThatStopsShortOfTheRequestsKillsNoTaskThatHoldsLess(t *testing.T) {
	s := newStory(t, size(16, 64), size(6, 38))
	s.fill(5, container.Spec{Request: size(1, 4)})
	for i := range s.host.Containers() {
		k := &s.host.Containers()[i]
		k.Memory, k.Huge = 3*grant.GiB, 3*grant.GiB
	}
	s.growTo(44*grant.GiB - 512*grant.MiB)
	s.run(5 * time.Second)
	s.wantEnds(nil)
}

func TestARiseThatLeavesRoomKillsNoTaskInSmallPages(t *testing.T) {
	s := newStoryRequesting(t, size(30, 90), size(14, 40), 30*grant.Core)
	s.fill(1, container.Spec{Request: size(1, 1)})
	s.host.Find("c0").Huge = 300 * grant.MiB
	s.run(5 * time.Second)
	s.wantEnds(nil)
	s.growTo(68 * grant.GiB)
	var broken error
	if s.run(5 * time.Second); len(s.ends) > 0 {
		broken = errors.New(s.ends[0].End.Detail)
	}
	knownbug.Shows(t, "rise-kills-small-pages", "more than could be freed in time", broken)
}

func TestAVictimThatNeverLetsGoIsReplacedInTime(t *testing.T) {
	s := newStory(t, size(16, 64), size(6, 38))
	s.fill(5, container.Spec{Request: size(1, 4)})
	s.host.Stuck = "c4"
	s.growTo(44 * grant.GiB)
	s.run(1500 * time.Millisecond)
	if free := s.host.Capacity.Sub(s.host.Use).Sub(s.host.Held(host.Gone)); free.Memory < grant.GiB || len(s.host.Kills) != 2 {
		t.Errorf("killed %v, leaving %v", s.host.Kills, free)
	}
}

func TestAPoliteStopDoesNotBlockAnUrgentOne(t *testing.T) {
	s := newStory(t, size(16, 32), size(6, 16))
	s.fill(2, container.Spec{Request: size(1, 6), Notice: 30 * time.Second})
	s.order(link.Order{Stops: []container.ID{"c0"}})
	s.run(time.Second)
	if s.host.Find("c0").Phase != host.Warned {
		t.Fatalf("c0 got no notice: %+v", s.host.Find("c0"))
	}
	s.host.Use.Memory = 30 * grant.GiB
	s.run(time.Second)
	s.wantEnds(map[container.ID]container.Reason{"c0": container.Stopped, "c1": container.ReclaimedMemory})
}

func TestNoRoomIsOfferedThatWouldBeKilledFor(t *testing.T) {
	job := container.Spec{Request: size(1, 4)}
	resubmit := func(s *story, memoryAt func(second int) grant.Bytes) {
		for second := range 600 {
			s.host.Use.Memory = memoryAt(second) * grant.GiB
			s.run(time.Second)
			if s.host.Held(host.Gone).IsZero() {
				s.start(container.ID(fmt.Sprint("job", len(s.answers))), job)
			}
		}
	}
	s := newStory(t, size(16, 64), size(6, 60))
	if resubmit(s, func(int) grant.Bytes { return 60 }); len(s.host.Starts) != 0 {
		t.Errorf("on a full node it started %v", s.host.Starts)
	}
	s = newStory(t, size(16, 64), size(6, 58))
	if resubmit(s, func(second int) grant.Bytes { return 58 + grant.Bytes(second/5%2*3) }); len(s.host.Kills) > 2 {
		t.Errorf("on a swinging node it killed %v", s.host.Kills)
	}
	if resubmit(s, func(int) grant.Bytes { return 58 }); s.host.Held(host.Gone).IsZero() {
		t.Error("lending did not resume")
	}
}

func TestTheLowestPriorityGoesFirst(t *testing.T) {
	s := newStory(t, size(16, 64), size(6, 38))
	s.fill(1, container.Spec{Request: size(1, 4), Priority: -1})
	s.fill(4, container.Spec{Request: size(1, 4)})
	s.growTo(44 * grant.GiB)
	if !slices.Equal(s.host.Kills, []container.ID{"c0"}) {
		t.Errorf("killed %v", s.host.Kills)
	}
}

func TestADrainWaitsForItsDeadlineAndGivesNotice(t *testing.T) {
	s := newStory(t, size(16, 64), size(8, 20))
	s.fill(2, container.Spec{Request: size(1, 2), Notice: 5 * time.Second})
	s.terms.Fit, s.terms.FitWithin = true, 10*time.Second
	s.order(link.Order{})
	s.terms.FitWithin = 20 * time.Second // The operator puts it off.
	s.order(link.Order{})
	s.run(10 * time.Second)
	s.host.Exit("c0", 0)
	s.run(6 * time.Second)
	if s.host.Find("c1").Phase != host.Warned {
		t.Errorf("4 s before the deadline c1 is %+v", s.host.Find("c1"))
	}
	s.run(4 * time.Second)
	s.wantEnds(map[container.ID]container.Reason{"c0": container.Exited, "c1": container.Drained})
}

func TestDeadlinesAndNoticeSurviveARestart(t *testing.T) {
	s := newStory(t, size(16, 64), size(8, 20))
	s.fill(1, container.Spec{Request: size(1, 2), Deadline: 3 * time.Second, Notice: 4 * time.Second})
	s.run(4 * time.Second)
	s.restart()
	s.relink()
	s.run(time.Second)
	s.wantEnds(nil)
	s.run(2 * time.Second)
	s.wantEnds(map[container.ID]container.Reason{"c0": container.PastDeadline})
}

func TestAPoolWithoutSqueezingKillsInstead(t *testing.T) {
	s := newStory(t, size(16, 64), size(8, 20))
	s.terms.NoSqueeze = true
	s.fill(6, small)
	s.host.Use = size(12, 20)
	s.run(2 * time.Second)
	if held := s.host.Held(host.Gone); held.CPU > s.terms.Target.CPU || held.IsZero() || len(s.host.Kills) == 0 {
		t.Errorf("holds %v under a target of %v", held, s.terms.Target)
	}
}

func TestTheOffSwitchEmptiesTheNode(t *testing.T) {
	s := newStory(t, size(16, 64), size(8, 20))
	s.fill(1, small)
	s.host.SwitchedOff = true
	s.run(time.Second)
	s.wantEnds(map[container.ID]container.Reason{"c0": container.Drained})
	if !s.last.Offer.IsZero() || s.last.Usage.Bound != link.BoundSwitchedOff {
		t.Errorf("reports %+v", s.last)
	}
}

// slowFade is long enough to tell its stages apart from the time that kills take.
var slowFade = grant.Lease{Hold: 15 * time.Second, Expiry: 30 * time.Second}

func TestTheDefaultLeaseRidesOutAnOutageAndThenGivesNotice(t *testing.T) {
	for _, target := range []grant.MilliCPU{0, 2 * grant.Core, 8 * grant.Core} {
		s := newStory(t, size(16, 64), size(4, 20))
		s.fill(8, withNotice(time.Minute))
		s.silent = true
		s.terms.Version.Counter++
		s.terms.Target.CPU = target
		s.order(link.Order{})
		warned := map[container.ID]bool{}
		for age := time.Duration(0); age < grant.DefaultLease.Expiry; age = s.host.Now.Sub(s.terms.Renews) {
			for _, k := range s.host.Containers() {
				warned[k.ID] = warned[k.ID] || k.Phase == host.Warned
				if k.Phase != host.Live && (age < 16*time.Second || !warned[k.ID]) {
					t.Fatalf("under a target of %v, %v into the lease: %+v", target, age, k)
				}
			}
			allowed := grant.DefaultLease.Fade(s.terms.Target, age)
			if held := s.host.Held(host.Gone); age > grant.DefaultLease.Hold && !held.Fits(allowed) {
				t.Fatalf("holds %v where the fade allows %v", held, allowed)
			}
			s.run(host.Step)
		}
	}
}

func TestSqueezedWorkIsGoneBeforeTheFade(t *testing.T) {
	s := newStory(t, size(16, 64), size(4, 20))
	s.terms.Lease = slowFade
	s.fill(8, small)
	s.silent = true
	s.terms.Version.Counter++
	s.terms.Target.CPU = 2 * grant.Core
	s.order(link.Order{})
	s.run(slowFade.Hold + host.Step - s.host.Now.Sub(s.terms.Renews))
	if held := s.host.Held(host.Gone); held.CPU != grant.Core {
		t.Errorf("holds %v as a target of 2 cores begins to fade", held)
	}
}

func TestTheFadeStartsFromWhatWasLeftWhenAPauseHidTheHoldsEnd(t *testing.T) {
	s := newStory(t, size(16, 64), size(4, 20))
	s.terms.Lease = slowFade
	s.fill(8, small)
	s.silent = true
	s.terms.Version.Counter++
	s.terms.Target.CPU = 0
	s.order(link.Order{})
	for _, id := range []container.ID{"c0", "c1", "c2", "c3"} {
		s.host.Kill(id, container.End{Reason: container.Stopped})
	}
	for s.host.Now.Sub(s.terms.Renews) < 20*time.Second {
		s.host.Advance()
	}
	s.run(host.Step)
	if held := s.host.Held(host.Dying); held.IsZero() || held.CPU > 2*grant.Core {
		t.Errorf("runs %v, a third of the way through the fade of 4 cores", held)
	}
}

func TestNoRoomIsOfferedThatWouldBeKilledForWhenEveryCoreIsRequested(t *testing.T) {
	s := newStory(t, size(16, 64), size(6, 60))
	s.host.Service.Request.CPU = s.host.Capacity.CPU
	for second := range 600 {
		s.host.Use.Memory = (60 + grant.Bytes(second/5%2*3)) * grant.GiB
		if s.run(time.Second); s.host.Held(host.Gone).IsZero() {
			s.start(container.ID(fmt.Sprint("job", len(s.answers))), container.Spec{Request: size(1, 2)})
		}
	}
	if len(s.host.Kills) > 2 {
		t.Errorf("on a swinging node it killed %v", s.host.Kills)
	}
}

func TestAServiceThatGrowsByJumpsCostsNoKillWhileItLeavesTheReserve(t *testing.T) {
	s := newStory(t, size(16, 8), size(1, 1))
	s.fill(2, container.Spec{Request: size(1, 3)})
	for range 6 { // They had 768 MiB to spare.
		s.host.Use.Memory += 100 * grant.MiB
		s.run(600 * time.Millisecond)
	}
	s.wantEnds(nil)
}
