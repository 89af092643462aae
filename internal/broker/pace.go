package broker

import (
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/mono"
)

// Pace is how long commands wait for company. A batch costs every member a sync however little it holds, which is as
// much CPU as hundreds of commands. The zero Pace waits for nothing.
type Pace struct {
	Gap time.Duration // The least time between two batches that are not full.
	// Kill and Exit are how long an end waits for a batch that goes anyway.
	Kill, Exit time.Duration
}

// DefaultPace keeps a kill's wait well inside the time in which a scheduler should see it. An exit waits for as long
// as it takes a busy scheduler to send its next requests, so that the two share a batch.
var DefaultPace = Pace{Gap: 4 * time.Millisecond, Kill: 15 * time.Millisecond, Exit: 40 * time.Millisecond}

// worthABatch is the number of changes that wait no longer.
const worthABatch = 512

func (c *Core) commitSoon(now mono.Time, why container.Reason) {
	p, due := &c.log, now.Add(c.cfg.Pace.Kill)
	if why == container.Exited {
		due = now.Add(c.cfg.Pace.Exit)
	}
	if due == now || len(p.queue.changes) >= worthABatch {
		p.urgent = true
	} else if p.endsDue == 0 || due < p.endsDue {
		p.endsDue = due
	}
}

// FlushAt returns when a batch that is being held back falls due, or zero. Ask after each Flush.
func (c *Core) FlushAt() mono.Time {
	switch p := &c.log; {
	case p.busy >= maxFlights || c.id == 0: // A result must come first.
		return 0
	case p.urgent:
		return p.retryAt
	default:
		return p.endsDue
	}
}
