package lending

import "math"

const (
	// hotShare is the services' share of the machine above which idle-priority batch no longer yields in time.
	// Below it, the services can count on the same share of batch's cores as lies between their use and this mark.
	hotShare = 0.95
	// tailCores sizes the spare cores that a service's queue needs. The 99th percentile of the wait is about
	// ln(100)/2 requests' work, divided by the spare cores.
	tailCores = 2.3
	// usualStrain is a request's work as a share of its latency target, where no probe tells.
	usualStrain = 0.125
	// noiseWidths is the margin for the next step's noise, in mean absolute changes.
	noiseWidths = 3.3
	// rampWidths is the margin for a ramp, in changes of the last step.
	rampWidths = 1.5
	// regain is how much of the way to a higher limit one step goes. More batch makes the services' work dearer,
	// so whole steps would ring.
	regain = 0.3
	// interference is how much dearer a full machine makes the services' work.
	interference = 0.1
	// flinchFor is the seconds for which batch is stopped after a step that was too tight.
	flinchFor = 1.1

	// A probe this near its target, or this much CPU pressure where there is no probe, adds caution.
	alarmStrain, alarmPressure = 0.8, 0.25

	// A jump from a quiet machine to a full one costs the services a bad second, since no limit was in force.
	// A node may have one in ambushEvery seconds, and ambushBurst in a row, before it keeps the room for them free.
	ambushEvery, ambushBurst = 100, 12.0
)

// limiter sets batch's CPU limit. Idle priority protects the services until the machine is nearly full, so the limit
// leaves a margin only then: the spare cores that their queues need, and room for the next step's noise and ramp.
type limiter struct {
	limit   float64
	used    float64 // At the last step.
	trend   float64 // The mean change of used in a step.
	noise   float64 // The mean size of a step's change beyond the trend.
	caution float64 // Extra margin, learned from latency and pressure.
	flinch  float64 // Seconds left.
	steps   float64

	quiet    bool    // At the last step, idle priority alone was enough.
	ambushes float64 // Recent ones, beyond the node's allowance.
	ambushTo float64 // The use that they reach.
	wary     bool    // The limit is set as if one were under way.
}

// next returns the limit, and what it would be but for a flinch.
func (l *limiter) next(r *reading) (limit, steady float64) {
	strain := usualStrain
	if r.slowest > 0 {
		strain = min(r.slowest, 0.5)
	}
	used, tail := r.used+l.learn(r), tailCores*strain/(1-strain)
	margin := tail + noiseWidths*l.noise + l.caution
	l.watch(r, tail, spareWhenFull(used, r) >= margin)
	if l.wary {
		used = max(used, l.ambushTo)
	}
	// Use can't pass what is there, so a step that left the services too little may hide more demand than it shows.
	// Batch stops until the load has shown itself.
	if r.batch > 0 && r.capacity-r.used-r.batch*(1-yield(r.used, r.capacity)) < tail {
		l.flinch = flinchFor
	}
	if steady = r.capacity; !l.quiet || l.wary {
		steady = max(0, r.capacity-used-margin) / (1 - yield(used, r.capacity))
	}
	from := min(l.limit, max(r.batch, steady/2))
	switch {
	case l.flinch > 0:
		// The services look less busy than they will once batch is back.
		steady /= 1 + interference*r.used/max(r.capacity-r.used, 1e-3)
		l.flinch, l.limit = l.flinch-r.span, 0
	case steady == r.capacity:
		l.limit = steady
	default:
		l.limit = min(steady, from+regain*(steady-from))
		steady = l.limit
	}
	return l.limit, steady
}

func yield(used, capacity float64) float64 { return max(0, hotShare-used/capacity) }

// spareWhenFull returns the spare cores that the services could count on if batch took every idle one.
func spareWhenFull(used float64, r *reading) float64 {
	used *= 1 + interference*(1-fill(r.batch, r.capacity-used))
	return yield(used, r.capacity) * (r.capacity - used)
}

// learn updates the trend, the noise and the caution, and returns the rise to expect in the next step.
func (l *limiter) learn(r *reading) float64 {
	change := r.used - l.used
	if l.used, l.steps = r.used, l.steps+1; l.steps <= 2 {
		return 0
	}
	usual := 4*l.noise + r.capacity/400
	ease(&l.noise, min(math.Abs(change-l.trend), usual), r.span, min(5, l.steps*r.span))
	ease(&l.trend, min(max(change, -usual), usual), r.span, 1.5)

	alarmed := r.strain > alarmStrain || r.slowest == 0 && r.pressure > alarmPressure
	if alarmed && r.batch > r.capacity/200 {
		l.caution = min(r.capacity, l.caution+0.3*r.span*(1+l.caution))
	} else {
		ease(&l.caution, 0, r.span, 5)
	}
	if change > usual {
		return rampWidths * change
	}
	return max(0, l.trend)
}

// watch counts ambushes, whether or not batch was there to do harm.
func (l *limiter) watch(r *reading, tail float64, quiet bool) {
	l.ambushes = max(0, l.ambushes-r.span/ambushEvery)
	if l.quiet && spareWhenFull(r.used, r) < tail {
		l.ambushes = min(l.ambushes+1, 1.5*ambushBurst)
		l.ambushTo = max(r.used, (3*l.ambushTo+r.used)/4)
	}
	l.quiet = quiet
	l.wary = l.ambushes > ambushBurst || l.wary && l.ambushes > ambushBurst/2
}

func (l *limiter) cautious() bool { return l.wary || l.caution > 0.25 }
