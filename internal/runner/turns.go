//go:build linux

package runner

import (
	"cmp"
	"slices"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/host"
	"sublet.example/sublet/mono"
)

const (
	// A container that is mostLag seconds at full speed behind the others, and trying to run, has those ahead sit out.
	// No lead or lag past leadBound is kept.
	mostLag, leadBound = 0.15, 5.0
	// ampleSpeed is well over the third that is promised. Above it, uneven shares are left alone.
	ampleSpeed = 0.5
	// satedFor is how long a container that was not trying to run is left out of the count.
	satedFor = 2 * time.Second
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
	at      mono.Time // Of the last round. Zero while the quota denies nothing.
	wanting []*task   // Reused.
}

// turn is one container's standing. Only the Table's caller touches it.
type turn struct {
	cpu     time.Duration // Its counter at the last round.
	counted bool
	used    float64 // Core-seconds in that round.
	threads int     // Those that were trying to run then, if it lagged.
	lead    float64 // Seconds at full speed, over the mean of those that want more.
	// The highest lead of this minute and of the last. A fall from there is progress that it lacks in some minute.
	peak, lastPeak float64
	peakAt         mono.Time
	satedAt        mono.Time
	out            bool
}

// TakeTurns evens out the containers' speeds under a quota that binds, which is zero if none does. Hold carries out
// what it decides.
func (b *Table) TakeTurns(now mono.Time, quota grant.MilliCPU) {
	q := &b.turns
	span := now.Sub(q.at)
	switch {
	case quota == 0 || len(b.tasks) < 2:
		for i := 0; q.at != 0 && i < len(b.tasks); i++ {
			b.tasks[i].standing.counted, b.tasks[i].standing.out = false, false
		}
		q.at = 0
	case span >= max(host.Step*3/4, turnCost*time.Duration(len(b.tasks))):
		q.at, q.wanting = now, q.wanting[:0]
		for _, t := range b.tasks {
			if t.wantsMore(now) {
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
		s.shift(-max(0, lead/requested)) // Those that have left took their lags with them.
		gained := s.used/t.record.Request.CPU.Cores() - min(mean, ampleSpeed*span)
		if mean > ampleSpeed*span {
			gained = min(gained, max(0, -s.lead))
		}
		s.gain(now, gained)
	}
}

// deal keeps the hindmost running, and as many more as it takes to use the quota. The rest sit out.
func (q *turns) deal(span, quota float64) {
	if !slices.ContainsFunc(q.wanting, func(t *task) bool { return t.standing.threads > 0 }) {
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

func (s *turn) shift(by float64) { s.lead, s.peak, s.lastPeak = s.lead+by, s.peak+by, s.lastPeak+by }

func (s *turn) gain(now mono.Time, seconds float64) {
	if since := now.Sub(s.peakAt); since >= time.Minute {
		if s.lastPeak = s.peak; since >= 2*time.Minute {
			s.lastPeak = s.lead
		}
		s.peak, s.peakAt = s.lead, now
	}
	s.lead = min(max(s.lead+seconds, -leadBound), leadBound)
	s.peak = max(s.peak, s.lead)
}

// behind is the most by which the container's progress in the last minute may fall short of the others'.
func (s *turn) behind(now mono.Time) time.Duration {
	if now.Sub(s.peakAt) >= 2*time.Minute {
		return 0
	}
	return time.Duration((max(s.peak, s.lastPeak) - s.lead) * float64(time.Second))
}

// wantsMore reads the container's counter, and reports whether it takes part in this round.
func (t *task) wantsMore(now mono.Time) bool {
	s := &t.standing
	cpu, running := t.readCPU()
	counted := s.counted
	s.used, s.cpu, s.counted, s.out, s.threads = (cpu - s.cpu).Seconds(), cpu, running, false, 0
	if !running || !counted || s.satedAt != 0 && now.Sub(s.satedAt) < satedFor {
		return false
	}
	if s.lead < -mostLag {
		if s.threads = t.runnable(); s.threads == 0 {
			*s = turn{cpu: cpu, counted: true, satedAt: now}
			return false
		}
	}
	return true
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
