package envelope

import (
	"fmt"
	"math"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// forMemory keeps room for the services' pages, and brings the containers' requests back within Idle in time.
// It reports whether victims must have the highest weight for that.
func (r *reclaim) forMemory(ahead time.Duration) (hurry bool) {
	all := Allocated(r.containers).Memory
	if all == 0 || all+r.grown(host.Step) <= r.Idle { // A fit must last a step to count.
		r.fittedAt = r.now
	}
	racing, fits := r.racing(), r.fittedAt == r.now
	if !racing && fits && ahead == 0 {
		return false
	}
	readings := func() string {
		return fmt.Sprintf("%s; a reserve of %v left %v, and batch held %v", r.DescribeUse(), r.Reserve, max(0, r.Idle-r.Reserve), all)
	}
	loan := r.race()
	soon := max(lookAhead, r.raceAhead())
	if racing {
		r.forPages(loan, r.Idle-r.grown(soon)-r.Reserve/4, readings)
	}
	// Under steady growth one victim overlaps the next, and the requests never fit. Then room is made until all are gone.
	left := recovery - r.now.Sub(r.fittedAt)
	if left < Restore/2 && r.staying(Request).Memory > r.Idle-r.grown(r.victims().slowest+lookAhead) {
		ahead = max(ahead, max(left, duration(r.Loan.longest))+soon+lookAhead)
	}
	r.forRequests(loan, r.Idle-r.grown(max(ahead, soon)), left, readings)
	return racing || !fits && r.victims().slowest+Restore/2 > left
}

// forPages kills until what batch still holds a moment later fits room.
func (r *reclaim) forPages(loan *Loan, room grant.Bytes, readings func() string) {
	window := min(max(r.Loan.Window, killLatency.Seconds()), host.Step.Seconds()) // In no time, no victim would seem to help.
	freed := func(k *host.Container) grant.Resources {
		return grant.Resources{Memory: k.Memory - r.Loan.Left(k, window)}
	}
	var held grant.Bytes
	for i := range r.containers {
		k := &r.containers[i]
		if held += k.Memory; !r.stays(k) && !r.stuck(k) {
			held -= freed(k).Memory
		}
	}
	r.kill(loan.Exposed(freed), grant.Resources{Memory: held - room}, container.ReclaimedMemory, readings)
}

// forRequests kills until the requests that stay fit room. Within the lowest priority, it prefers victims that can be gone in
// the time left.
func (r *reclaim) forRequests(loan *Loan, room grant.Bytes, left time.Duration, readings func() string) {
	room -= Total(r.containers, Request.If(r.stuck)).Memory
	exposed := loan.Exposed(Request)
	lowest := r.Loan.top
	for i := range r.containers {
		if k := &r.containers[i]; r.stays(k) {
			lowest = min(lowest, k.Priority)
		}
	}
	quick := exposed.If(func(k *host.Container) bool {
		return k.Priority == lowest && r.Loan.Teardown(k) <= (left-lookAhead).Seconds()
	})
	for _, size := range [...]Size{quick, exposed} {
		r.kill(size, grant.Resources{Memory: r.staying(Request).Memory - room}, container.ReclaimedMemory, readings)
	}
}

// stuck reports whether a container has been dying for long, and no victim gives anything back at the highest weight.
func (r *reclaim) stuck(k *host.Container) bool {
	return k.Phase == host.Dying && r.now.Sub(k.Since) > stuckAfter && r.hurriedAt != 0 && r.now.Sub(max(r.hurriedAt, r.flowedAt)) > stuckAfter/3
}

// cost sizes a container by its teardown, rounded up, with a core for each core-second.
func (n *Loan) cost() Size {
	return Size(func(k *host.Container) grant.Resources { return grant.Resources{CPU: milli(n.Teardown(k)) + 1} })
}

// race returns the loan with the shelter of a race at the present growth. A look that comes late finds too little time for the
// shelter that the budget counted on. So the stall is made longer, where that costs the services less than the teardown that it spares.
func (r *reclaim) race() *Loan {
	best := r.spare(float64(max(0, r.Free))/max(1, r.Growth) + 1.5*r.Loan.stall - killLatency.Seconds())
	if best.AtRisk <= enough*best.Budget {
		return best
	}
	const steps = 16
	step := best.Budget / steps // In core-seconds of the whole machine.
	window, least := best.Window, best.AtRisk
	for n := 0; n < 4*steps && grant.Bytes(best.left(window)) > best.Unrequested; n++ { // It lasts this long whoever is killed.
		window += step / best.capacity
	}
	for stalled := 0.0; stalled < min(least, best.Budget); stalled += step {
		if n := r.spare(window + stalled/best.capacity); stalled+n.AtRisk < least {
			best, least = n, stalled+n.AtRisk
		}
	}
	return best
}

// spare returns the loan with the shelter of a race whose victims have so many seconds. The Loan's own counts on the
// fastest growth, so it shrinks as free memory goes, which is when it is needed. In a spell, it takes in all that it can.
func (r *reclaim) spare(window float64) *Loan {
	n := r.Loan
	n.Window = max(n.Window, window)
	n.holdings, n.costly, n.sheltered = slices.Clone(n.holdings), nil, nil
	for i := range n.holdings {
		n.holdings[i].sheltered = false
	}
	n.Slow, n.AtRisk = grant.Bytes(n.left(n.Window)), n.Cost
	most := enough * n.Budget
	if r.breaker.spell.open(r.now) || r.last.Hurry {
		most = 0
	}
	n.shelter(&n.tolerance, most)
	n.listSheltered(r.containers)
	return &n
}

// forRace kills until the requests that stay fit the unrequested memory, so that no race can need another victim.
func (r *reclaim) forRace() {
	need := grant.Resources{Memory: r.staying(Request).Memory - r.Loan.Unrequested + r.Reserve/4}
	r.kill(r.spare(math.Inf(1)).Exposed(Request), need, container.ReclaimedMemory, func() string {
		return fmt.Sprintf("services had been kept waiting, and may claim all but %v; a race for the rest could not be borne", r.Loan.Unrequested)
	})
}

// forLoan restores the Loan's invariants.
func (r *reclaim) forLoan() {
	n := &r.Loan
	if !n.exceeded() {
		return
	}
	readings := func() string {
		return fmt.Sprintf("services held %v and may claim all but %v; batch held more than could be freed in time if they did", r.Used, n.Unrequested)
	}
	tooLong := Request.If(func(k *host.Container) bool { return n.Teardown(k) > n.mostLongest })
	slow := Size(func(k *host.Container) grant.Resources { return grant.Resources{Memory: n.Left(k, n.Window)} })
	r.shed(tooLong, grant.Resources{}, container.ReclaimedMemory, readings)
	r.shed(slow, grant.Resources{Memory: n.Unrequested}, container.ReclaimedMemory, readings)
	r.shed(n.Exposed(r.Loan.cost()), grant.Resources{CPU: milli(n.Budget)}, container.ReclaimedMemory, readings)
	r.shed(r.Loan.cost(), grant.Resources{CPU: milli(n.mostCost)}, container.ReclaimedMemory, readings)
}

// forLease brings the whole loan down to what the services can bear in one round, while all of it may soon have to go.
func (r *reclaim) forLease() {
	most := r.bearable()
	if r.orders.Deadline == Waning || r.orders.Deadline == Expiring { // There would be no time to wait for a rise in the load.
		most = r.Loan.Budget
	}
	if r.orders.Deadline == Renewed || r.Loan.Cost <= most {
		return
	}
	r.shed(r.Loan.cost(), grant.Resources{CPU: milli(growUpTo * most)}, container.ReclaimedMemory, func() string {
		return fmt.Sprintf("services left %.1f cores, too few to free batch's small pages in time", r.breaker.idle)
	})
}
