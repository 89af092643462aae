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
	Tick       time.Duration // How early a tick may go, to share a sync with such a batch.
}

// DefaultPace lets exits share a batch with a busy scheduler's next requests, which come every 20 ms. Kills are rare, or come in crowds.
var DefaultPace = Pace{Gap: 4 * time.Millisecond, Kill: 8 * time.Millisecond, Exit: 40 * time.Millisecond, Tick: 25 * time.Millisecond}

// This many changes wait no longer, nor do this many kills: a surge's would wait twice, here and behind each other.
const manyChanges, manyKills = 512, 32

func (c *Core) commitSoon(now mono.Time, why container.Reason) {
	p, due := &c.log, now.Add(c.cfg.Pace.Exit)
	if why != container.Exited {
		due = now.Add(c.cfg.Pace.Kill)
		p.kills++
	} else if now.Sub(p.endedAt) >= c.cfg.Pace.Exit { // Ends are so rare that no company is likely, and a person may be waiting.
		due = now
	}
	p.endedAt = now
	if due == now || len(p.queue.changes) >= manyChanges || p.kills >= manyKills {
		p.urgent = true
	} else if p.endsDue == 0 || due < p.endsDue {
		p.endsDue = due
	}
}

// tickMayJoin reports whether a tick that is nearly due should go now, with a batch that goes anyway.
func (c *Core) tickMayJoin(now mono.Time) bool {
	p, early := &c.log, c.cfg.Pace.Tick
	return p.urgent && now >= p.retryAt && now.Add(early) >= c.ticks.nextAt && now.Sub(c.ticks.sentAt) >= TickEvery-early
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
