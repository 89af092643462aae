package agent

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/host"
)

func TestAContainersOwnLeaseOutlastsItsAgent(t *testing.T) {
	outlives := func(restart bool) bool {
		s := newStory(t, size(16, 64), size(8, 20))
		s.fill(1, withNotice(time.Minute))
		s.order(link.Order{Due: []link.Due{{ID: "c0", Within: 5 * time.Second, Reason: container.LeaseExpired}}})
		if restart {
			s.restart()
		}
		for range 6 * time.Second / host.Step {
			s.host.Advance()
			s.core.Step(s.host.Now)
		}
		k := s.core.find("c0")
		return k != nil && k.Phase < host.Dying
	}
	if outlives(false) {
		t.Fatal("it outlives its lease under the same agent")
	}
	if outlives(true) {
		t.Error("it outlives its pool's lease under the next agent")
	}
}
