package planner

import "math"

const (
	// rampSigmas is how many usual gaps make a ramp.
	rampSigmas = 2
	// rampTau is the seconds over which the slow mean follows demand.
	rampTau = 25
)

// ramp tells a sustained rise in the services' demand from noise and from a jump.
type ramp struct {
	rate float64 // In cores a second. Zero unless demand is rising.

	last, quick, slow float64
	spread            float64 // The usual gap between quick and slow.
	seconds           int
}

func (p *ramp) add(demand, capacity float64) {
	if p.seconds++; p.seconds == 1 {
		p.last, p.quick, p.slow, p.spread = demand, demand, demand, capacity/100
	}
	if math.Abs(demand-p.last) > max(capacity/16, 6*p.spread) {
		p.quick, p.slow = demand, demand // A jump is over by the time that it is seen.
	}
	p.last = demand
	ease(&p.quick, demand, 1, 3)
	ease(&p.slow, demand, 1, rampTau)
	gap := p.quick - p.slow
	ease(&p.spread, min(math.Abs(gap), 2*p.spread+capacity/2000), 1, 300)
	p.rate = 0
	if gap > rampSigmas*p.spread+capacity/200 {
		p.rate = gap / rampTau
	}
}
