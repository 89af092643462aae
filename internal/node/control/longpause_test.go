//go:build linux

package control

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

func TestASmallCPULimitPausesManyThreadsOnlyBrieflyOnCgroupV1(t *testing.T) {
	c := &Container{Handle: Handle{CPULimit: 100}}
	inAStep := 64 * host.Step
	if _, capped := c.ceiling(); capped {
		inAStep = time.Duration(float64(host.Step) * burstFactor * c.CPULimit.Cores())
	}
	var a allowance
	now := mono.Time(1)
	for a.read(now, 0, c.CPULimit); a.cpu == 0 || a.spent(); a.read(now, inAStep, c.CPULimit) {
		now = now.Add(host.Step)
	}
	var broken error
	if pause := now.Sub(1); pause > 5*time.Second {
		broken = fmt.Errorf("it is paused for %v", pause)
	}
	knownbug.Shows(t, "long-pause-on-cgroup-v1", "paused for 1m", broken)
}
