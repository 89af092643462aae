package lending

import (
	"math"
	"time"

	"sublet.example/sublet/mono"
)

var (
	// maxInflation is the most of a machine that is offered because batch itself makes the services look busier.
	maxInflation = tune("INFL", 0.04)
	// allowance is how far, as a share of the machine, a minute's offers may average above the idle CPU as measured.
	allowance = tune("ALLOW", 0.046)
	// jumpShare is the change in idle CPU, as a share of the machine, that is followed at once.
	jumpShare = tune("JUMP", 0.06)
	levelTau  = tune("LEVELTAU", 6)
	deadband  = tune("DEAD", 0.3)
	// New work is offered only while it would run at no less than 1/stretchNow of its speed now, and
	// 1/stretchPeak through the node's recurring peaks.
	stretchNow  = tune("STRETCHNOW", 1.07)
	stretchPeak = tune("STRETCHPEAK", 2.8)
	rampAhead   = tune("RAMPAHEAD", 60)
)

// cpuOffer follows the idle CPU in coarse steps: slowly through noise, and at once when the load jumps.
type cpuOffer struct {
	offer    float64
	heldBack bool

	fast, level float64 // The idle CPU, over the last moment and over the last seconds.
	scatter     float64 // The mean gap between the two.
	fellAt      mono.Time
	begun       bool

	damper damper
	excess minute // Offered, less idle and the allowance.
}

// step takes a reading and the cores that batch fills, and returns the offer.
func (o *cpuOffer) step(now mono.Time, r *reading, filled float64) float64 {
	idle := r.capacity - r.used
	idle += min(maxInflation*r.capacity, interference*r.used*filled/max(idle, 1e-3)) - r.unproven.cpu
	if !o.begun {
		o.fast, o.level, o.begun = idle, idle, true
	}
	before := o.fast
	ease(&o.fast, idle, r.span, 0.1)
	ease(&o.level, idle, r.span, levelTau)
	jump := max(jumpShare*r.capacity, 4*o.scatter)
	gap := math.Abs(o.fast - o.level)
	ease(&o.scatter, min(gap, jump/4+r.capacity/200, math.Abs(o.fast-before)*tune_scat), r.span, 60)
	if gap > jump {
		o.level = o.fast
	}
	if step := grain(r.capacity / 32); o.offer-o.fast > jump+step/2 {
		// Fall to where the ramp is heading, so that a surge costs one or two versions, not one for each step.
		o.level, o.fellAt = o.fast, now
		o.offer = floorTo(o.fast-3*max(0, before-o.fast), step)
	}
	return o.offer
}

var tune_dipStretch = tune("DIPSTRETCH", 1)
var tune_floor, tune_plus = tune("FLOOR", 2), tune("PLUS", 0.5)
var tune_scat = tune("SCAT", 5)

func (o *cpuOffer) eachSecond(now mono.Time, r *reading, m mean, b batch, past *past, dipping bool) {
	step := grain(r.capacity / 32)
	want, band := max(o.level-rampAhead*past.ramp.rate, min(o.level, step*tune_floor)), step*(0.5+deadband)+o.scatter/2
	ceiling := min(stretchNow*max(past.availableNow, m.available)+step*tune_plus, o.affordable(r, m))
	ceiling = min(ceiling, past.cpuCeiling(now, r.capacity, b))
	if dipping {
		ceiling = min(ceiling, m.available*tune_dipStretch+step/4)
	}
	o.heldBack = ceiling < want-step
	next := o.offer
	switch {
	case o.offer > ceiling+step/4:
		next = floorTo(min(want+step/2, ceiling), step)
	case want < o.offer-band:
		next = floorTo(want+step/2, step)
	case want > o.offer+band && now.Sub(o.fellAt) > time.Second/2:
		next = max(o.offer, floorTo(min(want+step/2, ceiling-step/4), step))
	}
	if next < o.offer {
		o.fellAt = now
	}
	o.offer = o.damper.pass(o.offer, next, b.held.cpu, r.capacity)
}

// affordable returns the highest offer that leaves every minute's mean offer able to end within the idle CPU.
func (o *cpuOffer) affordable(r *reading, m mean) float64 {
	allowed := m.idle + allowance*r.capacity
	o.excess.add(m.offered-allowed, 0)
	// A debt can be repaid by offering nothing, which earns the allowance and some part of today's idle CPU each second.
	repay := allowance*r.capacity + m.idle/2
	var debt float64
	spare := math.Inf(1)
	for past := range minuteLen {
		left := float64(minuteLen - past)
		spare = min(spare, (repay*(left-1)*tune_repay-debt)/min(left, 5))
		debt += o.excess.ago(past)
	}
	return allowed + spare
}

var tune_repay = tune("REPAY", 0.5)
