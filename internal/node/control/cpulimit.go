//go:build linux

package control

import (
	"cmp"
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
// would pause one with a limit of 100m for a minute. cgroup v1 allows none: see burst.
func (c *Container) ceiling() (cgroup.Quota, bool) {
	return cgroup.LooseQuotaFor(burstFactor * c.CPULimit), c.CPULimit > 0 && c.Group.V2
}

// allowance holds a container to its CPU limit by pausing it whenever it is ahead. The limit can't be its quota: cgroup v1
// would then refuse to lower batch's own below that, when the services need the CPU back.
type allowance struct {
	left   time.Duration // Of CPU time.
	owed   time.Duration // Beyond that. It is repaid in instalments.
	cpu    time.Duration // Its counter when last read.
	readAt mono.Time
}

const (
	// longestWait is for how long a container is paused at a time, unless it gets far ahead again while it owes for the last time.
	longestWait = 2 * time.Second
	// instalment is the share of its limit that a container repays.
	instalment = 0.25
)

func worth(limit grant.MilliCPU, d time.Duration) time.Duration {
	return time.Duration(float64(d) * limit.Cores())
}

func (a *allowance) read(now mono.Time, cpu time.Duration, limit grant.MilliCPU) {
	if a.readAt != 0 {
		earned, most := worth(limit, now.Sub(a.readAt)), worth(limit, mostSaved)
		a.left += earned - (cpu - a.cpu)
		repaid := min(a.owed, max(time.Duration(instalment*float64(earned)), a.left-most))
		if a.left < -worth(limit, longestWait) { // That would make a long pause longer.
			repaid = 0
		}
		a.owed, a.left = a.owed-repaid, min(a.left-repaid, most)
	}
	a.readAt, a.cpu = now, cpu
}

// spread is for the step in which a container's threads woke, before its bursts were cut short.
func (a *allowance) spread(limit grant.MilliCPU) {
	if least := -worth(limit, longestWait); a.owed == 0 && a.left < least {
		a.owed, a.left = least-a.left, least
	}
}

func (a *allowance) spent() bool { return a.left < 0 }

// burst takes the place of a ceiling on cgroup v1. A container that would get further ahead in a step than one with a ceiling
// is let go for only a part of the step after each pause.
type burst struct {
	lasts time.Duration // Zero for a whole step.
	timer *time.Timer
}

// shortestBurst is about the least that a timer can measure.
const shortestBurst = time.Millisecond

// ran takes the CPU time that the last burst had.
func (b *burst) ran(cpu time.Duration, limit grant.MilliCPU) {
	most := burstFactor * limit.Cores() * float64(host.Step)
	lasts := float64(cmp.Or(b.lasts, host.Step)) * min(2, most/float64(max(1, cpu))) // One quiet burst may only have been squeezed.
	if b.lasts = max(time.Duration(lasts), shortestBurst); b.lasts >= host.Step {
		b.lasts = 0
	}
}

// overLimitLocked reports whether the container must wait for its CPU limit. It must have a meter.
func (c *Container) overLimitLocked(now mono.Time) bool {
	a := &c.pause.allowance
	if c.CPULimit == 0 {
		return false
	}
	cpu, err := c.meter.CPU()
	if err != nil {
		return a.spent()
	}
	if !c.Group.V2 && a.readAt != 0 && !a.spent() {
		c.pause.burst.ran(cpu-a.cpu, c.CPULimit)
	}
	if a.read(now, cpu, c.CPULimit); c.pause.burst.lasts != 0 {
		a.spread(c.CPULimit)
	}
	return a.spent()
}

// timeBurstLocked follows each step's choice of the container's quota. The next step undoes the pause that it brings.
func (c *Container) timeBurstLocked() {
	b := &c.pause.burst
	if b.timer != nil {
		b.timer.Stop()
	}
	if b.timer = nil; b.lasts == 0 || c.pause.held {
		return
	}
	b.timer = time.AfterFunc(b.lasts, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.state.Phase < host.Dying { // A victim must not be held up.
			c.keepHeldLocked(true, false)
		}
	})
}
