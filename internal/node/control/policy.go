//go:build linux

package control

import (
	"sync"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/proc"
)

// listing lets one goroutine at a time list a container's threads, so a wait for the cgroup file system ties up one thread.
var listing sync.Mutex

// keepPolicy gives the container's present threads the policy that it should have. New ones inherit it. It may block.
func (c *Container) keepPolicy() {
	listing.Lock()
	defer listing.Unlock()
	var policy uint32 = unix.SCHED_IDLE
	if c.weighted.Load() || c.State().Phase >= host.Dying {
		policy = unix.SCHED_NORMAL
	}
	threads, _ := c.Group.Threads() // A group that is gone has none.
	for _, thread := range threads {
		if policy == unix.SCHED_NORMAL || proc.MayLeaveIdle(thread) {
			proc.SetPolicy(thread, policy)
		}
	}
}
