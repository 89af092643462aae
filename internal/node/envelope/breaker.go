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
	// spikedAt is the share at which it bears out one step with too few spare cores. One bad step may lift it no further.
	spikedAt = 0.5
)

// Yielded is the share of batch's cores that services can count on, while they use the given share of the machine.
func Yielded(used float64) float64 { return max(0, hotShare-used) }

// quota returns the most cores that batch may have: what it has had, and a part of the spare cores that the services
// can do without. Batch makes their work dearer, so each core of it may take several.
func quota(l *Load) float64 {
	if l.Span == 0 {
		return 0
	}
	if l.RealTime {
		return l.Capacity
	}
	// Luck in the readings grows with the root of the cores, and the drift of a load with the cores themselves.
	needed := l.Spare + 0.4*l.Noise + l.Capacity/100
	allowed := func(idle, ran, spare float64) float64 { return ran + (spare-needed)/l.toll(idle) }
	// The last half second lowers it readily, and raises it only as far as luck can't explain.
	least, most := allowed(l.Idle, l.ran, l.spareLately-l.Noise), allowed(l.Idle, l.ran, l.spareLately+l.Noise/5)
	cores := min(max(allowed(l.Usual, l.ranUsually, l.spareUsually), least), most)
	if cores > max(l.Idle, l.Usual)+l.Noise { // Batch may have all that is idle, so a quota would only cut into its bursts.
		return l.Capacity
	}
	return cores
}

// toll returns the most spare cores that one more core of batch can take from services that leave so many idle.
func (l *Load) toll(idle float64) float64 {
	idle = max(idle, l.Capacity/100)
	used := l.Capacity - idle
	return 1 - Yielded(used/l.Capacity) + mostInterference*used/idle
}

// breaker watches for the services' bad spells, and ends them. Once it trips, batch is stopped until the services have
// caught up and had a calm second.
type breaker struct {
	spell   spell
	crowded bool      // Batch has lately left the services too few spare cores.
	tightAt mono.Time // When it last seemed to, for one step.
	until   mono.Time
	shut    bool // Until then, no container may start.

	// While victims take the services' cores, the counters hide how many they want.
	idle  float64 // The cores that services left before that.
	least float64 // The fewest that those can have been.
	floor float64 // The fewest that they can be at any load.
	taken float64 // The cores that they can't have, since the last look.
	took  bool    // They lost some in this step.
	debt  float64 // The core-seconds of work that have queued.
}

// clearing returns the cores that the services surely have for working off a queue.
func (b *breaker) clearing() float64 { return max(b.least, b.floor) }

// pass keeps the breaker open until the services should have worked off their queue.
func (b *breaker) pass(s *host.Sample, span time.Duration) {
	unrequested := s.Capacity.CPU
	for i := range s.Services {
		if v := &s.Services[i]; !v.Held {
			unrequested -= v.Request.CPU
		}
	}
	b.idle, b.took = max(b.idle, unrequested.Cores()), b.took || b.taken > 0
	b.floor = max(unrequested.Cores(), leastIdleShare*s.Capacity.CPU.Cores(), leastIdleCores)
	b.debt = min(max(0, b.debt+(b.taken-b.clearing())*min(span, Patience).Seconds()), b.clearing()*Restore.Seconds())
	if b.debt > 0 {
		b.trip(s.At)
	}
}

// follow tells from a step what the services leave, and whether they are still catching up.
func (b *breaker) follow(since, now mono.Time, l *Load) {
	switch unused := l.Capacity - l.Used - l.Batch; {
	case b.debt == 0 && b.taken == 0:
		b.idle, b.least = min(l.Idle, l.Capacity-l.Used+l.Capacity/16), min(l.Idle, l.Capacity-l.Used)-l.Noise
	case unused < l.Spare: // The load may have jumped behind the victims.
		if b.least = 0; b.debt == 0 && l.Batch+l.Spare+3*l.Noise < b.idle {
			b.idle = l.Batch
			b.spell.mark(since, now)
		}
	case unused > l.Spare+3*l.Noise && !b.took: // No core would be idle if work were queued.
		b.debt = 0
	}
	b.took = false
	if b.spell.last >= since && min(l.spareNow, l.Idle) < l.Spare/2 && now.Sub(b.spell.began) < Restore && b.open(now) {
		b.trip(now) // They have been at full stretch ever since they were hurt.
	}
}

// step judges a step in which batch may have crowded the services.
func (b *breaker) step(now mono.Time, l *Load) {
	since := now.Add(-duration(l.Span))
	b.follow(since, now, l)
	running := l.BatchRan() && !l.RealTime
	if b.crowded = running && l.spareLately < l.Spare; !running {
		return
	}
	if l.spareNow < l.Spare {
		b.tightAt = now
	}
	spiked := l.Strain > spikedAt && b.tightAt != 0 && now.Sub(b.tightAt) < calm
	if l.spare < l.Spare/2 || l.Strain > slowAt && l.spareLately < max(2, l.Capacity/8) || spiked {
		// These tell of the last second. If a spell is open, it accounts for them.
		if b.until = now.Add(calm); !b.spell.open(now) {
			b.spell.mark(since, now)
		}
	}
	// With no probe, noise may hide a bad step. Batch then runs for only so long at a time.
	surely := l.spareNow+3*l.luck < l.Spare || (l.steady == 1 || l.jammed) && l.spareNow < l.Spare+2*l.Noise
	hidden := min(l.spare, l.spareLately+l.Spare/2) < l.MostSpare+l.Noise/2 || l.spareNow < l.Spare // A short spike hardly moves a mean.
	maybe := l.spareNow+2*l.luck < l.MostSpare || !l.Probed && hidden
	if !surely && !maybe {
		return
	}
	again := b.spell.open(since)
	if b.spell.mark(since, now); surely && again || now.Sub(b.spell.began) > doubtfulFor-host.Step/2 {
		b.trip(now)
	}
}

// trip stops batch, which has hurt the services.
func (b *breaker) trip(now mono.Time) {
	b.spell.mark(now.Add(-host.Step), now)
	b.until = now.Add(calm)
}

// open reports whether the breaker has tripped, and not yet closed again.
func (b *breaker) open(now mono.Time) bool { return now < b.until }
