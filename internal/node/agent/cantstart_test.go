package agent

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/link"
)

func TestANodeThatCanStartNothingOffersNothingAndKillsNothing(t *testing.T) {
	s := newStory(t, size(16, 64), size(6, 38))
	s.fill(2, container.Spec{Request: size(1, 4)})
	s.host.CantStart = "no PIDs"
	s.run(time.Minute)
	if status := s.core.Status(s.host.Now); s.last.Offer != size(0, 0) || status.Usage.Bound != link.BoundCantStart || status.Trouble != "no PIDs" {
		t.Errorf("it offers %v, and says %+v", s.last.Offer, status)
	}
	s.host.CantStart = ""
	s.run(time.Second)
	s.fill(1, container.Spec{Request: size(1, 4)})
	s.wantEnds(nil)
}
