package gctune

import "testing"

func TestOnlyGarbageThatLastsGetsMoreRoom(t *testing.T) {
	var h headroom
	var allocated uint64
	after := func(seconds int, perSecond uint64) (percent int) {
		for range seconds {
			allocated += perSecond
			percent = h.percent(allocated, 100)
		}
		return percent
	}
	for _, step := range []struct {
		what      string
		seconds   int
		perSecond uint64
		want      int
	}{
		{"calm", busyAfter, 10, 20}, {"a surge", busyAfter - 1, 150, 20}, {"steady churn", 1, 150, 300},
		{"a flood", busyAfter, 10_000, busyPercent}, {"calm again", 1, 10, 20},
	} {
		if got := after(step.seconds, step.perSecond); got != step.want {
			t.Errorf("%s: %d%%, want %d", step.what, got, step.want)
		}
	}
}
