package agent

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/envelope"
)

// A node in doubt kills the work that it could not free quickly.
func TestAContainersOwnLeaseIsNoCauseForDoubtUntilItsEndIsNear(t *testing.T) {
	s := newStory(t, size(16, 64), size(8, 20))
	s.fill(1, withNotice(time.Minute))
	for within, want := range map[time.Duration]envelope.Deadline{30 * time.Second: envelope.Renewed, 5 * time.Second: envelope.Doubtful} {
		s.order(link.Order{Due: []link.Due{{ID: "c0", Within: within, Reason: container.LeaseExpired}}})
		if got := s.core.deadline(s.core.stepped); got != want {
			t.Errorf("with %v left, the deadline is %v, want %v", within, got, want)
		}
	}
}
