package planner

import (
	"testing"
	"time"

	"sublet.example/sublet/mono"
)

func TestAHabitThatWasOverDoesNotReturnAsTheNewContainersAge(t *testing.T) {
	var h habits
	now := mono.Time(1)
	for _, used := range []float64{0, 3, 0, 3, 0} {
		now = now.Add(time.Minute)
		h.memoryPeaks.add(now, used, 0.1)
	}
	for _, step := range []struct {
		after, life time.Duration
		recurs      bool
	}{{0, 0, true}, {5 * time.Minute, 0, false}, {7 * time.Minute, 2 * time.Minute, false}} {
		h.life = step.life.Seconds()
		if _, _, recurs := h.memoryRise(now.Add(step.after), 0, 4); recurs != step.recurs {
			t.Errorf("%v after the last surge, the node keeps room for another: %t", step.after, recurs)
		}
	}
}

// The span grows twelve times as fast as a container ages, so no peak leaves it within the hour.
func TestAHabitEndsOnceItsPeakIsOverdueThoughContainersRunOn(t *testing.T) {
	for _, c := range []struct{ gap, holds, over time.Duration }{
		{time.Minute, 4 * time.Minute, 6 * time.Minute}, {4 * time.Minute, 5 * time.Minute, 6 * time.Minute}, {20 * time.Minute, 25 * time.Minute, 30 * time.Minute},
	} {
		h, now := habits{life: time.Hour.Seconds()}, mono.Time(1)
		for range 2 {
			now = now.Add(c.gap)
			for i, used := range []float64{0, 3, 0} {
				h.memoryPeaks.add(now.Add(time.Duration(i)*time.Second), used, 0.1)
			}
		}
		_, _, early := h.memoryRise(now.Add(c.holds), 0, 4)
		if _, _, late := h.memoryRise(now.Add(c.over), 0, 4); !early || late {
			t.Errorf("after two surges %v apart, room is kept at %v: %t, and at %v: %t", c.gap, c.holds, early, c.over, late)
		}
	}
}
