package agent

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

func TestAFlickerInTheMemoryOfOtherProcessesKillsNothing(t *testing.T) {
	s := newStory(t, size(16, 8), size(1, 1))
	s.fill(2, container.Spec{Request: size(1, 3)})
	for _, s.host.Other = range []grant.Bytes{800 * grant.MiB, 0, 0, 400 * grant.MiB, 400 * grant.MiB, 0} { // They had 768 MiB to spare.
		s.run(host.Step)
	}
	s.run(time.Second)
	s.wantEnds(nil)
}

func TestWhatContainersLeaveBehindIsNotTakenToGrowOn(t *testing.T) {
	s := newStory(t, size(16, 8), size(1, 1))
	s.fill(2, container.Spec{Request: size(1, 3)})
	for range 3 {
		s.host.Stray += 200 * grant.MiB
		s.run(host.Step)
	}
	s.run(time.Second)
	s.wantEnds(nil)
}

func TestOtherProcessesThatGoOnGrowingAreMadeRoomForAhead(t *testing.T) {
	s := newStory(t, size(16, 8), size(1, 1))
	s.fill(2, container.Spec{Request: size(1, 3)})
	for range 2 {
		s.host.Other += 200 * grant.MiB
		s.run(host.Step)
	}
	if len(s.host.Kills) != 1 {
		t.Errorf("it killed %v", s.host.Kills)
	}
}
