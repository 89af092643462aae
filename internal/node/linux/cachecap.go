//go:build linux

package linux

import (
	"sync/atomic"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/mono"
)

// trimmed is trimmedCap, corrected for growth that batch's own reading misses. At the cap, growth takes the place of
// cache and shows only in memory.stat. Recent kernels may leave that file up to 2 s old in a group with children.
func (e *enforcer) trimmed(cache grant.Bytes, batch cgroup.Usage) grant.Bytes {
	if batch.Charged+capSlack > trimmedCap(cache, &batch) {
		missed := max(0, e.table.Reread()-(batch.Used-batch.Dirty))
		batch.Used, batch.Clean = batch.Used+missed, max(0, batch.Clean-missed)
	}
	return trimmedCap(cache, &batch)
}

// cacheCap holds batch to its file cache, without a limit that could kill. On cgroup v2 a program that outgrows the cap before
// the next step waits for that step. v1 has no such limit, so there the cache is dropped from outside.
type cacheCap struct {
	lowering chan error   // Non-nil while the cap is being lowered in the background.
	most     atomic.Int64 // On v1, the charge at which that stops.
}

// follow moves the cap to what trimmedCap returned.
func (c *cacheCap) follow(batch cgroup.Group, limiter *cgroup.Limiter, trimmed grant.Bytes, now *cgroup.Usage) error {
	c.most.Store(int64(trimmed)) // Trying to drop dirty pages has them written.
	if c.lowering != nil {
		select {
		case err := <-c.lowering:
			if c.lowering = nil; err != nil {
				return err
			}
		default:
			return nil
		}
	}
	if !batch.V2 {
		if most := func() grant.Bytes { return grant.Bytes(c.most.Load()) }; now.Charged > most() {
			c.lower(func() error { return batch.DropCache(most) })
		}
		return nil
	}
	is, err := limiter.MemoryHigh()
	if err != nil {
		return err
	}
	want := cgroup.NoHigh
	if trimmed != never {
		want = cgroup.WholePages(max(trimmed, min(is, now.Used+capSlack))) // Dirty pages go only as they are written.
	}
	switch {
	case want < is:
		c.lower(func() error { return batch.SetMemoryHigh(want) })
	case want > is:
		return limiter.RaiseMemoryHigh(want)
	}
	return nil
}

func (c *cacheCap) lower(slowly func() error) {
	done := make(chan error, 1)
	c.lowering = done
	go func() { done <- slowly() }()
}

// boundDirty holds batch to so many dirty pages, and returns how far it may grow before they must be counted again. Writing begins
// at half, so a container that is slower than its disk never waits.
func (h *Host) boundDirty(allowed grant.Bytes) (headroom grant.Bytes) {
	if !h.cfg.Scope.Parent.V2 { // There the kernel would apply the limit to each cgroup's share, and has memory.high.
		h.driver.Disk().LimitDirty(allowed)
	}
	dirty, changed := h.table.HoldWriters(allowed, h.gauge.last.batch.Dirty)
	if changed {
		h.writersChangedAt = mono.Now()
	}
	if allowed == 0 || dirty <= allowed/2 && !h.table.HoldsWriter() {
		return never
	}
	h.driver.WriteOut()
	h.pods.WriteOut()
	return allowed / 2
}
