package planner

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
)

func TestAShutOfferIsNamedAndOpensOnceItsCauseHasGone(t *testing.T) {
	for _, sleeper := range []bool{false, true} {
		n := warmNode()
		if sleeper {
			_ = n.Start("sleeper", &container.Spec{Request: size(0.1, 0.0625)})
			n.Find("sleeper").Huge = 0
		}
		open := n.d.Offer.Memory
		_ = n.Start("costly", &container.Spec{Request: size(1, 8)})
		k := n.Find("costly")
		k.Memory, k.Huge, k.Paused = grant.GiB/4, 0, true
		n.run(2 * time.Second)
		if n.d.Offer.Memory > open/4 || n.d.Usage.Bound != link.BoundLoan {
			t.Errorf("beside a container that can't grow it offers %v of %v, bound by %v", n.d.Offer.Memory, open, n.d.Usage.Bound)
		}
		n.Exit("costly", 0)
		n.Forget("costly")
		if n.run(6 * time.Second); n.d.Offer.Memory < open*9/10 || n.d.Usage.Bound != link.BoundIdle {
			t.Errorf("after it has gone the node offers %v of %v, bound by %v", n.d.Offer.Memory, open, n.d.Usage.Bound)
		}
	}
}

func TestMemoryThatIsHeldBackForASurgeIsNotPutDownToCoarseSteps(t *testing.T) {
	n := warmNode()
	for range 50 {
		n.Use.Memory += grant.GiB
		n.run(100 * time.Millisecond)
		if n.Use.Memory > 61*grant.GiB && n.d.Usage.Bound == link.BoundIdle && n.Capacity.Memory-n.Use.Memory-n.d.Offer.Memory > 20*grant.GiB {
			t.Fatalf("services use %v, and an offer of %v is said to be all that is idle", n.Use.Memory, n.d.Offer.Memory)
		}
	}
}
