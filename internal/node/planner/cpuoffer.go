package planner

import (
	"math"
	"time"

	"sublet.example/sublet/mono"
)

const (
	// maxInflation is the most of a machine that is offered because batch itself makes the services look busier.
	maxInflation = 0.04
	// jumpShare is the change in idle CPU, as a share of the machine, that is followed at once.
	jumpShare = 0.06
	// holeShare is how much more than batch can use is offered, in containers of the size that the node holds. It keeps
	// the cores busy while room gathers for a large one. More only adds to the work in hand when a surge comes.
	holeShare = 1.0
	// usualHole is the same on an empty node, as a share of what batch can use.
	usualHole = 0.07
)

// cpuOffer follows the idle CPU in coarse steps: slowly through noise, and at once when the load jumps.
type cpuOffer struct {
	offer    float64
	heldBack bool

	fast, level float64 // The idle CPU, over the last moment and over the last seconds.
	scatter     float64 // The mean gap between the two.
	hole        float64 // See holeShare. It shrinks only when the load lowers the offer, so an exit alone never does.
	fellAt      mono.Time
	begun       bool

	damper damper
}

// step takes a reading and the cores that batch fills, and makes the offer's large falls.
func (o *cpuOffer) step(now mono.Time, r *reading, d *estimate, filled float64) {
	inflation := d.burden() * filled
	idle := r.capacity - d.demand - max(0, inflation-maxInflation*r.capacity) - r.unproven.cpu
	if !o.begun {
		o.fast, o.level, o.begun = idle, idle, true
	}
	before := o.fast
	ease(&o.fast, idle, r.span, 0.1)
	if d.moving > 0 && d.surprise > startling { // The estimate has smoothed it already.
		o.fast = min(o.fast, idle)
	}
	ease(&o.level, idle, r.span, 6)
	jump := max(jumpShare*r.capacity, 4*o.scatter)
	gap := math.Abs(o.fast - o.level)
	ease(&o.scatter, min(gap, jump/4+r.capacity/200, math.Abs(o.fast-before)*5), r.span, 60)
	if gap > jump {
		o.level = o.fast
	}
	if step := grain(r.capacity / 32); o.offer-o.fast > jump+step/2 {
		// Fall to where the ramp is heading, so that a surge costs one or two versions, not one for each step.
		o.level, o.fellAt = o.fast, now
		o.offer = floorTo(o.fast-3*max(0, before-o.fast), step)
	}
}

// eachSecond makes the offer's small moves. dipping says that containers need full speed between frequent dips,
// and memoryFull that no more of them fit anyway.
func (o *cpuOffer) eachSecond(now mono.Time, m *second, most float64, b batch, h *habits, dipping, memoryFull bool) {
	step := grain(m.capacity / 32)
	want := o.level
	hole := holeShare * max(0, b.size.cpu-step)
	if b.held.cpu == 0 {
		hole = usualHole * m.available
	}
	o.hole = max(o.hole, hole)
	available := max(h.availableNow, m.available)
	// With very little available, the holes would crowd it: each container would be evicted as starved, and another let in.
	bearable := max(0, available/healthy-step/4)
	ceiling := min(available+step/2+o.hole, bearable, h.cpuCeiling(now, m.capacity, b), most-step/4)
	if dipping {
		ceiling = min(ceiling, m.available+step/4)
	}
	o.heldBack = ceiling < want-step
	next, band := o.offer, 0.8*step+o.scatter/2
	switch {
	case o.offer > ceiling+step/4, want < o.offer-band:
		next, o.fellAt, o.hole = floorTo(min(want+step/2, ceiling), step), now, hole
	case want > o.offer+band && now.Sub(o.fellAt) > time.Second/2:
		next = max(o.offer, floorTo(min(want+step/2, ceiling-step/4), step))
	}
	if memoryFull && next > o.offer && next-o.offer < m.capacity/8 && o.offer-b.held.cpu > worthShare*o.offer {
		next = o.offer // Nothing could use the rise.
	}
	o.offer = o.damper.pass(o.offer, next, b.held.cpu, m.capacity)
}
