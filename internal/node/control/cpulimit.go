//go:build linux

package control

import (
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// mostSaved is how long a container may save up the CPU that its limit allows. With less, one that was held for a step would lose by it.
const mostSaved = 2 * host.Step

// burstFactor is a container's ceiling over its limit. That leaves it room to catch up after a turn or a squeeze.
const burstFactor = 10

// ceiling returns the container's quota while it is not paused, and whether it has one. Without it, a step on each of 64 cores
// would pause one with a limit of 100m for a minute. cgroup v1 allows none: see allowance.
func (c *Container) ceiling() (cgroup.Quota, bool) {
	return cgroup.LooseQuotaFor(burstFactor * c.CPULimit), c.CPULimit > 0 && c.Group.V2
}

// allowance holds a container to its CPU limit by pausing it whenever it is ahead. The limit can't be its quota: cgroup v1
// would then refuse to lower batch's own below that, when the services need the CPU back.
type allowance struct {
	left   time.Duration // Of CPU time.
	cpu    time.Duration // Its counter when last read.
	readAt mono.Time
}

func (a *allowance) read(now mono.Time, cpu time.Duration, limit grant.MilliCPU) {
	worth := func(d time.Duration) time.Duration { return time.Duration(float64(d) * limit.Cores()) }
	if a.readAt != 0 {
		a.left = min(a.left+worth(now.Sub(a.readAt))-(cpu-a.cpu), worth(mostSaved))
	}
	a.readAt, a.cpu = now, cpu
}

func (a *allowance) spent() bool { return a.left < 0 }

// overLimitLocked reports whether the container must wait for its CPU limit. It must have a meter.
func (c *Container) overLimitLocked(now mono.Time) bool {
	if c.CPULimit == 0 {
		return false
	}
	if cpu, err := c.meter.CPU(); err == nil {
		c.pause.allowance.read(now, cpu, c.CPULimit)
	}
	return c.pause.allowance.spent()
}
