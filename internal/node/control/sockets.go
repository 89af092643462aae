//go:build linux

package control

import (
	"fmt"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

func (c *Container) memoryCap() grant.Bytes {
	const least = 8 * grant.MiB // Under a lower cap, not even a launcher would run.
	return max(c.Request.Memory, least)
}

// killIfSocketsEscape does on cgroup v1 what the kernel does on v2.
func (c *Container) killIfSocketsEscape() {
	c.mu.Lock()
	escape, sockets := c.usage.SocketsEscape(c.memoryCap()), c.usage.Sockets
	c.mu.Unlock()
	if escape {
		detail := fmt.Sprintf("with %v in socket buffers, it needed more than its request of %v", sockets, c.Request.Memory)
		c.Kill(container.End{Reason: container.OverMemory, Detail: detail})
	}
}
