// Package triage is a broker's order of importance. It decides what is shed when the broker is short of CPU.
//
//  1. The ledger's own traffic, and heartbeats. They never wait, and the rest yields to them (package timeslice).
//  2. Reports, which bring ends and earn renewals. None is dropped. A broker that is behind answers several at once.
//  3. Links of nodes that run work, since each is a renewal too.
//  4. Starts. Each pool gets the same quota.
//  5. Other links.
//
// Shedding goes from the bottom, by how long reports wait to be read. No promise depends on it: a start that is shed has
// an unknown outcome, as after any timeout (journal/designs/overload.md).
package triage

import (
	"math"
	"slices"
	"time"

	"sublet.example/sublet/mono"
)

// Period is how often [Triage.Observe] should be called. Quotas are for one period.
const Period = 100 * time.Millisecond

// The delays from which each class is shed.
const (
	shedLinksAt  = 150 * time.Millisecond
	shedStartsAt = 300 * time.Millisecond
	moveLinksAt  = time.Second
	// At this delay a link that is up needs the CPU more than one that is not: twice it, and a lease begins to lapse.
	stopLinksAt = 3 * time.Second
	// slowLedgerAt is the commit time from which starts time out anyway.
	slowLedgerAt = 800 * time.Millisecond
)

const (
	// standing is how many looks in a row a delay must last. A burst, a collection or a pause then sheds nothing.
	standing = 5
	// A class that is shed keeps a trickle. That of links finds the nodes that run work.
	leastQuota, trickleGap = 4, 50 * time.Millisecond
	// A quota is lifted once it has refused nothing for so long.
	liftAfter = 2 * time.Second
	// Links go before starts once longLine have waited for longLineFor, and some of those that got in run work.
	longLine, longLineFor = 16, 2 * time.Second
	// For its first minute a broker takes every node for one that runs work. In a cold start the first nodes would otherwise
	// be filled while the rest wait.
	coldLooks = int(time.Minute / Period)
	// LongestWait bounds the time to return that a start is given.
	LongestWait = 5 * time.Second
)

// Signs is what the broker sees of itself at one look.
type Signs struct {
	Delay    time.Duration // How long the oldest unread report has waited, or how late this look is.
	Commit   time.Duration // How long the newest tick took that was answered.
	Waiting  int           // Agents that wait for a handshake which the broker could use.
	CPU      time.Duration // What the process has used since it started.
	Returned uint64        // Running count of the links that came with containers.
}

// Triage is not safe for concurrent use. The zero value sheds nothing.
type Triage struct {
	recent [standing]Signs
	looks  int

	lineSince, returnedAt mono.Time
	rescuing              bool

	quota     float64 // Starts for each pool in a period. Zero means no bound.
	pools     map[string]*share
	refusedAt mono.Time

	need need
}

type share struct {
	taken    int       // In this period.
	lately   float64   // A running mean of that.
	returnAt mono.Time // Of the last start that was refused.
}

func (t *Triage) newest() Signs { return t.recent[t.looks%standing] }

// lasting returns the least that a sign has been of late.
func (t *Triage) lasting(sign func(Signs) time.Duration) time.Duration {
	return sign(slices.MinFunc(t.recent[:], func(a, b Signs) int { return int(max(-1, min(sign(a)-sign(b), 1))) }))
}

func (t *Triage) delay() time.Duration {
	return t.lasting(func(s Signs) time.Duration { return s.Delay })
}

// Busy reports whether the broker is behind at this moment. It then invites no agents.
func (t *Triage) Busy() bool { return t.newest().Delay >= shedLinksAt }

// Short reports whether the broker has been behind for long enough to be short of CPU.
func (t *Triage) Short() bool { return t.delay() >= shedLinksAt || t.rescuing }

// Overwhelmed reports whether shedding is not enough, so that the broker's nodes would be better off with another.
func (t *Triage) Overwhelmed() bool { return t.delay() >= moveLinksAt }

// SlowLedger reports whether the ledger has been too slow for starts.
func (t *Triage) SlowLedger() bool {
	return t.lasting(func(s Signs) time.Duration { return s.Commit }) >= slowLedgerAt
}

// Observe begins a period.
func (t *Triage) Observe(now mono.Time, s Signs) {
	if s.Returned != t.newest().Returned || t.looks < coldLooks {
		t.returnedAt = now
	}
	if s.Waiting < longLine || t.lineSince == 0 {
		t.lineSince = now
	}
	t.looks++
	t.recent[t.looks%standing] = s
	t.rescuing = now.Sub(t.lineSince) >= longLineFor && t.returnedAt != 0 && now.Sub(t.returnedAt) < longLineFor
	t.setQuota(now, t.closePeriod(now))
	t.followNeed(now, s)
}

// closePeriod returns how many starts the busiest pool has had in a period, of late.
func (t *Triage) closePeriod(now mono.Time) (most float64) {
	for name, p := range t.pools {
		p.lately, p.taken = p.lately+(float64(p.taken)-p.lately)/standing, 0
		if most = max(most, p.lately); p.lately < 0.01 && now >= p.returnAt {
			delete(t.pools, name)
		}
	}
	return most
}

// setQuota cuts from what the busiest pool takes, so a pool that takes less loses nothing until all are level.
func (t *Triage) setQuota(now mono.Time, most float64) {
	switch {
	case t.rescuing:
		t.quota, t.refusedAt = leastQuota, now
	case t.delay() >= shedStartsAt || t.SlowLedger():
		if t.quota == 0 {
			t.quota = math.Inf(1)
		}
		t.quota, t.refusedAt = max(leastQuota, 0.8*min(t.quota, most)), now
	case t.quota == 0:
	case now.Sub(t.refusedAt) >= liftAfter:
		t.quota = 0
	case t.Busy():
		t.quota++
	default:
		t.quota *= 1.25
	}
}

// Start reports how long a pool's start must stay away. Zero lets it in.
func (t *Triage) Start(now mono.Time, pool string) (wait time.Duration) {
	p := t.pools[pool]
	if p == nil {
		if p = new(share); t.pools == nil {
			t.pools = map[string]*share{}
		}
		t.pools[pool] = p
	}
	if t.quota == 0 || float64(p.taken) < t.quota {
		p.taken++
		return 0
	}
	// Each is told a place behind the last, so that they come back no faster than they can be taken.
	next := max(p.returnAt, now.Add(Period)).Add(time.Duration(float64(Period) / t.quota))
	t.refusedAt, p.returnAt = now, min(next, now.Add(LongestWait))
	return p.returnAt.Sub(now)
}

// Link reports how long the next new link must wait, if the last began at a time. Ask again after that.
func (t *Triage) Link(now, last mono.Time) (wait time.Duration) {
	switch delay := t.delay(); {
	case delay >= stopLinksAt:
		return Period
	case t.rescuing || delay < shedLinksAt:
		return 0
	default:
		return max(0, last.Add(trickleGap).Sub(now))
	}
}
