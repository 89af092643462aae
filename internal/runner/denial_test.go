//go:build linux

package runner

import (
	"testing"
	"time"

	"sublet.example/sublet/internal/host"
	"sublet.example/sublet/mono"
)

func TestDenialCoversTheLastMinute(t *testing.T) {
	var d denial
	now := mono.Time(3 * time.Second) // Soon after a boot.
	for _, phase := range []struct {
		lasts time.Duration
		share float64
		want  time.Duration
	}{
		{20 * time.Second, 0.5, 10 * time.Second},
		{50500 * time.Millisecond, 0.2, 14850 * time.Millisecond},
		{30 * time.Second, 0, 6 * time.Second},
		{time.Hour, 0, 0},
	} {
		for range phase.lasts / host.Step {
			if now = now.Add(host.Step); phase.share > 0 {
				d.add(now, phase.share*host.Step.Seconds())
			}
		}
		if got := d.lastMinute(now); got < phase.want-host.Step || got > phase.want*104/100 {
			t.Errorf("after %v at %.1f: %v, want %v", phase.lasts, phase.share, got, phase.want)
		}
	}
}

func TestABurstThatIsAboutToLeaveTheMinuteNoLongerCounts(t *testing.T) {
	var d denial
	now := mono.Time(time.Hour)
	d.add(now, -2)
	for range 59 * time.Second / host.Step {
		now = now.Add(host.Step)
		d.add(now, 0.068)
	}
	if got := d.lastMinute(now); got < 40*time.Second {
		t.Errorf("it was denied %v", got)
	}
}
