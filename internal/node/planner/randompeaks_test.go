package planner

import (
	"testing"
	"time"

	"sublet.example/sublet/mono"
)

func TestPeaksThatComeAtRandomAreRememberedThroughALongGap(t *testing.T) {
	for name, c := range map[string]struct {
		gaps        []int // In minutes.
		holds, over int
	}{
		"regular":      {[]int{3, 3, 3}, 4, 6},
		"too few":      {[]int{1, 3}, 4, 6},
		"random":       {[]int{1, 4, 2}, 14, 16},
		"random, rare": {[]int{2, 9, 4}, 19, 21},
	} {
		h, now := habits{life: time.Hour.Seconds()}, mono.Time(1)
		for _, gap := range append([]int{1}, c.gaps...) {
			now = now.Add(time.Duration(gap) * time.Minute)
			for i, used := range []float64{0, 3, 0} {
				h.memoryPeaks.add(now.Add(time.Duration(i)*time.Second), used, 0.1)
			}
		}
		_, _, early := h.memoryRise(now.Add(time.Duration(c.holds)*time.Minute), 0, 4)
		if _, _, late := h.memoryRise(now.Add(time.Duration(c.over)*time.Minute), 0, 4); !early || late {
			t.Errorf("%s: room is kept after %d minutes: %t, and after %d: %t", name, c.holds, early, c.over, late)
		}
	}
}
