package envelope

import (
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// What it costs to free a byte, in core-seconds. Small pages cost more when several victims free them at once.
// journal/envelope.md has the measurements.
const (
	hugePrice      = 0.01 / float64(grant.GiB)
	smallPrice     = 0.18 / float64(grant.GiB)
	contendedPrice = 0.4 / float64(grant.GiB)
	cachePrice     = 0.2 / float64(grant.GiB) // Between that of large folios and that of small ones.
	contendedAt    = 8                        // Victims.
)

const (
	// Services are taken to leave at least this share of the machine, and these cores. With less they miss their
	// targets with no batch at all.
	leastIdleShare, leastIdleCores = 0.03, 0.08
	// unknownTarget is the latency target that is assumed of a service with no probe.
	unknownTarget = 10 * time.Millisecond
	// fastestGrowth is the bytes a second that a service can take for each core that it requests, in huge pages.
	fastestGrowth = 13 * float64(grant.GiB)
	// victimsShare is the part of the machine that victims get at the highest weight.
	victimsShare = 0.5
)

var (
	stallX    = Knob("STALLX", 1)
	spanK     = Knob("SPAN", 0.2)
	recoveryK = Knob("RECOVERY", 1.7)
	doses     = Knob("DOSES", 4)
)

// Loan is what it would cost to take batch's memory back, beside what the services can bear. Times are in seconds.
//
// Invariants, which High keeps as containers grow, and kills restore when the services change:
//
//	Teardown of each container <= longestTeardown
//	Cost <= Budget
//	Slow <= Unrequested
type Loan struct {
	// Cost is the core-seconds of freeing everything. Budget is what services that use all the CPU that they requested
	// can lose, and have caught up within Restore.
	Cost, Budget          float64
	AtRisk, Most, Longest float64
	sheltered             []container.ID
	// Window is the core-seconds that each container would get, were all killed, before such services had stalled
	// for memory for as long as they can bear.
	Window float64
	// Slow is what the containers would still hold after that. Unrequested is the memory that no service can claim.
	Slow, Unrequested grant.Bytes

	cores   float64 // That victims get at the highest weight.
	price   float64 // Of a byte in small pages, were all containers killed.
	longest float64 // The greatest Teardown.
}

// Teardown returns the core-seconds that it takes to free what a container holds.
func (n *Loan) Teardown(k *host.Container) float64 {
	return hugePrice*float64(min(k.Huge, k.Memory)) + n.price*float64(smallPages(k))
}

func smallPages(k *host.Container) grant.Bytes { return max(0, k.Memory-k.Huge-k.Dirty) }

// cache returns how much file cache batch may keep. Whatever services could claim of that takes CPU to drop, too, so it
// gets what is left of the budget. A little is always allowed, or programs would lose their own code.
func (n *Loan) cache(s *host.Sample) grant.Bytes {
	const leastForACore = 128 * grant.MiB
	least := grant.Bytes(max(2, s.Capacity.CPU.Cores()) * float64(leastForACore))
	return max(0, n.Unrequested-s.BatchMemory) + max(least, grant.Bytes((n.Budget-n.Cost)/cachePrice))
}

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

// loanOf works out the loan, where services have taken all but free by the time that kills begin.
func loanOf(s *host.Sample, containers []host.Container, reserve, free grant.Bytes, growing int, part float64) Loan {
	claimed, target := s.Unannounced.Add(grant.Resources{Memory: s.MemoryFloor + s.OtherMemory + reserve/4}), recovery/8
	for i := range s.Services {
		v := &s.Services[i]
		claimed = claimed.Add(v.Request.Max(grant.Resources{Memory: v.Memory}))
		target = min(target, max(v.P99Target, unknownTarget))
	}
	if s.Unannounced.CPU > 0 {
		target = unknownTarget
	}
	capacity, unclaimed := s.Capacity.CPU.Cores(), s.Capacity.Beyond(claimed)
	// A stall queues work, which the idle share of the machine then clears. A queue shorter than the target is harmless.
	idle := max(unclaimed.CPU.Cores()/capacity, leastIdleShare)
	slack := 0.9 * target.Seconds() * max(0, 1-0.22/(idle*capacity)) // Waiting for a core takes the rest.
	stall := stallX * max(idle*recoveryK+slack, leastIdleCores/capacity*recoveryK)

	n := Loan{cores: max(1, victimsShare*capacity), Unrequested: unclaimed.Memory}
	// Placements may follow one another, each with its own round of kills.
	n.Budget = (stall - stallX*(idle-leastIdleShare)*recoveryK*0.6) * capacity
	n.Budget = min(n.Budget, longestTeardown.Seconds()*n.cores)
	n.Most = max(n.Budget, min(doses*(stall-stallX*(idle-leastIdleShare)*recoveryK)*capacity, longestTeardown.Seconds()*n.cores))
	n.Longest = min(longestTeardown.Seconds(), n.Budget)
	n.setPrice(containers, min(max(stall, spanK), longestTeardown.Seconds()), capacity, growing)
	var count float64
	for i := range containers {
		cost := n.Teardown(&containers[i])
		n.Cost, n.longest, count = n.Cost+cost, max(n.longest, cost), count+min(1, cost/stall)
	}
	// Stalled services leave victims every core. Victims that outnumber those take turns.
	pace := capacity / max(capacity, count)
	// The stall begins once services have taken what is free, and what victims have given back meanwhile.
	var headStart float64
	fastest, held := fastestGrowth*max(1, capacity-unclaimed.CPU.Cores()), n.allLeft(containers, 0)
	for range 3 {
		headStart = float64(free+held-n.allLeft(containers, pace*max(0, headStart-killLatency.Seconds()))) / fastest
	}
	// The cores that victims have before then queue work too.
	n.Window = pace * min(stall+headStart*(1-min(1, count/capacity))-killLatency.Seconds(), longestTeardown.Seconds())
	n.Slow, n.AtRisk = n.allLeft(containers, n.Window), n.Cost
	n.shelter(containers, float64(n.Unrequested)*part)
	return n
}

var shelterTo = Knob("SHELTER", 0.55)

// shelter sets aside the costliest containers that fit room whole. No demand within a request can need their memory.
func (n *Loan) shelter(containers []host.Container, room float64) {
	for n.AtRisk > shelterTo*n.Budget {
		var best *host.Container
		var bestPrice float64
		for i := range containers {
			k := &containers[i]
			price := n.Teardown(k) / float64(max(1, k.Request.Memory))
			if price > max(bestPrice, 3*hugePrice) && k.Phase < host.Dying && float64(n.Slow+k.Request.Memory-n.Left(k, n.Window)) <= room && !n.Sheltered(k) {
				best, bestPrice = k, price
			}
		}
		if best == nil {
			return
		}
		n.sheltered = append(n.sheltered, best.ID)
		n.Slow, n.AtRisk = n.Slow+best.Request.Memory-n.Left(best, n.Window), n.AtRisk-n.Teardown(best)
	}
}

// Sheltered reports whether a container sits whole in memory that no service can claim.
func (n *Loan) Sheltered(k *host.Container) bool { return slices.Contains(n.sheltered, k.ID) }

// Exposed returns size, but zero for sheltered containers.
func (n *Loan) Exposed(size Size) Size {
	return func(k *host.Container) grant.Resources {
		if n.Sheltered(k) {
			return grant.Resources{}
		}
		return size(k)
	}
}

// setPrice counts the containers that would be freeing small pages at once, over a span.
func (n *Loan) setPrice(containers []host.Container, span, capacity float64, growing int) {
	var contending, all float64
	n.price = smallPrice
	for i := range containers {
		k := &containers[i]
		share := smallPrice * float64(smallPages(k)) / max(span, n.Teardown(k))
		if k.Paused && growing > 0 {
			share, growing = 1, growing-1
		}
		contending, all = contending+share, all+max(share, smallPrice*float64(max(0, k.Memory-k.Huge))/max(span/8, n.Teardown(k)))
	}
	x := (min(max(contending, 1), contendedAt) - 1) / (contendedAt - 1)
	n.price = max(smallPrice+(contendedPrice-smallPrice)*x*x, contendedPrice*min(1, all/capacity))
}

func (n *Loan) exceeded() bool {
	return n.Slow > n.Unrequested || n.AtRisk > n.Budget || n.Cost > n.Most || n.longest > n.Longest
}
