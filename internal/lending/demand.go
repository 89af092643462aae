package lending

import "math"

const (
	// One reading jumpAlarm deviations off means that the load has moved. So does a run of readings whose deviations,
	// less driftSlack each, add up to driftAlarm.
	jumpAlarm, driftAlarm, driftSlack = 4, 4, 0.9
	// For movingFor seconds after that, readings count for at least movingGain, and a rise is expected to go on.
	movingFor, movingGain = 0.4, 0.6
	leastGain             = 0.08
)

// demand estimates the cores that the services would use with no batch beside them. Requests come at random, so one
// step's reading can be off by most of a core. This is a Kalman filter that finds its own gain: the right one leaves
// errors that don't predict each other.
type demand struct {
	level float64
	rise  float64 // To expect in the next step.

	gain      float64
	deviation float64 // Of a reading from the estimate before it.
	lastError float64 // In deviations.
	up, down  float64 // The evidence of a drift each way: Page's cumulative sums.
	moving    float64 // Seconds left.
	steps     float64
}

func (d *demand) add(r *reading) {
	seen := r.used / (1 + interference*fill(r.batch, r.capacity-d.level))
	if d.steps++; d.steps == 1 {
		d.level, d.gain, d.deviation = seen, 0.3, r.capacity/40
	}
	before, miss := d.level, seen-d.level
	z := miss / d.deviation
	d.up, d.down = max(0, d.up+z-driftSlack), max(0, d.down-z-driftSlack)
	if math.Abs(z) > jumpAlarm || max(d.up, d.down) > driftAlarm {
		d.moving, d.up, d.down = movingFor+r.span/2, 0, 0
	} else {
		d.moving = max(0, d.moving-r.span)
	}
	if d.level += d.weight() * miss; math.Abs(z) > jumpAlarm {
		d.level = seen
	}
	d.level, d.rise = min(d.level, r.capacity), 0
	if d.moving > 0 {
		d.rise = 1.5 * max(0, d.level-before)
	} else {
		d.gain = min(max(d.gain*(1+0.01*z*d.lastError), leastGain), 1)
	}
	d.lastError = min(max(z, -3), 3)
	d.deviation = max(r.capacity/2000, d.deviation*math.Sqrt(1+(d.lastError*d.lastError-1)/min(200, d.steps+1)))
}

func (d *demand) weight() float64 {
	if d.moving > 0 {
		return max(d.gain, movingGain)
	}
	return d.gain
}

// doubt is the standard deviation of the next step's demand about the estimate.
func (d *demand) doubt() float64 { return d.deviation * math.Sqrt(d.weight()) }
