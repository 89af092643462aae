package session

import (
	"testing"
	"time"

	"sublet.example/sublet/api"
)

func TestAHeartbeatSaysWhenItsSessionWasOpened(t *testing.T) {
	r := newRig(t)
	r.accept(api.Opened{OpenedAt: 1234})
	if r.pass(time.Second); r.heartbeats[0].OpenedAt != 1234 {
		t.Errorf("it says %d", r.heartbeats[0].OpenedAt)
	}
}
