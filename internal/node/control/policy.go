//go:build linux

package control

import (
	"sync"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/proc"
)

// listing lets one goroutine at a time list a container's threads, so a wait for the cgroup file system ties up one thread.
var listing sync.Mutex

// keepPolicy gives the container's present threads the normal policy, if they must keep a core. New ones inherit it. It may block.
func (c *Container) keepPolicy() {
	listing.Lock()
	defer listing.Unlock()
	if !c.weighted.Load() && c.State().Phase < host.Dying {
		return
	}
	threads, _ := c.Group.Threads() // A group that is gone has none.
	for _, thread := range threads {
		proc.SetNormalPolicy(thread)
	}
}
