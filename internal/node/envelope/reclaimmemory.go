package envelope

import (
	"fmt"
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
		return fmt.Sprintf("services held %v and grew %v/s; a reserve of %v left %v, and batch held %v",
			r.Used, grant.Bytes(r.Growth), r.Reserve, max(0, r.Idle-r.Reserve), all)
	}
	soon := max(lookAhead, r.raceAhead())
	if racing {
		r.forPages(r.Idle-r.grown(soon)-r.Reserve/4, readings)
	}
	// Under steady growth one victim overlaps the next, and the requests never fit. Then room is made up to the deadline.
	left := recovery - r.now.Sub(r.fittedAt)
	if left < Restore/2 {
		ahead = max(ahead, left+lookAhead)
	}
	r.forRequests(r.Idle-r.grown(max(ahead, soon)), left, readings)
	return racing || !fits && r.victims().slowest+Restore/2 > left
}

// forPages kills until what batch still holds a moment later fits room.
func (r *reclaim) forPages(room grant.Bytes, readings func() string) {
	window := min(r.Loan.Window, host.Step.Seconds())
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
	r.kill(r.Loan.Exposed(freed), grant.Resources{Memory: held - room}, container.ReclaimedMemory, readings)
}

// forRequests kills until the requests that stay fit room. Within the lowest priority, it prefers victims that can be gone in
// the time left.
func (r *reclaim) forRequests(room grant.Bytes, left time.Duration, readings func() string) {
	room -= Total(r.containers, Request.If(r.stuck)).Memory
	exposed := r.Loan.Exposed(Request)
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

// bounded leaves out what an upgrade inherits. That is no more of a risk than it was, and keeps new work from growing.
func bounded(k *host.Container) bool { return !k.Inherited }

// cost sizes a container by its teardown, with a core for each core-second.
func (n *Loan) cost() Size {
	return Size(func(k *host.Container) grant.Resources { return grant.Resources{CPU: max(1, milli(n.Teardown(k)))} }).If(bounded)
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
	tooLong := Request.If(func(k *host.Container) bool { return bounded(k) && n.Teardown(k) > n.mostLongest })
	slow := Size(func(k *host.Container) grant.Resources { return grant.Resources{Memory: n.Left(k, n.Window)} }).If(bounded)
	r.shed(tooLong, grant.Resources{}, container.ReclaimedMemory, readings)
	r.shed(slow, grant.Resources{Memory: n.Unrequested}, container.ReclaimedMemory, readings)
	r.shed(n.Exposed(r.Loan.cost()), grant.Resources{CPU: milli(n.Budget)}, container.ReclaimedMemory, readings)
	r.shed(r.Loan.cost(), grant.Resources{CPU: milli(n.mostCost)}, container.ReclaimedMemory, readings)
}

// forLoad brings the whole loan down to what busy services can bear in one round, before all of it may have to go for
// CPU or for the lease. It takes a part of one round at a time, and reports whether it is at work.
func (r *reclaim) forLoad(resting bool) (draining bool) {
	if r.Loan.Cost <= r.bearable() || r.Load.Span == 0 {
		r.coolAt = r.now
		return false
	}
	pressing := r.now.Sub(min(r.coolAt, r.borneAt)) >= hotFor || r.orders.Deadline != Renewed ||
		slices.ContainsFunc(r.containers, func(k host.Container) bool { return k.Denied > hotFor })
	if !pressing || resting || r.victims().count > 0 {
		return pressing
	}
	const round = 0.6 // Of the budget. The last victim adds to it.
	need := min(r.Loan.Cost-growUpTo*r.bearable(), round*r.Loan.Budget)
	r.kill(r.Loan.cost(), grant.Resources{CPU: milli(need)}, container.ReclaimedMemory, func() string {
		return fmt.Sprintf("services left %.1f cores, too few to free batch's small pages in time", r.breaker.idle)
	})
	return true
}
