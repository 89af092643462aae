//go:build linux

package control

import (
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

func TestABusyContainerGetsItsCPULimitHoweverManyThreadsItHas(t *testing.T) {
	const runs = 10 * time.Minute
	for _, inAStep := range []time.Duration{host.Step, 2 * host.Step, 32 * host.Step} {
		var a allowance
		var cpu time.Duration
		for now := mono.Time(1); now.Sub(1) < 2*runs; now = now.Add(host.Step) { // It sleeps first, which earns it nothing.
			if a.read(now, cpu, grant.Core/2); !a.spent() && now.Sub(1) >= runs {
				cpu += inAStep
			}
		}
		if (cpu - runs/2).Abs() > inAStep+host.Step {
			t.Errorf("with half a core, and threads for %v in a step, it used %v in %v", inAStep, cpu, runs)
		}
	}
}
