//go:build linux

package control

import (
	"cmp"
	"testing"
	"time"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

func TestASmallCPULimitPausesManyThreadsOnlyBrieflyOnCgroupV1(t *testing.T) {
	const threads, limit, runs = 64, 100, time.Hour
	const late = 4 * time.Millisecond // The kernel throttles a thread at its next tick.
	var a allowance
	var b burst
	var cpu, longest time.Duration
	for now, ranAt := mono.Time(1), mono.Time(1); now.Sub(1) < runs; now = now.Add(host.Step) {
		a.read(now, cpu, limit)
		if a.spread(limit); !a.spent() {
			used := threads * min(cmp.Or(b.lasts, host.Step)+late, host.Step)
			b.ran(used, limit)
			cpu, longest, ranAt = cpu+used, max(longest, now.Sub(ranAt)), now
		}
	}
	if longest > 5*time.Second || (cpu-runs/10).Abs() > time.Second {
		t.Errorf("it is paused for up to %v, and uses %v in %v", longest, cpu, runs)
	}
}
