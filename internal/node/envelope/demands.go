package envelope

import (
	"fmt"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
)

// inSight is how far ahead deadlines are planned for: the batches that empty a node, and a wait for a slowdown to end.
const inSight = (reclaim.MostBatches + 2) * EvictionInterval

// demands returns what every rule needs back from batch.
func (p *plan) demands() []reclaim.Demand {
	all := p.Needs(nil)
	all = p.forBounds(all)
	all = p.forPlanner(all)
	all = p.forStarvation(all)
	all = p.forPatience(all)
	all = p.forOverdraft(all)
	return p.forLease(all)
}

// slightExcess is the share of the budget up to which batch gets a moment to come back within it. The budget leaves that much of Restore.
const slightExcess = 1.1

// forBounds restores the tolerance. That is for the next race, so to restore it during one would only add to its cost.
// Nor is it known at a first reading, which can't tell whether the services sleep.
func (p *plan) forBounds(all []reclaim.Demand) []reclaim.Demand {
	catchingUp := p.breaker.debt > 0 || (p.breaker.disturbance.open(p.now) || p.now.Sub(p.killedAt) < EvictionInterval) && p.hurts(1)
	if !p.Holding && (p.Load.Span == 0 || p.Racing || p.last.Hurry || catchingUp) {
		return all
	}
	more := p.Excesses(all, p.Idle)
	if len(more) == len(all) || p.withinAt == 0 {
		p.withinAt = p.now
	}
	if !p.Holding && p.now.Sub(p.withinAt) < EvictionInterval && p.atRisk < slightExcess*p.Budget && p.BearsEach(p.All) && !p.surges.wary(p.now) {
		return all // An exit or a collapse may well mend it.
	}
	return more
}

// forPlanner turns the planner's evictions into demands. They are dropped while services are recovering, or other kills are due.
func (p *plan) forPlanner(all []reclaim.Demand) []reclaim.Demand {
	recovering := p.breaker.disturbance.open(p.now) || p.now.Sub(max(p.tookOverAt, p.killedAt)) < reclaim.CatchUp+calm
	// With under half of its reserve free, a node counts as racing even once nothing grows. Only the planner's kills end that.
	urgent := p.Holding || p.Racing && (recovering || p.Grown(EvictionInterval) > max(0, p.Free))
	if p.breaker.open(p.now) || urgent || recovering && p.hurts(1) {
		return all
	}
	for _, e := range p.orders.Evict {
		d := reclaim.Demand{Size: only(e.ID), Within: reclaim.Soon, Notice: e.Within, Why: func() container.End { return e.Why }}
		if p.Grown(EvictionInterval) > p.Free { // A race is near, and its budget leaves out those that it spares.
			d.Only = p.Exposed
		}
		all = append(all, d)
	}
	return all
}

// forStarvation demands each container that has been short of CPU for too long.
func (p *plan) forStarvation(all []reclaim.Demand) []reclaim.Demand {
	ahead := time.Duration(0) // Unless one batch could not take them all, or a slowdown may make them early, only those that are due matter.
	if p.Cost > p.perBatch() {
		ahead = inSight
	} else if p.Cost+p.atRisk > p.Budget || p.breaker.disturbance.open(p.now) || p.Holding || len(all) > 0 {
		ahead = 2 * EvictionInterval
	}
	for i := range p.containers {
		k := &p.containers[i]
		if within := p.cpuDeadline(p.now, k); within < ahead && k.Phase < host.Dying {
			all = append(all, p.forStarved(k, within))
		}
	}
	return all
}

func (p *plan) forStarved(k *host.Container, within time.Duration) reclaim.Demand {
	return reclaim.Demand{Size: only(k.ID), Within: within, Notice: p.noticeDue(k), Why: func() container.End { return p.forCPU(p.starvedFinding(k)) }}
}

