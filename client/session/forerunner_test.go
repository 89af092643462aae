package session

import (
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
)

func TestTheFirstHeartbeatShowsACursorOfAnotherCluster(t *testing.T) {
	r := newRig(t)
	r.from = grant.Cursor{Cluster: 8}
	r.accept(api.Opened{Confirmed: cursor(0), Head: cursor(0)})
	if r.pass(time.Second); r.heartbeats[0].Confirm != r.from {
		t.Errorf("it shows %v", r.heartbeats[0].Confirm)
	}
}
