//go:build linux

package control

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// anHourAt100m plays a container on cgroup v1, which has so many busy threads at each of its ages.
func anHourAt100m(threads func(age time.Duration) int) (longestPause, cpu time.Duration) {
	const limit = 100
	const late = 4 * time.Millisecond // The kernel throttles a thread at its next tick.
	var a allowance
	var b burst
	for now, ranAt := mono.Time(1), mono.Time(1); now.Sub(1) < time.Hour; now = now.Add(host.Step) {
		a.read(now, cpu, limit)
		if a.spread(limit); !a.spent() {
			used := time.Duration(threads(now.Sub(1))) * min(cmp.Or(b.lasts, host.Step)+late, host.Step)
			b.ran(used, limit)
			cpu, longestPause, ranAt = cpu+used, max(longestPause, now.Sub(ranAt)), now
		}
	}
	return longestPause, cpu
}

func TestASmallCPULimitPausesManyThreadsOnlyBrieflyOnCgroupV1(t *testing.T) {
	if pause, cpu := anHourAt100m(func(time.Duration) int { return 64 }); pause > 5*time.Second || (cpu-time.Hour/10).Abs() > time.Second {
		t.Errorf("it is paused for up to %v, and uses %v in an hour", pause, cpu)
	}
}

func TestThreadsThatSoonWakeAgainArePausedOnlyBrieflyOnCgroupV1(t *testing.T) {
	pause, _ := anHourAt100m(func(age time.Duration) int {
		if age > 10*time.Second && age < 20*time.Second {
			return 0
		}
		return 64
	})
	var broken error
	if pause > 5*time.Second {
		broken = fmt.Errorf("it is paused for %v", pause)
	}
	knownbug.Shows(t, "long-pause-on-cgroup-v1", "paused for 1m", broken)
}
