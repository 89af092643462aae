//go:build linux

package runner

import (
	"cmp"
	"slices"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

const (
	// A container that is mostLag seconds at full speed behind the others, and trying to run, has those ahead sit out.
	mostLag = 0.15
	// No more lead or lag is kept than this. A long lead would be paid back in a minute that it is no part of.
	leadBound, lagBound = 1.0, 5.0
	// ampleSpeed is well over the third that is promised. Above it, uneven shares are left alone.
	ampleSpeed = 0.5
	// askEvery is how long the answer stands, to whether a container is trying to run.
	askEvery = 1500 * time.Millisecond
	// turnCost is the time between rounds for each container, so that reading them takes a fixed share of a core.
	turnCost = 5 * time.Millisecond
	// enoughRunning is the cores that those in the running must be able to use, as a multiple of the quota.
	enoughRunning = 1.25
	// mostThreads bounds the threads of one container that are looked at.
	mostThreads = 64
)

// turns shares batch's quota by request. Weights don't: when a throttled group has more threads than cores, recent
// kernels give each new period to the same few, and the rest get nothing for minutes.
type turns struct {
	at      mono.Time // Of the last round. Zero while batch is denied nothing.
	wanting []*task   // Reused.
}

// turn is one container's standing.
type turn struct {
	cpu     time.Duration // Its counter at the last round.
	counted bool
	used    float64 // Core-seconds in that round.
	threads int     // Those that were trying to run, when last asked.
	lead    float64 // Seconds at full speed, over the mean of those that want more.
	doubted bool
	askAt   mono.Time
	out     bool
}

// TakeTurns evens out the containers' speeds under a quota, and counts what each is denied. The quota is zero while
// batch gets all that it wants. Hold carries out what it decides.
func (b *Table) TakeTurns(now mono.Time, quota grant.MilliCPU) {
	q := &b.turns
	span := now.Sub(q.at)
	switch {
	case quota == 0:
		for i := 0; q.at != 0 && i < len(b.tasks); i++ {
			b.tasks[i].standing.counted, b.tasks[i].standing.out = false, false
		}
		q.at = 0
	case span >= max(host.Step*3/4, turnCost*time.Duration(len(b.tasks))):
		q.at, q.wanting = now, q.wanting[:0]
		for _, t := range b.tasks {
			if t.wantsMore(now, span) {
				q.wanting = append(q.wanting, t)
			}
		}
		q.count(now, span.Seconds())
		q.deal(span.Seconds(), quota.Cores())
	}
}

// count brings the leads up to date.
func (q *turns) count(now mono.Time, span float64) {
	var used, requested, lead float64
	for _, t := range q.wanting {
		cores := t.record.Request.CPU.Cores()
		used, requested, lead = used+t.standing.used, requested+cores, lead+cores*t.standing.lead
	}
	for _, t := range q.wanting {
		s, mean := &t.standing, used/requested
		had := s.used / t.record.Request.CPU.Cores()
		t.denial.seen.add(now, span-had)
		s.lead -= max(0, lead/requested) // Those that have left took their lags with them.
		gained := had - min(mean, ampleSpeed*span)
		if mean > ampleSpeed*span {
			gained = min(gained, max(0, -s.lead))
		}
		s.lead = min(max(s.lead+gained, -lagBound), leadBound)
	}
}

// deal keeps the hindmost running, and as many more as it takes to use the quota. The rest sit out.
func (q *turns) deal(span, quota float64) {
	if !slices.ContainsFunc(q.wanting, func(t *task) bool { return t.standing.lead < -mostLag }) {
		return
	}
	slices.SortStableFunc(q.wanting, func(a, b *task) int { return cmp.Compare(a.standing.lead, b.standing.lead) })
	var running float64
	for _, t := range q.wanting {
		s := &t.standing
		s.out = running >= enoughRunning*quota && s.lead > -mostLag
		running += max(float64(s.threads), s.used/span, min(1, t.record.Request.CPU.Cores()))
	}
}

// wantsMore reads the container's counter, and reports whether it takes part in this round. One that got little must
// show that it was trying to run.
func (t *task) wantsMore(now mono.Time, span time.Duration) bool {
	s := &t.standing
	cpu, running := t.readCPU()
	counted := s.counted
	s.used, s.cpu, s.counted, s.out = (cpu - s.cpu).Seconds(), cpu, running, false
	if running {
		t.denial.read(now, cpu, t.record.Request.CPU)
	}
	if !running || !counted {
		return false
	}
	if s.used >= ampleSpeed*span.Seconds()*t.record.Request.CPU.Cores() {
		return true
	}
	if now >= s.askAt {
		switch threads := t.runnable(); {
		case threads > 0:
			s.threads, s.askAt = threads, now.Add(askEvery)
		case s.threads > 0 && !s.doubted: // It may only be between two pieces of work, so it is asked again.
			s.doubted = true
			return true
		default:
			s.threads, s.lead, s.askAt = 0, 0, now.Add(askEvery)
		}
		s.doubted = false
	}
	return s.threads > 0
}

func (t *task) readCPU() (cpu time.Duration, running bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.meter == nil || t.state.Phase >= host.Dying {
		return 0, false
	}
	cpu, err := t.meter.CPU()
	return cpu, err == nil
}

// runnable counts the container's threads that are running, or waiting for a core.
func (t *task) runnable() (n int) {
	const state = 0
	threads, _ := t.group.Threads() // A group that is gone has none.
	for _, id := range threads[:min(len(threads), mostThreads)] {
		if text, _ := statField(id, state); text == "R" {
			n++
		}
	}
	return n
}
