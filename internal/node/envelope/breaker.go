package envelope

import (
	"time"

	"sublet.example/sublet/mono"
)

const (
	// hotShare is the services' share of the machine above which batch at idle priority no longer yields in time.
	hotShare = 0.95
	// crowdedFor is how long running batch may crowd the services, on and off, before it is stopped.
	crowdedFor = 300 * time.Millisecond
	// doubtfulFor is the same, where it is not known whether services with unknown targets are crowded.
	doubtfulFor = 1500 * time.Millisecond
)

var slowAt = Knob("SLOWAT", 0.85)

// Yielded is the share of batch's cores that services can count on, while they use the given share of the machine.
func Yielded(used float64) float64 { return max(0, hotShare-used) }

// breaker ends the services' bad spells. Once it trips, batch is stopped and no kill that can wait is made, until the
// services have caught up and had a calm second.
type breaker struct {
	limit       float64   // Batch's, as last set.
	crowded     bool      // In the last step.
	first, last mono.Time // The steps of the present spell.
	crowdedAt   mono.Time // The last of those that was surely bad.
	until       mono.Time

	// While victims take the services' cores, the counters hide how many they want.
	idle  float64 // The cores that services left before that.
	taken float64 // The cores that they can't have, since the last look.
	debt  float64 // The core-seconds of work that have queued.
}

// pass keeps the breaker open until the services should have worked off their queue.
func (b *breaker) pass(now mono.Time, seconds float64, l *Load) {
	if b.debt = max(0, b.debt+(b.taken-max(b.idle, leastIdleShare*l.Capacity))*min(seconds, Patience.Seconds())); b.debt > 0 {
		b.debt = min(b.debt, max(b.idle, leastIdleShare*l.Capacity)*Restore.Seconds())
		b.trip(now)
	}
}

func (b *breaker) step(now mono.Time, l *Load) {
	if b.debt == 0 && b.taken == 0 {
		b.idle = min(l.MeanIdle, l.Capacity-l.Used+l.Capacity/16)
	}
	spare := func(idle float64) float64 { return idle - l.Batch*(1-Yielded(1-idle/l.Capacity)) }
	// One reading is off by the luck of arrivals. It is believed if batch did not get just what its quota allows.
	unquoted := l.Batch < 0.95*b.limit || l.Batch > 1.05*b.limit
	tight := spare(l.MeanIdle) < l.Spare || spare(l.Capacity-l.Used) < l.Spare && unquoted
	slow := l.Strain > slowAt && spare(l.MeanIdle) < max(2, l.Capacity/8)
	running := l.Batch > l.Capacity/1000
	if b.crowded = running && (tight || slow); !b.crowded && (!running || spare(l.MeanIdle) >= l.MostSpare) {
		return
	}
	if now.Sub(b.last) > calm {
		b.first = now
	}
	b.last = now
	if b.crowded {
		b.crowdedAt = now
	}
	if age := now.Sub(b.first); age >= doubtfulFor || b.crowded && age >= crowdedFor {
		b.trip(now)
	}
}

// disturbed reports whether the services may be in a bad spell.
func (b *breaker) disturbed(now mono.Time) bool { return b.open(now) || now.Sub(b.crowdedAt) < calm }

func (b *breaker) trip(now mono.Time) {
	b.until = now.Add(calm)
}

// open reports whether the breaker has tripped, and not yet closed again.
func (b *breaker) open(now mono.Time) bool { return now < b.until }
