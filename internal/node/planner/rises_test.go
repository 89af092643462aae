package planner

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

func TestAnAlmostEmptyNodeReopensThoughNoContainerEnds(t *testing.T) {
	for open, within := range map[time.Duration]time.Duration{time.Second: 5 * time.Second, time.Minute: 20 * time.Second} {
		c := &cpuState{now: mono.Time(time.Hour), estimate: &estimate{}, memoryLeft: 100}
		c.estimate.capacity, c.estimate.demand, c.held = 32, 4, load{1, 1}
		r := rises{reversals: 5}
		for r.pass(c, 0, 28) == 0 {
			c.now = c.now.Add(time.Second)
		}
		c.now = c.now.Add(open)
		r.pass(c, 28, 0)
		for closedAt := c.now; r.pass(c, 0, 28) == 0; c.now = c.now.Add(time.Second) {
			if c.now.Sub(closedAt) > within {
				t.Fatalf("after %v open, it stays closed: %+v", open, r)
			}
		}
	}
}

func TestOneSmallContainerDoesNotKeepANodeClosedAfterDips(t *testing.T) {
	for _, gib := range []float64{2, 8, 16} {
		n := overcommittingNode()
		_ = n.Start("small", &container.Spec{Request: size(0.1, gib)})
		for dips := 1; dips <= 5; dips++ {
			n.run(20 * time.Second)
			n.spike(32, 4*time.Second)
			if n.run(70 * time.Second); n.d.Offer.CPU < 17*grant.Core || len(n.Kills) > 0 {
				t.Errorf("beside %v GiB, 70 s after dip %d, it offers %v, bound by %v, and has killed %v", gib, dips, n.d.Offer, n.d.Usage.Bound, n.Kills)
			}
		}
	}
}
