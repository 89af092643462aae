package planner

import (
	"math"

	"sublet.example/sublet/internal/node/headroom"
)

// crowd is a machine with so much demand on it, and says what batch would do to the services there.
type crowd struct {
	capacity, demand float64
	// interference is how much dearer the services' work is when batch fills every idle core, through shared caches
	// and memory.
	interference float64
}

// plus returns the machine with more demand on it.
func (c crowd) plus(cores float64) crowd {
	c.demand += cores
	return c
}

// explain returns the demand at which the services use so many cores beside so much batch.
func (c crowd) explain(used, batch float64) float64 {
	// The lesser root of used = demand x (1 + interference x batch / (capacity - demand)).
	sum := c.capacity + used + c.interference*batch
	return (sum - math.Sqrt(max(0, sum*sum-4*used*c.capacity))) / 2
}

// burden is the cores that each core of batch adds to the services' use.
func (c crowd) burden() float64 { return c.interference * c.demand / max(c.capacity-c.demand, 1e-3) }

// room is the cores that batch gets with no limit.
func (c crowd) room() float64 { return max(0, c.capacity-c.demand) / (1 + c.burden()) }

// cost is the cores that the services can't count on, for each of so many cores of batch.
func (c crowd) cost(batch float64) float64 {
	return 1 + c.burden() - headroom.Yielded((c.demand+c.burden()*batch)/c.capacity)
}

// spare is the cores that the services can count on beyond their use, beside so much batch.
func (c crowd) spare(batch float64) float64 { return c.capacity - c.demand - batch*c.cost(batch) }

// leaving is the most batch that leaves so many spare cores. The cost is taken at its highest.
func (c crowd) leaving(spare float64) float64 {
	return max(0, c.capacity-c.demand-spare) / c.cost(c.room())
}

// shieldedLimit is the most batch that leaves so many spare cores to services which get any of its cores at once. All that it
// takes from them is then its burden.
func (c crowd) shieldedLimit(spare float64) float64 {
	beyond := c.capacity - c.demand - spare
	if beyond >= c.room()*c.burden() {
		return c.capacity
	}
	return max(0, beyond) / max(c.burden(), 1e-3)
}
