package fleet

import (
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/mono"
)

func TestOnlyARenewalAfterTheHoldRegainsAGrant(t *testing.T) {
	var c Census
	for _, order := range []struct {
		second int
		renews mono.Time
	}{
		{20, 1}, // The first grant.
		{35, 2}, // Just in time.
		{55, 2}, // A change of terms renews nothing,
		{60, 0}, // and nor does the first order on a new link.
		{62, 3},
		{64, 4},
	} {
		c.Count(&history.Event{At: time.Duration(order.second) * time.Second, Kind: history.Granted, Stamp: order.renews, Lease: grant.DefaultLease})
	}
	if c.Regained != 1 || c.LastRegained != 62*time.Second {
		t.Errorf("%d regained, the last at %v; want one, at 62 s", c.Regained, c.LastRegained)
	}
}
