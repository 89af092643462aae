//go:build linux

package linux

import (
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/mono"
)

// holdCPU holds batch to its limit. lifted counts the hurried victims that are dying inside batch; all else there is frozen.
func (e *enforcer) holdCPU(now mono.Time, limit grant.MilliCPU, lifted int, occupied bool) error {
	const harmless = grant.Core / 10
	e.table.TakeTurns(now, e.throttle.scarce(e.gauge.last))
	e.table.Hold()
	priority := cgroup.Idle
	switch {
	case lifted > 0:
		limit, priority = grant.MilliCPU(lifted)*grant.Core, cgroup.Highest
	// A batch process may hold a lock of the kernel's that starts, moves and removals of cgroups wait for, anywhere on the
	// machine. On a full one, at idle priority, it keeps it for seconds. A quota this small protects the services alone.
	case occupied && limit < harmless:
		priority = cgroup.Usual
	}
	return e.throttle.hold(min(e.gauge.capacity.CPU, limit), priority)
}
