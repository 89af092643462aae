package agent

import (
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// boundCollapses keeps collapses from taking batch past the grant. No container's own quota holds them, and above the
// target the amount falls as soon as a container ends, seen or not. What paused containers requested stays, since they
// can't end. So the limit comes down to that, or, if it would slow the others, collapses stop.
func boundCollapses(limits *host.Limits, target grant.MilliCPU, containers []host.Container) {
	if limits.CPU <= target {
		return
	}
	var paused, running grant.MilliCPU
	for i := range containers {
		if k := &containers[i]; k.Paused {
			paused += k.Request.CPU
		} else if k.Phase < host.Dying {
			running += k.Request.CPU
		}
	}
	if sure := max(target, paused); paused > 0 && sure >= min(limits.CPU, running) {
		limits.CPU = min(limits.CPU, sure)
		return
	}
	for i := range limits.Containers {
		limits.Containers[i].Collapse = false
	}
}
