// Package broker decides what one broker does: it turns its nodes' offers into grants, and carries containers
// between a pool's scheduler, the ledger and those nodes. All of its state can be recomputed.
//
// A Core is not safe for concurrent use. Give it events, and call Flush after each one or each group.
// It calls the functions that it was given from inside those calls; they must not block or call back into it.
package broker

import (
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/patience"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

const (
	// StepEvery is the longest that a driver should go between two calls of Step.
	StepEvery = 100 * time.Millisecond
	// pauseAfter is the gap between two Steps from which the broker assumes that it was frozen.
	pauseAfter = 700 * time.Millisecond
)

// Config says who the broker is.
type Config struct {
	Self     api.Broker
	MaxLinks int  // Further nodes are turned away. Zero means no bound.
	Pace     Pace // A driver that sets it must also call Flush at FlushAt.
	// Warn, if set, passes a warning to the spare connections of another broker's agents.
	Warn func(of ledger.BrokerID, w link.Warning)
}

// Core is one broker's decisions.
type Core struct {
	cfg     Config
	log     proposer
	stepped mono.Time
	wall    time.Time // At stepped. Only fleet policy reads it.

	// id is zero until the ledger has given one, and again once it has fenced it.
	id              ledger.BrokerID
	cluster         grant.ClusterID
	leaving         bool
	ticks           ticker
	peers           []ledger.Peer
	leader, deposed string            // Members of the ledger.
	outages         patience.Patience // Of this broker's own ticks.
	suspects        map[ledger.BrokerID]*suspect
	brokers         []api.Broker // Never changed in place.
	addresses       []string     // Of brokers. Never changed in place.
	revoked         ledger.Revoked
	lineage         lineage
	stores          stores

	source    ledger.Policy
	parsed    *policy.Policy // Of source alone.
	closures  []ledger.Closure
	policy    *policy.Policy // With the closures.
	badPolicy error          // Why source can't be read. While set, the broker holds no links.
	ruledAt   int64          // The second of the wall clock in which the calendar was last followed.
	paused    int            // So many services were paused when the links were last briefed.
	records   records
	pools     []*pool

	links   []*Link // Every link that is not closed.
	byEpoch map[grant.Epoch]*Link
	byNode  map[string]*Link    // Reconciled links only.
	clones  map[string]refusals // By the name of the node.
	due     []*Link             // Owed an Order at the next Flush.
	sweepAt mono.Time
	calls   calls
	digests digester
	order   link.Order   // Reused, so that an Order costs no allocation.
	briefs  []link.Brief // Likewise.
	counts  Counts

	behind   time.Duration // As in [Core.Behind], like busy.
	busy     bool
	returned uint64
}

// New returns a broker that has yet to join the ledger. Propose must send the batch to the ledger's leader, and later
// call Committed or Failed with the same pointer. It need not retry: the Core does.
func New(cfg Config, propose func(*ledger.Batch)) *Core {
	return &Core{
		cfg: cfg, log: proposer{send: propose}, parsed: policy.Default(), policy: policy.Default(),
		outages: newPatience(),
		byEpoch: map[grant.Epoch]*Link{}, byNode: map[string]*Link{}, clones: map[string]refusals{},
	}
}

// Step runs the timers, then flushes. Wall is the time of day.
func (c *Core) Step(now mono.Time, wall time.Time) {
	c.noticePause(now)
	c.stepped, c.wall = now, wall
	c.abandonFlights(now)
	c.expireCalls(now)
	c.checkContact(now)
	c.sweep(now.Add(-c.behind))
	c.forgetClones(now)
	c.records.sweep(now)
	c.followCalendar(now)
	c.beatFeeds(now)
	c.Flush(now)
}

// Flush sends what the events since the last Flush have made due. It costs a few nanoseconds when that is nothing.
func (c *Core) Flush(now mono.Time) {
	for _, p := range c.pools {
		if len(p.waiting) > 0 {
			c.growWaiting(now, p)
		}
	}
	for i, l := range c.due {
		c.sendOrder(now, l)
		c.due[i] = nil
	}
	c.due = c.due[:0]
	c.propose(now)
}

// noticePause keeps a broker that wakes from acting on what piled up while it was frozen.
func (c *Core) noticePause(now mono.Time) {
	if c.stepped == 0 || now.Sub(c.stepped) <= pauseAfter {
		return
	}
	c.wall, c.stepped = c.wall.Add(now.Sub(c.stepped)), now
	c.ticks.wokeAt = now
	for _, p := range c.pools {
		p.heartbeat = ledger.Heartbeat{}
	}
	// The agents' reports are waiting to be read, so their silence means nothing yet.
	c.sweepAt = now.Add(link.ReportEvery)
}
