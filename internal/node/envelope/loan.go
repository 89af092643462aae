package envelope

import (
	"slices"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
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
	race
	sheltered []container.ID
}

// enough is the part of the budget down to which containers are sheltered. A race that kills less hurts less.
const enough = 0.55

// read works out the loan, if so much memory is free when kills begin.
func (n *Loan) read(containers []host.Container, t tolerance, free grant.Bytes) {
	n.tolerance = t
	n.load(containers)
	n.run(&t, free, 1)
	n.shelter(&t, enough*t.Budget)
	n.listSheltered(containers)
}

func (n *Loan) listSheltered(containers []host.Container) {
	n.sheltered = n.sheltered[:0]
	for i := range containers {
		if n.holdings[i].sheltered {
			n.sheltered = append(n.sheltered, containers[i].ID)
		}
	}
}

func (n *Loan) exceeded() bool { return n.exceeds(&n.tolerance) }

// Sheltered reports whether a container is counted whole against Unrequested. No race for memory needs to kill it.
func (n *Loan) Sheltered(k *host.Container) bool { return slices.Contains(n.sheltered, k.ID) }

// Exposed returns size, but zero for sheltered containers.
func (n *Loan) Exposed(size Size) Size {
	return size.If(func(k *host.Container) bool { return !n.Sheltered(k) })
}

// Teardown returns the core-seconds that it takes to free what a container holds.
func (n *Loan) Teardown(k *host.Container) float64 {
	h := holdingOf(k)
	return h.costAt(n.price)
}

// Left returns what a container still holds after it has been freeing its memory for so many core-seconds.
func (n *Loan) Left(k *host.Container, seconds float64) grant.Bytes {
	h := holding{memory: float64(k.Memory), cost: n.Teardown(k)}
	return grant.Bytes(h.left(seconds))
}

// Cheapest returns the place of the container that loses least work for the teardown that it saves, of those that may
// go, or -1.
func (n *Loan) Cheapest(containers []host.Container, mayGo func(*host.Container) bool) int {
	return cheapest(containers, nil, grant.Resources{CPU: milli(n.Budget)}, n.cost().If(mayGo))
}

// cache returns how much file cache batch may keep. Whatever services could claim of that takes CPU to drop, too, so it
// gets what is left of the budget. A little is always allowed, or programs would lose their own code.
func (n *Loan) cache(s *host.Sample) grant.Bytes {
	const (
		cachePrice    = 0.2 / float64(grant.GiB) // Between that of large folios and that of small ones.
		leastForACore = 128 * grant.MiB
	)
	least := grant.Bytes(max(2, n.capacity) * float64(leastForACore))
	return max(0, n.Unrequested-s.BatchMemory) + max(least, grant.Bytes((n.Budget-n.Cost)/cachePrice))
}

// names returns how much batch may keep of the kernel's names and inodes. No kill frees them, and a service's one thread may have
// to drop them all, at 4 s a GiB. So beyond a little they stay where no service can claim them, and leave half of that to file cache.
func (n *Loan) names(s *host.Sample) grant.Bytes {
	const least = 96 * grant.MiB
	return least + max(0, n.Unrequested-s.BatchMemory)/2
}
