package agent

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/link"
)

func TestWhoeverTakesOverHearsOfAShorterLeaseUntilItIsRenewed(t *testing.T) {
	s := newStory(t, size(16, 64), size(8, 20))
	s.fill(2, withNotice(time.Minute))
	s.order(link.Order{Due: []link.Due{{ID: "c0", Within: 25 * time.Second, Reason: container.LeaseExpired}}})
	if w := s.host.Armed(); w.HoldEnd() != w.LeaseStart.Add(link.LeastHold) {
		t.Errorf("the keeper was told %+v", w)
	}
	s.restart()
	s.relink()
	if s.run(time.Minute); len(s.host.Kills) > 0 || s.host.Armed().GoneBy != 0 {
		t.Errorf("a successor that had its lease renewed killed %v, and armed %+v", s.host.Kills, s.host.Armed())
	}
}
