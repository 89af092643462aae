package host

import "time"

// Ushering says whose threads the ushers move. An usher brings a thread that waits for one core to another that could run it.
type Ushering uint8

// Each includes those before it.
const (
	MovesNothing Ushering = iota
	MovesBatch            // A batch thread that waits goes to an idle core.
	MovesAll              // A service's thread that waits also goes to an idle core, or to one that runs batch.
)

// UsherSilence is how long after the ushers die or stall a Sample may still say that they work.
const UsherSilence = 60 * time.Millisecond

// Ushers is a reading of a node's ushers.
type Ushers struct {
	Moves Ushering // What they do at this moment.
	// Overdue is a counter of the core-time for which batch ran while a service's thread waited for longer than an usher
	// takes to bring it. It stands still unless they move all threads.
	Overdue time.Duration
}
