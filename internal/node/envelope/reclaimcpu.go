package envelope

import (
	"fmt"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// starving reports whether a container could end a minute with under a third of its request within so long. Where CPU
// is overcommitted, it may until its patience is over.
func (r *reclaim) starving(k *host.Container, ahead time.Duration) bool {
	return r.cpuDeadline(r.now, k) < ahead
}

// forStarvation kills those containers.
func (r *reclaim) forStarvation(ahead time.Duration) {
	for i := range r.containers {
		if k := &r.containers[i]; r.starving(k, ahead) && r.stays(k) {
			r.orders.Add(k, container.ReclaimedCPU, r.cpuReadings(r.starvedFinding(k)), 0)
		}
	}
}

// forDeadlines kills, the most pressing first, until whatever could have to go for CPU can go a round at a time.
func (r *reclaim) forDeadlines() {
	each := perRound * r.Loan.Budget
	if r.Loan.Cost <= each {
		return
	}
	// A container that still runs may never fall due. It counts for less, while the services could bear much more.
	moving, discount := r.Load.ranUsually > Allocated(r.containers).CPU.Cores()/5, min(1, 2*r.Loan.Budget/r.bearable())
	dueIn := func(rounds int) Size {
		ahead := time.Duration(rounds) * RoundEvery
		overdrawn := r.now.Sub(r.borneAt)+ahead >= mostOverdrawn
		return func(k *host.Container) grant.Resources {
			switch {
			case !overdrawn && !r.starving(k, ahead):
				return grant.Resources{}
			case moving && !k.Paused && k.Denied <= mostDenied:
				return r.Loan.cost()(k).Scale(discount)
			}
			return r.Loan.cost()(k)
		}
	}
	readings := func() string {
		return r.cpuReadings("batch had long been short of CPU, and held more small pages than could be freed at once")
	}
	// A race leaves out the sheltered containers, so those that fall due in its spell come on top of it.
	r.shed(dueIn(2).If(r.Loan.Sheltered), grant.Resources{CPU: milli(r.Loan.Budget - r.Loan.AtRisk)}, container.ReclaimedCPU, readings)
	var excess grant.Resources
	for n := 2; n <= mostRounds+2; n++ { // One round may pass in waiting for a spell to end.
		excess.CPU = max(excess.CPU, r.staying(dueIn(n)).CPU-milli(float64(n-1)*each))
	}
	all := dueIn(mostRounds + 2)
	room := r.staying(all).Sub(excess)
	for n := 0; n <= mostRounds+2 && excess.CPU > 0; n++ {
		r.kill(dueIn(n), r.staying(all).Sub(room), container.ReclaimedCPU, readings)
	}
}

// forOverdraft brings allocations within three times the idle cores, once they have passed that for so long.
func (r *reclaim) forOverdraft(after time.Duration) {
	if r.Load.Span == 0 { // Nothing has been read since a gap.
		return
	}
	most := milli(3 * r.Load.surelyIdle())
	if r.sharing.Overcommits() || max(Allocated(r.containers).CPU, milli(r.offers.offered)) <= most && r.breaker.debt == 0 {
		r.borneAt = r.now
	}
	if r.now.Sub(r.borneAt) >= after {
		r.kill(Request, grant.Resources{CPU: r.staying(Request).CPU - most*5/6}, container.ReclaimedCPU, func() string {
			return r.cpuReadings("had long left under a third of batch's requests")
		})
	}
}

func (r *reclaim) cpuReadings(finding string) string {
	return fmt.Sprintf("services used %.1f of %.0f cores, and %s%s", r.Load.Used, r.Load.Capacity, finding, r.orders.Blame())
}
