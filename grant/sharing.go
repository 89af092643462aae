package grant

import "time"

// Sharing is a pool's terms for its nodes. The zero value lends no more than is idle, and kills any container that can't
// have a third of its request over a minute. Memory is never overcommitted.
type Sharing struct {
	// Patience is how long a container may be held under a third of its request, while services use over two thirds of its
	// node. It is then killed, to run elsewhere. With any patience, CPU is overcommitted until the idle cores are full.
	Patience time.Duration
	// Growing says that the pool stated no patience, so each container's grows from that with the work that it has done.
	Growing bool `json:",omitempty"`
	// Surge is the worst that the pool expects of its services. The zero value is ready for any.
	Surge Surge `json:",omitzero"`
}

// Surge is how far and how fast services take their requests back. They have their memory in time in any surge,
// but only in one up to this are they sure to have caught up with their requests too.
type Surge struct {
	CPUPercent int64 // Of the node.
	Growth     Bytes // A second, for each core of the node.
}

// The bounds of a pool's or a task's patience. A container's share is measured over a minute, so less would mean little.
const (
	MinPatience     = 2 * time.Minute
	DefaultPatience = 10 * time.Minute
	MaxPatience     = 24 * time.Hour
)

// MaxOvercommit is how many cores of requests a node may admit for each idle one, in a pool that overcommits. A node whose
// ushers move all threads may count the root of its cores as idle.
const MaxOvercommit = 2.5

// DefaultSharing is the terms of a pool whose policy sets none.
var DefaultSharing = Sharing{Patience: DefaultPatience, Growing: true}

// Overcommits reports whether a node may admit more CPU requests than it has idle cores.
func (s Sharing) Overcommits() bool { return s.Patience > 0 }
