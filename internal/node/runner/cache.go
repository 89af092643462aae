//go:build linux

package runner

import "sublet.example/sublet/grant"

// markSwollen finds the containers that make file cache faster than it can be written and dropped, and so must wait.
// On cgroup v2 the kernel makes them.
func (b *Table) markSwollen(allowed grant.Bytes) {
	// Batch's cache is brought down to what is allowed, so clean pages count only from twice that.
	weigh := func(t *task) grant.Bytes {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.meter == nil || t.group.V2 {
			return 0
		}
		return max(t.usage.Dirty, (t.usage.Dirty+t.usage.Clean)/2)
	}
	var all grant.Bytes
	for _, t := range b.tasks {
		all += weigh(t)
	}
	for _, t := range b.tasks {
		t.standing.swollen = allowed > 0 && all > allowed && weigh(t) > allowed/grant.Bytes(len(b.tasks))
	}
}
