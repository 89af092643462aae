//go:build linux

package nri

import (
	"time"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// queuedWithin is how soon after one start's release another must come to count as having waited behind it, if nothing else says so.
const queuedWithin = 20 * time.Millisecond

// lastHold is the wait of the start before. The runtime tells of one start at a time, so others may have been in line behind it.
type lastHold struct{ since, released mono.Time }

// waitingSince returns the time from which a start's hold counts. made is when the runtime made its process, which it does before it
// joins the line, or zero. stepped is the last step of the agent or the keeper.
func (h lastHold) waitingSince(now, made, stepped mono.Time) mono.Time {
	switch {
	case now.Sub(h.released) <= queuedWithin:
		return h.since
	case h.released.Sub(max(h.since, stepped)) >= host.LongestHold/2: // Nobody answered that hold, and nobody has woken since.
		return h.since
	case made != 0 && made < h.released: // The time that other plugins took is not the hold's.
		return now.Add(-h.released.Sub(max(h.since, made)))
	}
	return now
}
