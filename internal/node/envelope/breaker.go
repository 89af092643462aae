package envelope

import (
	"time"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

const (
	// hotShare is the services' share of the machine above which batch at idle priority no longer yields in time.
	hotShare = 0.95
	// mostInterference is how much dearer the services' work can be when batch fills every idle core.
	mostInterference = 0.3
	// slowAt is the share of its target at which a probe's p99 stops batch.
	slowAt = 0.85
	// The margins for noise, in standard deviations of one step: under the quota, and before a doubt.
	quotaMargin, doubtMargin = 0.7, 1
)

// Yielded is the share of batch's cores that services can count on, while they use the given share of the machine.
func Yielded(used float64) float64 { return max(0, hotShare-used) }

// quota returns the most cores that batch may have: what it has had, and a part of the spare cores that the services
// can do without. Batch makes their work dearer, so each core of it may take several.
func quota(l *Load) float64 {
	if l.Span == 0 {
		return 0
	}
	idle := max(l.Idle, l.Capacity/100)
	used := l.Capacity - idle
	excess := l.spareLately - l.Spare - quotaMargin*l.Noise
	return l.ran + excess/(1-Yielded(used/l.Capacity)+mostInterference*used/idle)
}

// breaker ends the services' bad spells. Once it trips, batch is stopped and no kill that can wait is made, until the
// services have caught up and had a calm second.
type breaker struct {
	crowded     bool      // Batch has lately left the services too few spare cores.
	first, last mono.Time // The steps in which it may have, with no calm second between.
	until       mono.Time

	// While victims take the services' cores, the counters hide how many they want.
	idle  float64 // The cores that services left before that.
	least float64 // The fewest that those can have been.
	taken float64 // The cores that they can't have, since the last look.
	debt  float64 // The core-seconds of work that have queued.
}

// pass keeps the breaker open until the services should have worked off their queue.
func (b *breaker) pass(s *host.Sample, span time.Duration) {
	unrequested := s.Capacity.CPU
	for i := range s.Services {
		if v := &s.Services[i]; !v.Held {
			unrequested -= v.Request.CPU
		}
	}
	b.idle = max(b.idle, unrequested.Cores())
	clearing := max(b.least, unrequested.Cores(), leastIdleShare*s.Capacity.CPU.Cores())
	b.debt = min(max(0, b.debt+(b.taken-clearing)*min(span, Patience).Seconds()), clearing*Restore.Seconds())
	if b.debt > 0 {
		b.trip(s.At)
	}
}

// step judges a step in which batch may have crowded the services.
func (b *breaker) step(now mono.Time, l *Load) {
	if b.debt == 0 && b.taken == 0 {
		b.idle, b.least = min(l.Idle, l.Capacity-l.Used+l.Capacity/16), min(l.Idle, l.Capacity-l.Used)-l.Noise
	}
	running := l.Batch >= l.Capacity/1000
	if b.crowded = running && l.spareLately < l.Spare; !running {
		return
	}
	if l.spare < l.Spare/2 || l.Strain > slowAt && l.spareLately < max(2, l.Capacity/8) {
		b.trip(now)
	}
	// With no probe, noise may hide a bad step. Batch then runs for only so long at a time.
	surely := l.spareAtMost < l.Spare
	maybe := !l.Probed && min(l.spare, l.spareLately+l.Spare/2) < l.MostSpare+doubtMargin*l.Noise
	if !surely && !maybe {
		return
	}
	if now.Sub(b.last) > calm {
		b.first = now
	}
	if b.last = now; surely && b.first != now || now.Sub(b.first) >= doubtfulFor {
		b.trip(now)
	}
}

func (b *breaker) trip(now mono.Time) { b.until = now.Add(calm) }

// reset trips the breaker after a time in which somebody else, or nobody, had the machine in hand.
func (b *breaker) reset(now mono.Time) {
	b.taken, b.debt = 0, 0
	b.trip(now)
}

// open reports whether the breaker has tripped, and not yet closed again.
func (b *breaker) open(now mono.Time) bool { return now < b.until }
