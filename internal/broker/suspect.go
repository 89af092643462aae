package broker

import (
	"time"

	"sublet.example/sublet/internal/base/patience"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

// An agent can't afford to notice its broker's silence quickly: that would take a message every few hundred
// milliseconds from every node. But each broker sees in the ledger when another's ticks stop, and holds spare
// connections of that one's agents. It warns them, so that each asks its own broker for a word; and if the ticks stay
// away it warns them again, and those that got none come over. Only speed depends on this: a new link is always safe.

const (
	// adriftAfter is the time without a tick's result from which a broker says that it has lost the ledger.
	adriftAfter = 2 * TickEvery
	// leastSuspicion is the silence of another broker's ticks that brings the first warning, on a quiet network.
	leastSuspicion = 450 * time.Millisecond
	// settleAfter is how long the others get to tick, once this broker has found a new leader.
	settleAfter = 50 * time.Millisecond
	// On a bad network the waits grow, but only so far that a lost zone's agents have left in 3 s, even after an election of 1 s.
	mostSuspicion, mostSettle, mostBetweenWarnings = 2 * time.Second, 1200 * time.Millisecond, 500 * time.Millisecond
)

// suspect is another broker, as this one sees it.
type suspect struct {
	heard    time.Duration // On the ledger's clock, which stands still in an election.
	heardAt  mono.Time     // The same moment, on this broker's.
	patience patience.Patience
	warnings int // Since then.
	warnedAt mono.Time
}

func (c *Core) adrift(now mono.Time) bool { return now.Sub(c.ticks.heardAt) > adriftAfter }

func newPatience() patience.Patience {
	return patience.Patience{Least: leastSuspicion, Most: mostSuspicion}
}

// found notes the end of a time without the ledger. One such may be another broker's fault, but a run of them means a
// bad network, so those before this one count toward the patience with every other.
func (c *Core) found(now mono.Time) {
	t := &c.ticks
	if t.foundAt, t.patience = now, c.outages.Limit(now); t.newest != 0 {
		c.outages.Observe(now, now.Sub(t.heardAt)-TickEvery)
	}
	t.hurry() // The others must hear that it is back.
}

// Led says which member leads the ledger. A broker of the same name is most likely the same process.
func (c *Core) Led(by string) {
	if by != c.leader {
		c.leader, c.deposed = by, c.leader
	}
}

// watchPeers judges from a tick that was sent at a time, and whose result has just come.
func (c *Core) watchPeers(now, sent mono.Time, r *ledger.Result) {
	watched := make(map[ledger.BrokerID]*suspect, len(r.Tick.Peers))
	for _, p := range r.Tick.Peers {
		if p.ID == c.id || p.Heard == 0 {
			continue
		}
		s := c.suspects[p.ID]
		if s == nil {
			s = &suspect{patience: newPatience()}
		}
		if watched[p.ID] = s; p.Heard != s.heard {
			at := now.Add(p.Heard - r.Stamp.At)
			if s.heard != 0 && p.Absent { // It came before the clock stood still.
				at = min(at, s.heardAt.Add(p.Heard-s.heard))
			}
			// A silence that this broker shared says nothing of the other. An ordinary one is as long as a tick's period.
			if s.heardAt > c.ticks.foundAt {
				s.patience.Observe(now, at.Sub(s.heardAt)-TickEvery)
			}
			s.heard, s.heardAt, s.warnings = p.Heard, at, 0
		}
		if !c.busy {
			c.warnIfDue(now, sent, p, s)
		}
	}
	c.suspects = watched
}

func (c *Core) warnIfDue(now, sent mono.Time, p ledger.Peer, s *suspect) {
	limit := max(s.patience.Limit(now), min(c.ticks.patience, c.outages.Limit(now)))
	quiet := limit < 2*leastSuspicion
	settle := limit // Its ticks arrive, and may say Adrift only because the ledger was away.
	// The members have found a deposed leader silent already, so on a quiet network one warning stands for both.
	deposed := p.Absent && p.Name == c.deposed && quiet
	if s.warnings == 1 && s.warnedAt < c.ticks.foundAt { // Any answer to the first came while the ledger was away.
		s.warnings = 0
	}
	switch {
	case deposed:
		settle, sent = 0, now
	case p.Absent && quiet:
		settle = settleAfter
	case p.Absent:
		settle = min(limit, mostSettle)
	}
	due := func() mono.Time {
		if s.warnings == 0 {
			return max(s.heardAt.Add(limit), c.ticks.foundAt.Add(settle))
		}
		return s.warnedAt.Add(min(limit/2, mostBetweenWarnings))
	}
	if s.warnings < 2 && sent >= due() {
		w := link.Warning{First: s.warnings == 0, Last: s.warnings == 1 || deposed}
		if s.warnings, s.warnedAt = 1, now; w.Last {
			s.warnings = 2
		}
		c.counts.Warnings++
		c.cfg.Warn(p.ID, w)
	}
	if s.warnings < 2 {
		c.ticks.nextAt = min(c.ticks.nextAt, max(due(), c.ticks.sentAt.Add(hurriedTick)))
	}
}
