package envelope

import (
	"fmt"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

// forStarvation kills each container that is about to end a minute with under a third of its request.
func (r *reclaim) forStarvation(ahead time.Duration) {
	for i := range r.containers {
		if k := &r.containers[i]; k.Denied+ahead > mostDenied && r.now.Sub(k.Started)+ahead > time.Minute-time.Second && r.stays(k) {
			r.orders.Add(k, container.ReclaimedCPU, r.cpuReadings("over the last minute it had got only a third of its request"), 0)
		}
	}
}

// forOverdraft brings allocations within three times the idle cores, before they have passed that for a minute.
func (r *reclaim) forOverdraft(ahead time.Duration) {
	if r.Load.Span == 0 { // Nothing has been read since a gap.
		return
	}
	most := milli(3 * r.Load.surelyIdle())
	if max(Allocated(r.containers).CPU, milli(r.offers.offered)) <= most {
		r.borneAt = r.now
	}
	if r.Loan.Cost > r.bearable() || ahead == 0 && r.breaker.open(r.now) { // Then forLoad, or the calm, goes first.
		ahead -= rounds
	}
	if r.now.Sub(r.borneAt)+ahead >= overdrawnFor {
		r.kill(Request, grant.Resources{CPU: r.staying(Request).CPU - most*5/6}, container.ReclaimedCPU, func() string {
			return r.cpuReadings("had long left under a third of batch's requests")
		})
	}
}

func (r *reclaim) cpuReadings(finding string) string {
	return fmt.Sprintf("services used %.1f of %.0f cores, and %s%s", r.Load.Used, r.Load.Capacity, finding, r.orders.blame())
}
