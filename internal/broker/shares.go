package broker

import "sublet.example/sublet/mono"

// Allocations wait for the ledger in one queue, in order of arrival, and stops in another. Each pool's part of them is bounded,
// so that another's request finds little ahead of it.

// besideOthers is that bound while another pool's scheduler is alive. It allows a pool 8,000 starts a second on each
// broker with a commit of 60 ms, and is about 10 ms of the ledger's work.
const besideOthers = 512

func (c *Core) roomFor(p *pool) int {
	for _, other := range c.pools {
		if other != p && other.alive {
			return besideOthers - p.uncommitted
		}
	}
	return maxQueued - p.uncommitted
}

// MustWait reports whether so many more of a pool's requests would be turned away only because the ledger has yet to
// commit its earlier ones. The driver should then hold them, and stop reading more, until after a result or a Step.
func (c *Core) MustWait(now mono.Time, pool string, requests int) bool {
	p := c.findPool(pool)
	return p != nil && p.uncommitted > 0 && c.roomFor(p) < requests && !c.adrift(now)
}

// takePlace counts a job against its pool's part, and reports false if there is no room, or no pool.
// A call to stop may overdraw that part. It goes whole, since two batches can commit in either order.
func (c *Core) takePlace(j *job) bool {
	p := j.call.pool
	if j.placed = p != nil && (c.roomFor(p) > 0 || j.call.stop != nil && p.uncommitted < maxQueued); j.placed {
		p.uncommitted++
	}
	return j.placed
}

// leavePlace comes when a job is committed or answered.
func (j *job) leavePlace() {
	if j.placed {
		j.placed = false
		j.call.pool.uncommitted--
	}
}
