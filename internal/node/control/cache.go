//go:build linux

package control

import (
	"slices"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// leastWriter is the dirty pages that any container may have without waiting for them.
const leastWriter = 4 * grant.MiB

// HoldWriters has the next Bound stop the containers that have more than their share of the dirty pages allowed, until they or batch
// have few. inBatch is all of batch's, which outlive a container. It returns how many there are, and whether it stopped
// any writer or let one go.
func (t *Table) HoldWriters(allowed, inBatch grant.Bytes) (dirty grant.Bytes, changed bool) {
	if allowed > 0 && inBatch > allowed || t.HoldsWriter() {
		t.Reread() // A page turns dirty or clean with no change in any charge.
	}
	left, writers := inBatch, grant.Bytes(0)
	for _, c := range t.containers {
		own := c.State().Dirty
		if left = max(0, left-own); own > 0 {
			writers, dirty = writers+1, dirty+own
		}
	}
	dirty += left
	over, share := allowed > 0 && dirty > allowed, (allowed-left)/max(1, writers)
	for _, c := range t.containers {
		k, was := c.State(), c.standing.writer
		inACall := allowed > 0 && c.standing.escaped && k.Dirty > escape // It would only escape again.
		c.standing.writer = k.Phase == host.Live && (inACall || over && k.Dirty > leastWriter && (was || k.Dirty > share))
		c.standing.noteDirty(k.Dirty)
		changed = changed || was != c.standing.writer
	}
	return dirty, changed
}

// HoldsWriter reports whether some container waits for its dirty pages.
func (t *Table) HoldsWriter() bool {
	return slices.ContainsFunc(t.containers, func(c *Container) bool { return c.standing.writer })
}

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
		c.standing.swollen = c.standing.writer || allowed > 0 && all > allowed && weigh(c) > allowed/grant.Bytes(len(t.containers))
	}
}
