//go:build linux

package linux

import (
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/chore"
	"sublet.example/sublet/mono"
)

// PaceChores holds this process's work for batch to the CPU that the services can spare. Stop it before Close, which would wait for that work.
func (h *Host) PaceChores() (stop func()) {
	spare := func() float64 {
		cores := grant.MilliCPU(h.forChores.Load()).Cores()
		if h.driver.DiskShort() { // The services need that room too.
			return max(cores, 1)
		}
		return cores
	}
	return chore.Pace(spare, func() time.Duration {
		var used unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used) // Every kernel has that clock.
		return time.Duration(used.Nano())
	})
}

// forChores returns the CPU that the agent may use while it works for batch. That work does not make way for a service's thread
// as batch does, so it gets only half of what is idle, beyond the services' slack.
func (c *crowding) forChores(now mono.Time) grant.MilliCPU {
	const fullAt, busyAt = 0.75, 0.4    // On an emptier node, a service that is strained is so for another reason.
	cores := (c.capacity - c.rest) / 16 // A large node has much to copy, however full it is.
	if now.Sub(c.strainedAt) >= lately || c.rest < busyAt*c.capacity {
		cores = max(cores, (fullAt*c.capacity-c.rest)/2)
	}
	return grant.MilliCPU(cores * float64(grant.Core))
}
