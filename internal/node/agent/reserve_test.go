package agent

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

func TestANodeWithUnderHalfOfItsReserveFreeGetsThatBack(t *testing.T) {
	s := newStory(t, size(16, 64), size(6, 38))
	s.fill(5, container.Spec{Request: size(1, 4)})
	s.host.Other = 6*grant.GiB - 150*grant.MiB
	s.run(30 * time.Second)
	s.wantEnds(map[container.ID]container.Reason{"c4": container.ReclaimedMemory})
}
