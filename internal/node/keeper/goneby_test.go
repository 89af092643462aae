package keeper

import (
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

func TestAContainerWithAShorterLeaseThanItsNodeIsGoneInItsOwnTime(t *testing.T) {
	h, run := abandoned(t)
	h.Arm(host.Watch{
		Beat: h.Now, LeaseStart: h.Now, Lease: grant.Lease{Hold: 80 * time.Second, Expiry: 90 * time.Second}, Used: h.Use.Memory,
		GoneBy: h.Now.Add(10 * time.Second),
	})
	if run(5 * time.Second); len(h.Kills) != 0 {
		t.Errorf("it killed %v at once", h.Kills)
	}
	if run(5 * time.Second); len(h.Kills) != 2 {
		t.Errorf("it killed only %v", h.Kills)
	}
}
