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
