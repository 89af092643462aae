//go:build linux

package control

import "sublet.example/sublet/grant"

// markSwollen finds the containers that make file cache faster than it can be written and dropped, and so must wait.
// On cgroup v2 the kernel makes them.
func (t *Table) markSwollen(allowed grant.Bytes) {
	// Batch's cache is brought down to what is allowed, so clean pages count only from twice that.
	weigh := func(c *Container) grant.Bytes {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.meter == nil || c.Group.V2 {
			return 0
		}
		return max(c.usage.Dirty, (c.usage.Dirty+c.usage.Clean)/2)
	}
	var all grant.Bytes
	for _, c := range t.containers {
		all += weigh(c)
	}
	for _, c := range t.containers {
		c.standing.swollen = allowed > 0 && all > allowed && weigh(c) > allowed/grant.Bytes(len(t.containers))
	}
}
