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
)

// leastSpare is the spare cores that keep a queue's p99 under eight times a request's work.
var leastSpare = Knob("SPARE", 0.36)

var unprobedSpare, slowAt = Knob("UNPROBED", 0.8), Knob("SLOWAT", 0.85)

// Yielded is the share of batch's cores that services can count on, while they use the given share of the machine.
func Yielded(used float64) float64 { return max(0, hotShare-used) }

// breaker ends the services' bad spells. Once it trips, batch is stopped and no kill that can wait is made, until the
// services have caught up and had a calm second.
type breaker struct {
	limit       float64   // Batch's, as last set.
	crowded     bool      // In the last step.
	catchingUp  bool      // The services were working off a queue in the last step.
	first, last mono.Time // The crowded steps of the present spell.
	trippedAt   mono.Time
	until       mono.Time
}

func (b *breaker) step(now mono.Time, l *Load) {
	spare := func(idle float64) float64 { return idle - l.Batch*(1-Yielded(1-idle/l.Capacity)) }
	b.catchingUp = b.open(now) && now.Sub(b.trippedAt) < Restore && l.Capacity-l.Used-l.Batch < min(leastSpare, leastIdleShare*l.Capacity)/2
	if b.catchingUp {
		b.until = max(b.until, now.Add(calm))
	}
	// One reading is off by the luck of arrivals. It is believed if batch did not get just what its quota allows.
	unquoted := l.Batch < 0.95*b.limit || l.Batch > 1.05*b.limit
	least := leastSpare
	if l.Unprobed {
		least = unprobedSpare
	}
	tight := spare(l.MeanIdle) < least || spare(l.Capacity-l.Used) < leastSpare && unquoted
	slow := l.Strain > slowAt && spare(l.MeanIdle) < max(2, l.Capacity/8)
	if b.crowded = l.Batch > l.Capacity/1000 && (tight || slow); !b.crowded {
		return
	}
	if now.Sub(b.last) > calm {
		b.first = now
	}
	if b.last = now; now.Sub(b.first) >= crowdedFor {
		b.trip(now)
	}
}

func (b *breaker) trip(now mono.Time) {
	if !b.open(now) {
		b.trippedAt = now
	}
	b.until = now.Add(calm)
}

// open reports whether the breaker has tripped, and not yet closed again.
func (b *breaker) open(now mono.Time) bool { return now < b.until }
