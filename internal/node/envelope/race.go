package envelope

import (
	"math"
	"slices"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// What it costs to free a byte, in core-seconds. Small pages cost more when several victims free them at once.
const (
	hugePrice      = 0.01 / float64(grant.GiB)
	smallPrice     = 0.18 / float64(grant.GiB)
	contendedPrice = 0.4 / float64(grant.GiB)
	contendedAt    = 8 // Victims.
	// A file in /dev/shm has about a KiB of the kernel's memory, and takes 5 µs to delete.
	inodePrice = 5 / float64(grant.GiB)
)

// holding is a container's memory, in bytes.
type holding struct {
	memory, huge, small, request float64
	inodes                       float64
	priority                     int32
	dying                        bool

	// As of the last run of a race.
	cost      float64
	sheltered bool
}

func holdingOf(k *host.Container) holding {
	return holding{
		memory: float64(k.Memory), huge: float64(min(k.Huge, k.Memory)), small: float64(max(0, k.Memory-k.Huge-k.Dirty)),
		inodes: float64(k.Inodes), request: float64(k.Request.Memory), priority: k.Priority, dying: k.Phase >= host.Dying,
	}
}

// grownBy returns the holding with so many more bytes in small pages, up to its request.
func (h holding) grownBy(bytes grant.Bytes) holding {
	added := max(0, min(float64(bytes), h.request-h.memory))
	h.memory, h.small = h.memory+added, h.small+added
	return h
}

// behind reports whether much of it is yet to be collapsed, if it is like most programs.
func (h *holding) behind() bool { return h.small > (1-UsualHuge)*h.memory+160*float64(grant.MiB) }

func (h *holding) costAt(price float64) float64 {
	return hugePrice*h.huge + price*h.small + inodePrice*h.inodes
}

// left returns what it still holds after it has been freeing its memory for so many core-seconds.
func (h *holding) left(seconds float64) float64 {
	if h.cost > seconds {
		return h.memory * (1 - seconds/h.cost)
	}
	return 0
}

// race is what it would take to give batch's memory back in the worst surge. Costs are in core-seconds.
type race struct {
	// Cost is that of freeing everything. AtRisk leaves out the sheltered containers.
	Cost, AtRisk float64
	// Window is what each victim would get, were all killed, until the services had stalled for as long as they can
	// bear. Slow is what batch would still hold then.
	Window float64
	Slow   grant.Bytes

	stalls  float64 // The seconds of the Window in which the services may stand still.
	longest float64 // The greatest cost of one container.
	price   float64 // Of a byte in small pages, were all containers killed.
	top     int32   // The highest priority.

	holdings []holding
	costly   []candidate // Kept only for its memory.
}

// candidate is a holding that could be sheltered.
type candidate struct {
	price float64 // For each byte of its request.
	place int
}

// load makes the race that of these containers.
func (r *race) load(containers []host.Container) {
	r.holdings = r.holdings[:0]
	for i := range containers {
		r.holdings = append(r.holdings, holdingOf(&containers[i]))
	}
}

// run works the race out with none sheltered, if so much memory is free when kills begin. Only the given part of the Window counts.
func (r *race) run(t *tolerance, free grant.Bytes, part float64) {
	r.setPrice(t)
	r.Cost, r.longest, r.top = 0, 0, math.MinInt32
	var victims, held float64 // That are dying at once, on average over a stall.
	for i := range r.holdings {
		h := &r.holdings[i]
		h.cost, h.sheltered, r.top = h.costAt(r.price), false, max(r.top, h.priority)
		r.Cost, r.longest, victims, held = r.Cost+h.cost, max(r.longest, h.cost), victims+min(1, h.cost/t.stall), held+h.left(0)
	}
	// Stalled services leave victims every core. Victims that outnumber those take turns.
	pace := t.capacity / max(t.capacity, victims)
	// The stall begins once services have taken what is free, and what victims have given back meanwhile.
	headStart := float64(free) / t.growth
	for range 2 {
		headStart = (float64(free) + held - r.left(pace*max(0, headStart-killLatency.Seconds()))) / t.growth
	}
	headStart *= 1 - min(1, victims/t.capacity) // The cores that victims have until then queue work too.
	// In the stall they also lose the cores that no victim takes. That comes out of what the teardown leaves.
	if r.stalls = t.stall; victims < t.capacity {
		r.stalls = min(t.stall, (t.mostLost-min(r.Cost, t.Budget))/(t.capacity-victims))
	}
	r.Window = part * pace * min(max(0, headStart+r.stalls-killLatency.Seconds()), longestTeardown.Seconds())
	r.Slow, r.AtRisk = grant.Bytes(r.left(r.Window)), r.Cost
}

func (r *race) left(seconds float64) (sum float64) {
	for i := range r.holdings {
		sum += r.holdings[i].left(seconds)
	}
	return sum
}

// setPrice counts the containers that would be freeing small pages at once.
func (r *race) setPrice(t *tolerance) {
	// Most victims are gone soon, so the contention is taken in spans of time, each weighted by the pages that it frees.
	ends := [...]float64{0, 0.025, 0.1, 0.4, 1.6}
	var spans [len(ends) - 1]struct{ freed, lasting float64 } // In core-seconds at the lowest price, and those times their length.
	var all float64
	for i := range r.holdings {
		small, cost := smallPrice*r.holdings[i].small, r.holdings[i].costAt(smallPrice)
		for n := 0; n < len(spans) && cost > ends[n]; n++ {
			length := min(cost, ends[n+1]) - ends[n]
			freed := small * length / cost
			spans[n].freed, spans[n].lasting, all = spans[n].freed+freed, spans[n].lasting+freed*length, all+freed
		}
	}
	r.price = smallPrice
	for _, span := range spans {
		if span.freed > 0 {
			x := (min(max(span.freed*span.freed/span.lasting, 1), contendedAt) - 1) / (contendedAt - 1)
			r.price += (contendedPrice - smallPrice) * x * x * span.freed / all
		}
	}
	// A small machine is full of victims sooner.
	r.price = max(r.price, contendedPrice*min(1, spans[0].freed/ends[1]/t.capacity))
}

// shelter sets aside the costliest containers whose requests fit the unrequested memory, until the rest cost no more than enough.
// Those of a higher priority go with each, since no race may kill them while it runs on.
func (r *race) shelter(t *tolerance, enough float64) {
	r.costly = r.costly[:0]
	for i := 0; r.AtRisk > enough && i < len(r.holdings); i++ {
		if h := &r.holdings[i]; !h.dying && h.cost > 3*hugePrice*h.request {
			r.costly = append(r.costly, candidate{h.cost / h.request, i})
		}
	}
	slices.SortFunc(r.costly, func(a, b candidate) int {
		if a.price > b.price || a.price == b.price && a.place < b.place {
			return -1
		}
		return 1
	})
	for _, c := range r.costly {
		if r.AtRisk <= enough {
			return
		}
		h := &r.holdings[c.place]
		if slow := r.Slow + r.toShelter(h); !h.sheltered && slow <= t.Unrequested {
			r.Slow = slow
			r.setAside(h)
		}
	}
}

// goesWith reports whether it must be sheltered along with another, and is not yet.
func (h *holding) goesWith(other *holding) bool {
	return h.priority > other.priority && !h.dying && !h.sheltered
}

// toShelter returns what sheltering a holding adds to Slow.
func (r *race) toShelter(h *holding) grant.Bytes {
	sum := h.request - h.left(r.Window)
	for i := 0; h.priority < r.top && i < len(r.holdings); i++ {
		if other := &r.holdings[i]; other.goesWith(h) {
			sum += other.request - other.left(r.Window)
		}
	}
	return grant.Bytes(sum)
}

func (r *race) setAside(h *holding) {
	r.AtRisk, h.sheltered = r.AtRisk-h.cost, true
	for i := 0; h.priority < r.top && i < len(r.holdings); i++ {
		if other := &r.holdings[i]; other.goesWith(h) {
			r.AtRisk, other.sheltered = r.AtRisk-other.cost, true
		}
	}
}

// exceeds reports whether the race breaks one of the Loan's invariants.
func (r *race) exceeds(t *tolerance) bool {
	return r.Slow > t.Unrequested || r.AtRisk > t.Budget || r.longest > t.mostLongest || r.Cost > t.mostCost
}
