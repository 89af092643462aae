//go:build linux

package judge

import "time"

// The bounds of docs/promises.md. A lease's lengths come from the grants.
const (
	restoreBound = 2 * time.Second
	growthBound  = 2 * time.Second // From a cut until growth stops.

	renewalWithoutLedger    = 3 * time.Second
	renewalWithoutScheduler = 8 * time.Second
	// stampLife is added to both of the scheduler's bounds while its heartbeats can still arrive.
	stampLife = 10 * time.Second

	unavailableBound = time.Second            // For an answer with no quorum.
	wakeBound        = 200 * time.Millisecond // For a paused machine to kill what it no longer may run.
)
