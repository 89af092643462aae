package envelope

import (
	"sort"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// The parts of the loan's bounds that containers may grow into. The rest absorbs small changes without a kill.
const (
	growUpTo = 0.85
	// A container that stays in small pages costs ten times as much as the others. If it could take the last of the
	// room, those would be turned away for nothing.
	usualUpTo, costlyUpTo = 0.92, 0.75
	// windowUpTo is the part of the Window that is counted on, and keptFree that of the free memory.
	windowUpTo, keptFree = 0.95, 0.7
)

// UsualHuge is the share of their memory that most programs have in huge pages, after a collapse.
const UsualHuge = 0.97

// trial is the loan as it would be with other holdings.
type trial struct {
	race
	usual, costly tolerance   // What growth must keep within.
	idle          grant.Bytes // What the services leave.
}

// newTrial returns a trial of the containers of the last Look. It is valid until the next call.
func (e *Envelope) newTrial() *trial {
	t, whole := &e.trial, e.toGrow
	t.holdings = append(t.holdings[:0], e.Loan.holdings...)
	t.idle = e.Idle
	within := func(unrequested, budget float64) tolerance {
		part := whole
		part.Unrequested, part.Budget = grant.Bytes(unrequested*float64(whole.Unrequested)), budget*whole.Budget
		part.mostLongest, part.mostCost = growUpTo*whole.mostLongest, growUpTo*min(whole.mostCost, e.bearable())
		return part
	}
	t.usual, t.costly = within(usualUpTo, usualUpTo), within(costlyUpTo, growUpTo)
	return t
}

// holds reports whether the loan would keep within the bounds.
func (t *trial) holds(bounds *tolerance) bool {
	free := float64(t.idle)
	for i := range t.holdings {
		free -= t.holdings[i].memory
	}
	t.run(bounds, grant.Bytes(keptFree*max(0, free)), windowUpTo)
	if t.Slow <= bounds.Unrequested && t.Cost <= bounds.mostCost { // Otherwise no shelter helps.
		t.shelter(bounds, bounds.Budget)
	}
	return !t.exceeds(bounds)
}

// allows reports whether the loan would keep within the bounds for a holding such as h.
func (t *trial) allows(h *holding) bool {
	const usualSmall, onItsWay = 0.05, 320 * grant.MiB // The second is yet to be collapsed.
	if h.small > usualSmall*h.request+float64(onItsWay) {
		return t.holds(&t.costly)
	}
	return t.holds(&t.usual)
}

// Fits reports whether a container could grow to its request, with the given share of that in huge pages, if the others
// that goes names were gone. The containers are those of the last Look.
func (e *Envelope) Fits(containers []host.Container, k *host.Container, huge float64, goes func(*host.Container) bool) bool {
	t := e.newTrial()
	t.holdings = t.holdings[:0]
	for i := range containers {
		if other := &containers[i]; other.ID != k.ID && !goes(other) {
			t.holdings = append(t.holdings, e.Loan.holdings[i])
		}
	}
	request := float64(k.Request.Memory)
	t.holdings = append(t.holdings, holding{memory: request, huge: huge * request, small: (1 - huge) * request, request: request, priority: k.Priority})
	return t.allows(&t.holdings[len(t.holdings)-1])
}

// smallGrain is the step in which MostSmall moves.
const smallGrain = 64 * grant.MiB

// MostSmall returns the most that a container could hold in small pages, were it alone. It is never zero.
func (e *Envelope) MostSmall() grant.Bytes {
	t := e.newTrial()
	grains := sort.Search(int(e.Idle/smallGrain), func(n int) bool {
		size := float64(grant.Bytes(n+1) * smallGrain)
		t.holdings = append(t.holdings[:0], holding{memory: size, small: size, request: size})
		return !t.allows(&t.holdings[0])
	})
	return max(leastHigh, grant.Bytes(grains)*smallGrain)
}

// SmallNeeded returns the least MostSmall of a node that is worth trying, for a container that is stuck with the given share in
// huge pages. It is zero unless the container would be stuck here alone too: it has come near the most, or is judged by its request.
// full says that it has come so near that the others are not what stopped it.
func (e *Envelope) SmallNeeded(containers []host.Container, k *host.Container, huge float64, byRequest bool) (need grant.Bytes, full bool) {
	asSmall := func(memory grant.Bytes) grant.Bytes {
		return grant.Bytes(float64(memory) * (1 - huge + huge*hugePrice/smallPrice))
	}
	most := e.MostSmall()
	if !byRequest && asSmall(k.Memory) < most/2 || e.Fits(containers, k, huge, func(*host.Container) bool { return true }) {
		return 0, false
	}
	need = min(asSmall(k.Request.Memory)+smallGrain-1, most+max(2*smallGrain, most/8)) / smallGrain * smallGrain
	return need, asSmall(k.Memory)+smallGrain >= most || Allocated(containers) == k.Request
}

// starts returns how many containers may start. Each takes a little before it can be paused, out of the margin that
// growth leaves.
func (e *Envelope) starts() int {
	const size, tried = leastHigh + overshoot/2, 8
	n := &e.Loan
	most := int(min(n.Budget-n.AtRisk, n.mostCost-n.Cost) / (contendedPrice * float64(size)))
	if n.Cost == 0 {
		return max(1, most)
	}
	sure := int((n.Unrequested - n.Slow) / size)
	if sure >= min(most, tried) {
		return max(0, min(most, sure))
	}
	t := e.newTrial()
	for more := min(most, tried); more > max(0, sure); more /= 2 {
		t.holdings = t.holdings[:len(n.holdings)]
		for range more {
			t.holdings = append(t.holdings, holding{request: float64(size), priority: n.top}.grownBy(size))
		}
		if t.holds(&n.tolerance) {
			return more
		}
	}
	return max(0, sure)
}
