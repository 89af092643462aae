package agent

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/host"
)

func (s *story) wantPhases(want ...host.Phase) {
	s.Helper()
	for i, phase := range want {
		if k := s.host.Find(container.ID(fmt.Sprint("c", i))); k.Phase != phase {
			s.Fatalf("%s is in phase %d, want %d", k.ID, k.Phase, phase)
		}
	}
}

func withNotice(notice time.Duration) container.Spec {
	return container.Spec{Request: size(1, 2), Notice: notice}
}

func TestANeighboursLongNoticeBringsNoOtherKillForward(t *testing.T) {
	s := newStory(t, size(16, 64), size(8, 20))
	for _, notice := range []time.Duration{0, 20 * time.Second, 10 * time.Minute} {
		s.fill(1, withNotice(notice))
	}
	s.terms.Fit, s.terms.FitWithin = true, time.Minute
	s.order(link.Order{})
	s.run(35 * time.Second)
	s.wantPhases(host.Live, host.Live, host.Warned)
	s.run(20 * time.Second)
	s.wantPhases(host.Live, host.Warned, host.Warned)
	s.run(5 * time.Second)
	s.wantPhases(host.Gone, host.Gone, host.Gone)
}

func TestACapKillsNoMoreThanItMustAcrossARestart(t *testing.T) {
	s := newStory(t, size(16, 64), size(8, 20))
	s.fill(2, withNotice(0))
	s.fill(1, container.Spec{Request: size(1, 2), Notice: time.Hour, Priority: -1})
	s.terms.Fit, s.terms.FitTo, s.terms.FitWithin = true, size(2, 64), time.Minute
	s.order(link.Order{})
	s.run(30 * time.Second)
	terms := s.terms
	s.restart()
	s.relink()
	s.terms.Fit, s.terms.FitTo, s.terms.FitWithin = true, terms.FitTo, terms.FitWithin
	s.run(30 * time.Second)
	s.wantPhases(host.Live, host.Live, host.Gone)
}

func TestTheOffSwitchEmptiesTheNodeInTimeAcrossARestart(t *testing.T) {
	s := newStory(t, size(16, 64), size(8, 20))
	s.fill(1, withNotice(time.Minute))
	s.host.SwitchedOff = true
	s.run(7 * time.Second)
	s.restart()
	s.run(time.Second)
	s.wantPhases(host.Warned)
	s.run(2 * time.Second)
	s.wantPhases(host.Gone)
}

func TestAContainersOwnDeadlineIsMetWithoutALinkAndTouchesNoOther(t *testing.T) {
	s := newStory(t, size(16, 64), size(8, 20))
	s.fill(3, withNotice(time.Minute))
	s.silent = true
	s.order(link.Order{Due: []link.Due{{ID: "c0", Within: 10 * time.Second, Reason: container.LeaseExpired}}})
	s.order(link.Order{Due: []link.Due{{ID: "c1", Within: 10 * time.Second, Reason: container.Drained}}})
	s.run(6 * time.Second)
	s.wantPhases(host.Live, host.Warned, host.Live)
	s.run(4 * time.Second)
	s.wantPhases(host.Gone, host.Gone, host.Live)
	s.relink()
	s.wantEnds(map[container.ID]container.Reason{"c0": container.LeaseExpired, "c1": container.Drained})
}

func TestOnlyALaterHeartbeatPutsOffAContainersExpiry(t *testing.T) {
	s := newStory(t, size(16, 64), size(8, 20))
	s.fill(2, withNotice(0))
	s.silent = true
	expires := func(id container.ID, within, lastBeat time.Duration) link.Due {
		return link.Due{ID: id, Within: within, Reason: container.LeaseExpired, LastBeat: lastBeat}
	}
	s.order(link.Order{Due: []link.Due{expires("c0", 10*time.Second, 1), expires("c1", 10*time.Second, 1)}})
	s.order(link.Order{Due: []link.Due{expires("c0", 20*time.Second, 1), expires("c1", 20*time.Second, 2)}})
	s.run(10 * time.Second)
	s.wantPhases(host.Gone, host.Live)
}

func TestARenewalLiftsAContainersDeadline(t *testing.T) {
	s := newStory(t, size(16, 64), size(8, 20))
	s.fill(1, withNotice(time.Minute))
	s.order(link.Order{Due: []link.Due{{ID: "c0", Within: 10 * time.Second, Reason: container.LeaseExpired}}})
	s.run(20 * time.Second)
	s.wantPhases(host.Live)
}
