package planner

import "math"

const (
	// One reading jumpAlarm deviations off means that the load has moved. So does a run of readings whose deviations,
	// less driftSlack each, add up to driftAlarm.
	jumpAlarm, driftAlarm, driftSlack = 4, 4, 0.9
	// For movingFor seconds after that, readings count for at least movingGain, and a rise is expected to go on.
	movingFor, movingGain = 0.4, 0.6
	// usualInterference is assumed until the node has measured its own.
	usualInterference = 0.1
	leastGain         = 0.05
)

// estimate tracks the cores that the services would use with no batch beside them. Requests come at random, so one
// step's reading can be off by most of a core. This is a Kalman filter that finds its own gain: the right one leaves
// errors that don't predict each other.
type estimate struct {
	crowd
	rise float64 // To expect in the next step.

	seen      float64 // By the last reading alone.
	surprise  float64 // How far above the estimate that was, in deviations.
	gain      float64
	deviation float64 // Of a reading from the estimate before it.
	lean      float64 // How far a higher gain would have raised the estimate, in deviations.
	up, down  float64 // The evidence of a drift each way: Page's cumulative sums.
	moving    float64 // Seconds left.
	steps     float64

	ignorance      float64 // The variance of the interference.
	batch, planned float64 // At the last step.
}

// add takes a reading, and the cores that batch was meant to have during it.
func (d *estimate) add(r *reading, planned float64) {
	d.capacity = r.capacity
	if d.steps++; d.steps == 1 {
		d.interference, d.ignorance = usualInterference, 0.15*0.15
		d.demand, d.gain, d.deviation, d.batch = d.explain(r.used, r.batch), 0.3, r.capacity/40, r.batch
	}
	d.learnInterference(r, min(planned, d.room()))
	seen := d.explain(r.used, r.batch)
	d.seen = seen
	before, miss := d.demand, seen-d.demand
	z := miss / d.deviation
	d.surprise = z
	d.up, d.down = max(0, d.up+z-driftSlack), max(0, d.down-z-driftSlack)
	if math.Abs(z) > jumpAlarm || max(d.up, d.down) > driftAlarm {
		d.moving, d.up, d.down, d.lean = movingFor+r.span/2, 0, 0, 0
	} else {
		d.moving = max(0, d.moving-r.span)
	}
	if d.demand += d.weight() * miss; math.Abs(z) > jumpAlarm {
		d.demand = seen
	}
	d.demand, d.rise = min(d.demand, r.capacity), 0
	if d.moving > 0 {
		d.rise = 1.5 * max(0, d.demand-before)
	} else {
		d.learnGain(z)
	}
	z = min(max(z, -3), 3)
	d.deviation = max(r.capacity/2000, d.deviation*math.Sqrt(1+(z*z-1)/min(200, d.steps+1)))
}

// learnGain moves the gain the way that would have made the recent errors smaller: a Gauss-Newton step, as in the
// recursive prediction error method.
func (d *estimate) learnGain(z float64) {
	const first, memory = 20, 400 // In steps.
	z = min(max(z, -3), 3)
	curvature := 1 / (d.gain * (2 - d.gain))
	d.gain = min(max(d.gain+z*d.lean/curvature/min(memory, first+d.steps/2), leastGain), 1)
	d.lean = (1-d.gain)*d.lean + z
}

// learnInterference sees how the services' use answers a rise in batch. Only a large rise that was planned counts:
// the small moves follow the services' own, and would read as batch doing them good.
func (d *estimate) learnInterference(r *reading, planned float64) {
	before, change, meant := d.batch, r.batch-d.batch, planned-d.planned
	d.batch, d.planned = r.batch, planned
	d.ignorance = min(d.ignorance+r.span*5e-5, 0.15*0.15) // It drifts with the kind of batch work.
	idle := d.capacity - d.demand
	if d.moving > 0 || meant <= change/2 || change < idle/8 || idle < d.capacity/50 {
		return
	}
	lever := d.demand * change / idle
	variance := d.ignorance*lever*lever + 4*d.deviation*d.deviation
	miss := r.used - d.demand - d.burden()*r.batch
	if miss*miss > 9*variance {
		return
	}
	usedBefore := d.demand + d.burden()*before
	d.interference = min(max(d.interference+d.ignorance*lever/variance*miss, 0), 2)
	d.ignorance *= 1 - d.ignorance*lever*lever/variance
	d.demand = d.explain(usedBefore, before)
}

func (d *estimate) weight() float64 {
	if d.moving > 0 {
		return max(d.gain, movingGain)
	}
	return d.gain
}

// last is the machine in the step that has just ended: as read, if readings are mostly signal.
func (d *estimate) last() crowd {
	if d.weight() > 0.5 {
		return d.asRead()
	}
	return d.crowd
}

func (d *estimate) asRead() crowd { return d.plus(d.seen - d.demand) }

// doubt is the standard deviation of the next step's demand about the estimate.
func (d *estimate) doubt() float64 { return d.deviation * math.Sqrt(d.weight()) }