// forPatience lets containers whose patience will end together go a little early, one at a time. The services are busy then, and
// would feel them all at once.
func (p *plan) forPatience(all []reclaim.Demand) []reclaim.Demand {
	const horizon = 20 * time.Second
	if !p.sharing.Overcommits() || p.Urgent() || p.breaker.disturbance.open(p.now) || p.victims(nil).Count > 0 {
		return all
	}
	var first *host.Container
	var count float64
	var inTurn time.Duration
	soonest := horizon
	for i := range p.containers {
		k := &p.containers[i]
		turn := func() time.Duration { return duration(reclaim.PagesOf(k).Cost()/p.idlePace()) + 2*host.Step }
		if p.outOfPatience(k) && p.now.Sub(k.Since) < turn() { // Notices are as far apart as the kills must be.
			return all
		}
		if within := p.cpuDeadline(p.now, k); within < horizon && k.Phase < host.Dying && !warnedForCPU(k) {
			count, inTurn = count+1, inTurn+turn()
			if within < soonest {
				first, soonest = k, within
			}
		}
	}
	if count < 2 || soonest > inTurn+EvictionInterval || !p.hurts(count) || p.hurts(1) && p.Load.Usual < 1+p.Load.Spare {
		return all
	}
	return append(all, p.forStarved(first, reclaim.Soon))
}

// forOverdraft brings the containers' requests within three times the idle cores, in a pool that does not overcommit.
func (p *plan) forOverdraft(all []reclaim.Demand) []reclaim.Demand {
	if p.Load.Span == 0 { // Nothing has been read since a gap.
		return all
	}
	most := milli(3 * p.Load.SurelyIdle())
	if p.sharing.Overcommits() || max(reclaim.Allocated(p.containers).CPU, milli(p.offers.offered)) <= most && p.breaker.debt == 0 {
		p.borneAt = p.now
	}
	d := reclaim.Demand{Size: requestedCPU, Keep: grant.Resources{CPU: most * 5 / 6}, Within: mostOverdrawn - p.now.Sub(p.borneAt)}
	if d.Within > inSight {
		return all
	}
	d.Why = func() container.End { return p.forCPU("had long left under a third of batch's requests") }
	return append(all, d)
}

// forLease brings batch down to what one batch of kills can free, while all of it may soon have to go.
func (p *plan) forLease(all []reclaim.Demand) []reclaim.Demand {
	most := p.bearable()
	if p.orders.Deadline == Expiring { // There would be no time to wait out a rise in the load.
		most = p.Budget
	}
	if p.orders.Deadline == Renewed || p.Cost <= most {
		return all
	}
	return append(all, p.ForEmptying(growUpTo*most))
}

// forNotices demands the containers that the agent is about to kill: those that have had notice, and all if the lease is about to fade.
func (p *plan) forNotices() []reclaim.Demand {
	const readings = "the services had no core to spare, so every kill that was near was made at once"
	all := []reclaim.Demand{{
		Size: reclaim.Request.If(p.doomed), // Its first reason stands.
		Why:  func() container.End { return container.End{Reason: container.ReclaimedCPU, Detail: readings} },
	}}
	if p.orders.Deadline == Expiring {
		all = append(all, reclaim.Demand{Size: reclaim.Request, Why: func() container.End {
			return container.End{Reason: container.LeaseExpired, Detail: "the node's grant was not being renewed; " + readings}
		}})
	}
	return all
}

func (p *plan) forCPU(finding string) container.End {
	detail := fmt.Sprintf("services used %.1f of %.0f cores, and %s%s", p.Load.Used, p.Load.Capacity, finding, p.orders.Blame())
	return container.End{Reason: container.ReclaimedCPU, Detail: detail}
}

func only(id container.ID) reclaim.Size {
	return reclaim.Request.If(func(k *host.Container) bool { return k.ID == id })
}

func requestedCPU(k *host.Container) grant.Resources { return grant.Resources{CPU: k.Request.CPU} }
