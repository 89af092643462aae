package envelope

import (
	"iter"
	"math"
	"slices"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// What it costs to free a byte, in core-seconds. Small pages cost more when several victims free them at once.
const (
	hugePrice      = 0.01 / float64(grant.GiB)
	smallPrice     = 0.18 / float64(grant.GiB)
	contendedPrice = 0.4 / float64(grant.GiB)
	contendedAt    = 8                        // Victims.
	cachePrice     = 0.2 / float64(grant.GiB) // Between that of large folios and that of small ones.
)

// Loan is what it would cost to take batch's memory back, in core-seconds, beside what the services can bear.
//
// Invariants, which High keeps as containers grow, and kills restore when the services change:
//
//	Slow    <= Unrequested   A stall for memory is short enough.
//	AtRisk  <= Budget        So is the queue that a race's victims cause.
//	longest <= mostLongest   Any container can be gone in time, in one round.
//	Cost    <= mostCost      All can, before a lease or a minute ends.
type Loan struct {
	tolerance
	// Cost is that of freeing everything. AtRisk leaves out the sheltered containers.
	Cost, AtRisk float64
	// Window is what each victim would get, were all killed in the worst surge, until the services had stalled for as
	// long as they can bear. Slow is what batch would still hold then.
	Window float64
	Slow   grant.Bytes

	longest   float64 // The greatest Teardown.
	price     float64 // Of a byte in small pages, were all containers killed.
	sheltered []container.ID
	// containers is that of the look, and top the highest of their priorities.
	containers []host.Container
	top        int32
}

// moment says which loan is meant.
type moment uint8

const (
	present     moment = iota
	afterGrowth        // Paused containers have taken their turns, in small pages, and the margins are still kept.
)

// loanOf works out the loan, if so much memory is free when kills begin.
func loanOf(containers []host.Container, t tolerance, free grant.Bytes, when moment) Loan {
	n := Loan{tolerance: t, containers: containers, top: math.MinInt32}
	n.setPrice(containers, when)
	var victims float64 // That are dying at once, on average over a stall.
	for i := range containers {
		cost := n.Teardown(&containers[i])
		n.top = max(n.top, containers[i].Priority)
		n.Cost, n.longest, victims = n.Cost+cost, max(n.longest, cost), victims+min(1, cost/n.stall)
	}
	// Stalled services leave victims every core. Victims that outnumber those take turns.
	pace := n.capacity / max(n.capacity, victims)
	// The stall begins once services have taken what is free, and what victims have given back meanwhile.
	var headStart float64
	held := n.allLeft(containers, 0)
	for range 3 {
		headStart = float64(free+held-n.allLeft(containers, pace*max(0, headStart-killLatency.Seconds()))) / n.growth
	}
	headStart *= 1 - min(1, victims/n.capacity) // The cores that victims have until then queue work too.
	n.Window = pace * min(headStart+n.stall-killLatency.Seconds(), longestTeardown.Seconds())
	n.Slow, n.AtRisk = n.allLeft(containers, n.Window), n.Cost
	if when == afterGrowth {
		n.shelter(grant.Bytes(growUpTo * float64(n.Unrequested)))
	} else {
		n.shelter(n.Unrequested)
	}
	return n
}

// setPrice counts the containers that would be freeing small pages at once.
func (n *Loan) setPrice(containers []host.Container, when moment) {
	const brief = 0.2 // Seconds. Victims that are gone sooner contend with the others for only a part of the time.
	span, growing := min(max(n.stall, brief), longestTeardown.Seconds()), 0
	var lasting, atFirst float64
	n.price = smallPrice
	for i := range containers {
		k := &containers[i]
		if when == afterGrowth && k.Paused && growing < turns {
			lasting, atFirst, growing = lasting+1, atFirst+1, growing+1
			continue
		}
		small, cost := smallPrice*float64(smallPages(k)), n.Teardown(k)
		lasting, atFirst = lasting+small/max(span, cost), atFirst+small/max(span/8, cost)
	}
	x := (min(max(lasting, 1), contendedAt) - 1) / (contendedAt - 1)
	// A small machine is full of victims sooner.
	n.price = max(smallPrice+(contendedPrice-smallPrice)*x*x, contendedPrice*min(1, atFirst/n.capacity))
}

// shelter sets aside the costliest containers that fit room whole, until the rest leave room to grow.
func (n *Loan) shelter(room grant.Bytes) {
	const enough = 0.55 // Of the budget.
	for n.AtRisk > enough*n.Budget {
		var best *host.Container
		bestPrice := 3 * hugePrice
		for i := range n.containers {
			k := &n.containers[i]
			price := n.Teardown(k) / float64(max(1, k.Request.Memory))
			if price > bestPrice && k.Phase < host.Dying && !n.Sheltered(k) && n.Slow+n.toShelter(k) <= room {
				best, bestPrice = k, price
			}
		}
		if best == nil {
			return
		}
		for k := range n.shelteredWith(best) {
			n.Slow, n.AtRisk = n.Slow+k.Request.Memory-n.Left(k, n.Window), n.AtRisk-n.Teardown(k)
			n.sheltered = append(n.sheltered, k.ID)
		}
	}
}

// shelteredWith yields a container and all of a higher priority, but none that is sheltered already. No race may kill
// those while it runs on.
func (n *Loan) shelteredWith(k *host.Container) iter.Seq[*host.Container] {
	return func(yield func(*host.Container) bool) {
		if n.Sheltered(k) || !yield(k) {
			return
		}
		for i := 0; k.Priority < n.top && i < len(n.containers); i++ {
			if other := &n.containers[i]; other.Priority > k.Priority && other.Phase < host.Dying && !n.Sheltered(other) && !yield(other) {
				return
			}
		}
	}
}

// toShelter returns what sheltering a container adds to Slow.
func (n *Loan) toShelter(k *host.Container) (sum grant.Bytes) {
	for k := range n.shelteredWith(k) {
		sum += k.Request.Memory - n.Left(k, n.Window)
	}
	return sum
}

// Sheltered reports whether a container is counted whole against Unrequested. No race for memory needs to kill it.
func (n *Loan) Sheltered(k *host.Container) bool { return slices.Contains(n.sheltered, k.ID) }

// Exposed returns size, but zero for sheltered containers.
func (n *Loan) Exposed(size Size) Size {
	return size.If(func(k *host.Container) bool { return !n.Sheltered(k) })
}

// Teardown returns the core-seconds that it takes to free what a container holds.
func (n *Loan) Teardown(k *host.Container) float64 {
	return hugePrice*float64(min(k.Huge, k.Memory)) + n.price*float64(smallPages(k))
}

func smallPages(k *host.Container) grant.Bytes { return max(0, k.Memory-k.Huge-k.Dirty) }

// Left returns what a container still holds after it has been freeing its memory for so many core-seconds.
func (n *Loan) Left(k *host.Container, seconds float64) grant.Bytes {
	if cost := n.Teardown(k); cost > seconds {
		return grant.Bytes(float64(k.Memory) * (1 - seconds/cost))
	}
	return 0
}

func (n *Loan) allLeft(containers []host.Container, seconds float64) (sum grant.Bytes) {
	for i := range containers {
		sum += n.Left(&containers[i], seconds)
	}
	return sum
}

func (n *Loan) exceeded() bool {
	return n.Slow > n.Unrequested || n.AtRisk > n.Budget || n.longest > n.mostLongest || n.Cost > n.mostCost
}

// cache returns how much file cache batch may keep. Whatever services could claim of that takes CPU to drop, too, so it
// gets what is left of the budget. A little is always allowed, or programs would lose their own code.
func (n *Loan) cache(s *host.Sample) grant.Bytes {
	const leastForACore = 128 * grant.MiB
	least := grant.Bytes(max(2, n.capacity) * float64(leastForACore))
	return max(0, n.Unrequested-s.BatchMemory) + max(least, grant.Bytes((n.Budget-n.Cost)/cachePrice))
}
