// Package policy is what an operator decides for the fleet: which pool a node is in, and how much of its offer
// becomes a grant's target. It only ever lends less than a node offers.
//
// A [Document] is the YAML form, a [Policy] is a checked Document, and [Rules] are one pool's at one moment.
package policy

import (
	"slices"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/service"
)

// DefaultPool takes every node that no other pool matches. It always exists.
const DefaultPool = "default"

// Policy is a checked Document. It is immutable.
type Policy struct {
	pools []*Pool // In order of matching. The last is DefaultPool.
	nodes map[string]NodeRule

	services map[string]service.Terms
	pauses   map[string]int64 // When each ends, in Unix seconds.
}

// Pool is one pool's policy.
type Pool struct {
	Name      string
	match     map[string]string
	standing  Rules // Without the calendar and the overrides.
	grace     time.Duration
	calendar  []weekly
	overrides []span
	teams     []Team
	learns    bool
	stoppedAt time.Time // When a command threw its stop switch, or the fleet's.
}

// NodeRule closes one node. The zero NodeRule has no effect.
type NodeRule struct {
	Cordon  bool
	DrainBy time.Time // If set, the node's containers must be gone by then.
	Reason  string
	// Unproven closes a node whose certificate does not name its pool. No document sets it.
	Unproven bool
}

// Default returns the policy of a cluster that has set none: one pool that lends all that its nodes offer.
func Default() *Policy {
	p, _ := new(Document).Check() // An empty document has nothing to be wrong.
	return p
}

// Pools returns every pool, in the order of matching.
func (p *Policy) Pools() []*Pool { return p.pools }

// Pool returns the pool of that name, or nil.
func (p *Policy) Pool(name string) *Pool {
	for _, pool := range p.pools {
		if pool.Name == name {
			return pool
		}
	}
	return nil
}

// PoolOf returns the first pool whose labels a node has.
func (p *Policy) PoolOf(labels map[string]string) *Pool {
	last := len(p.pools) - 1
	for _, pool := range p.pools[:last] {
		if pool.matches(labels) {
			return pool
		}
	}
	return p.pools[last]
}

// Admits reports whether a node that may join the given pools may join p. Nil allows any.
func (p *Pool) Admits(pools []string) bool {
	return pools == nil || slices.Contains(pools, p.Name)
}

func (p *Pool) matches(labels map[string]string) bool {
	for key, want := range p.match {
		if got, ok := labels[key]; !ok || got != want {
			return false
		}
	}
	return true
}

// Node returns the rule for one node.
func (p *Policy) Node(name string) NodeRule { return p.nodes[name] }

// LongestLease returns the longest expiry of any pool. The ledger waits that long before it calls a node lost.
func (p *Policy) LongestLease() time.Duration {
	var longest time.Duration
	for _, pool := range p.pools {
		longest = max(longest, pool.Lease().Expiry)
	}
	return longest
}

// Lease returns the pool's lease lengths.
func (p *Pool) Lease() grant.Lease { return p.standing.Lease }

// Total returns the most that the pool's containers may request together.
func (p *Pool) Total() grant.Total { return p.standing.Total }

// Sharing returns the terms on which the pool's nodes lend CPU.
func (p *Pool) Sharing() grant.Sharing { return p.standing.Sharing }

// Learns reports whether the worst surge of a service that gives none is learned.
func (p *Pool) Learns() bool { return p.learns }

// Timed reports whether the pool's Rules depend on the time.
func (p *Pool) Timed() bool { return len(p.calendar)+len(p.overrides) > 0 }
