package planner

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

func TestPatienceCountsFromWhenAContainerFellBehind(t *testing.T) {
	n := warmNode()
	n.in.Sharing = grant.DefaultSharing
	_ = n.Start("a", &container.Spec{Request: size(4, 1)})
	n.run(15 * time.Second)
	surge := n.Now
	n.spike(32, time.Minute)
	k := n.Find("a")
	if !k.Waiting() {
		t.Fatalf("it does not wait: %+v", k)
	}
	if early := surge.Sub(k.WaitingSince); early.Abs() > time.Second {
		t.Errorf("it has waited since %v before the surge", early)
	}
}
