//go:build linux

package control

import (
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// dropNamesFor bounds a drop, which would go on for ever in a container that keeps reading files.
const dropNamesFor = time.Second

// names is the names and inodes that the kernel keeps of the files that a container has looked up. No kill frees them: a service
// that needs their room would drop them one by one. So they are dropped as they come. The container's lock guards it.
type names struct {
	dropping bool
	stays    grant.Bytes // The kernel's memory that the last drop left, such as pipes. cgroup v1 does not tell that from names.
}

// TrimNames holds batch to [host.Limits.Names]. It never waits.
func (t *Table) TrimNames(most grant.Bytes) {
	if most == 0 {
		return
	}
	var all, holders grant.Bytes
	for _, c := range t.containers {
		c.mu.Lock()
		if held := c.namesLocked(); held > 0 {
			all, holders = all+held, holders+1
		}
		c.mu.Unlock()
	}
	if all <= most {
		return
	}
	for _, c := range t.containers {
		c.mu.Lock()
		if share := most / holders; !c.names.dropping && c.namesLocked() > share {
			c.names.dropping = true
			downTo := c.usualKernelLocked() + share/2
			c.reclaiming.Go(func() { c.dropNames(downTo) })
		}
		c.mu.Unlock()
	}
}

// usualKernelLocked returns the most that the kernel needs to keep track of the container's pages, and of a few processes.
func (c *Container) usualKernelLocked() grant.Bytes {
	const forAPageTable, forABufferHead = 128, 32 // Bytes of memory for each of the kernel's, at the least.
	return blur + c.usage.Anonymous/forAPageTable + (c.usage.Clean+c.usage.Dirty)/forABufferHead
}

// unusualKernelLocked returns the rest of the kernel's memory.
func (c *Container) unusualKernelLocked() grant.Bytes {
	u := &c.usage
	return max(0, u.Charged-u.Anonymous-u.Clean-u.Dirty-c.usualKernelLocked())
}

func (c *Container) namesLocked() grant.Bytes {
	if c.state.Phase >= host.Dying {
		return 0
	}
	kernel := c.unusualKernelLocked()
	c.names.stays = min(c.names.stays, kernel)
	return kernel - c.names.stays
}

// dropNames stops as the container dies. Removing its group drops the rest.
func (c *Container) dropNames(downTo grant.Bytes) {
	began := time.Now()
	stuck := c.Group.DropNames(downTo, func() bool { return time.Since(began) > dropNamesFor || c.State().Phase >= host.Dying })
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readMemoryLocked(-1)
	if c.names = (names{}); stuck {
		c.names.stays = c.unusualKernelLocked()
	}
}
