package envelope

import (
	"time"

	"sublet.example/sublet/mono"
)

const (
	// hotShare is the services' share of the machine above which batch at idle priority no longer yields in time.
	hotShare = 0.95
	// doubtfulFor is how long batch may run while services with no probe may be crowded.
	doubtfulFor = 1000 * time.Millisecond
)

var slowAt, luck = Knob("SLOWAT", 0.85), Knob("LUCK", 1)

// Yielded is the share of batch's cores that services can count on, while they use the given share of the machine.
func Yielded(used float64) float64 { return max(0, hotShare-used) }

// breaker ends the services' bad spells. Once it trips, batch is stopped and no kill that can wait is made, until the
// services have caught up and had a calm second.
type breaker struct {
	crowded     bool      // In the last step.
	first, last mono.Time // The steps of the present spell.
	until       mono.Time

	// While victims take the services' cores, the counters hide how many they want.
	idle  float64 // The cores that services left before that.
	taken float64 // The cores that they can't have, since the last look.
	debt  float64 // The core-seconds of work that have queued.
}

var capLuck = Knob("CAPLUCK", 0.7)

// quota returns the most cores that batch may have: what it has had, and a part of the spare cores that the services
// can do without. Batch makes their work dearer, so each core of it may take several.
func quota(l *Load) float64 {
	const mostInterference = 0.3
	idle := max(l.Idle, l.Capacity/100)
	used := l.Capacity - idle
	excess := l.Lately - l.Spare - capLuck*l.Noise
	return l.Ran + excess/(1-Yielded(used/l.Capacity)+mostInterference*used/idle)
}

// pass keeps the breaker open until the services should have worked off their queue.
func (b *breaker) pass(now mono.Time, seconds float64, l *Load, unrequested float64) {
	b.idle = max(b.idle, unrequested)
	if b.debt = max(0, b.debt+(b.taken-max(b.idle, leastIdleShare*l.Capacity))*min(seconds, Patience.Seconds())); b.debt > 0 {
		b.debt = min(b.debt, max(b.idle, leastIdleShare*l.Capacity)*Restore.Seconds())
		b.trip(now)
	}
}

func (b *breaker) step(now mono.Time, l *Load) {
	if b.debt == 0 && b.taken == 0 {
		b.idle = min(l.Idle, l.Capacity-l.Used+l.Capacity/16)
	}
	b.crowded = false
	if l.Batch < l.Capacity/1000 {
		return
	}
	b.crowded = l.Lately < l.Spare
	if l.Strain > slowAt && l.Lately < max(2, l.Capacity/8) {
		b.trip(now)
	}
	// Requests come at random, so a second's reading is off by the square root of their number.
	doubtful := !l.Probed && min(l.Left, l.Lately+l.Spare/2) < l.MostSpare+luck*l.Noise
	if l.Left < l.Spare/2 {
		b.trip(now)
	}
	if l.AtMost >= l.Spare && !doubtful {
		return
	}
	if now.Sub(b.last) > calm {
		b.first = now
	}
	if b.last = now; now.Sub(b.first) >= doubtfulFor || l.AtMost < l.Spare && b.first != now {
		b.trip(now)
	}
}

func (b *breaker) trip(now mono.Time) {
	b.until = now.Add(calm)
}

// open reports whether the breaker has tripped, and not yet closed again.
func (b *breaker) open(now mono.Time) bool { return now < b.until }
