package envelope

import (
	"fmt"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/headroom"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/internal/node/unit"
)

// demands returns what every rule needs back from batch, given the excesses and the planner's orders.
func (v *view) demands(excesses []reclaim.Demand, asked *Orders) []reclaim.Demand {
	all := append(v.node.Needs(nil), excesses...)
	all = v.forPlanner(all, asked.Evict)
	all = v.forStarvation(all, asked.Blame())
	all = v.forPatience(all, asked.Blame())
	all = v.forOverdraft(all, asked.Blame())
	all = v.forOperator(all)
	return v.node.ForTimetable(all, v.timetable)
}

// excesses returns the demands that bring batch back within the services' tolerance, and notes when there were none.
// That tolerance is for the next surge, so to restore it during one would only add to its cost.
func (e *Envelope) excesses(v *view) []reclaim.Demand {
	blocked := v.memory.StartBlocked
	mayBeAsleep := !v.load.Known() // A first reading can't tell which tolerance applies.
	inASurge := v.node.RunningOut || v.past.boosted
	latelyHurt := v.inViolation() || v.now.Sub(v.past.killedAt) < reclaim.EvictionInterval
	catchingUp := v.breaker.backlog > 0 || latelyHurt && v.violates(1)
	if !blocked && (mayBeAsleep || inASurge || catchingUp) {
		return nil
	}
	excesses := v.node.Excesses(nil)
	if len(excesses) == 0 || e.past.withinAt == 0 {
		e.past.withinAt = v.now
	}
	slight := v.atRisk < slightExcess*v.tolerance.Budget && v.tolerance.BearsEach(v.node.All)
	mayMendItself := slight && v.now.Sub(e.past.withinAt) < reclaim.EvictionInterval && !v.surges.wary(v.now) // An exit or a collapse may do that.
	if !blocked && mayMendItself {
		return nil
	}
	return excesses
}

// forPlanner turns the planner's evictions into demands. They are dropped while the services are recovering, or other kills are due.
func (v *view) forPlanner(all []reclaim.Demand, asked []Eviction) []reclaim.Demand {
	recovering := v.inViolation() || v.sinceKills() < reclaim.CatchUp+reclaim.Calm
	// With under half of its reserve free, a node counts as running out even once nothing grows. Only the planner's kills end that.
	stillGrowing := v.memory.Grown(reclaim.EvictionInterval) > max(0, v.memory.Free)
	otherKillsAreDue := v.memory.StartBlocked || v.node.RunningOut && (recovering || stillGrowing)
	wouldProlong := recovering && v.violates(1)
	if v.breaker.tripped(v.now) || otherKillsAreDue || wouldProlong {
		return all
	}
	// When memory is about to run out, the containers that fit in unrequested memory are skipped. The budget does not cover killing them.
	skipSpared := v.memory.RunsOutWithin(reclaim.EvictionInterval)
	for _, e := range asked {
		d := reclaim.Demand{Size: only(e.ID), Within: reclaim.Soon, Notice: e.Within, Why: func() container.End { return e.Why }}
		if skipSpared {
			d.Only = v.node.Exposed
		}
		all = append(all, d)
	}
	return all
}

// forStarvation demands each container that has been short of CPU for too long, or soon will have been.
func (v *view) forStarvation(all []reclaim.Demand, blame string) []reclaim.Demand {
	needsSeveralBatches := v.node.Cost > v.perBatch()
	mayHaveToGoEarly := v.node.Cost+v.atRisk > v.tolerance.Budget || v.inViolation() || v.memory.StartBlocked || len(all) > 0
	var ahead time.Duration // In other cases, only the containers that are due matter.
	if needsSeveralBatches {
		ahead = inSight
	} else if mayHaveToGoEarly {
		ahead = 2 * reclaim.EvictionInterval
	}
	for i := range v.containers {
		k := &v.containers[i]
		if within := v.cpuDeadline(k); within < ahead && k.Phase < host.Dying {
			all = append(all, v.forStarved(k, within, blame))
		}
	}
	return all
}

func (v *view) forStarved(k *host.Container, within time.Duration, blame string) reclaim.Demand {
	return reclaim.Demand{Size: only(k.ID), Within: within, Notice: v.noticeDue(k), Why: func() container.End {
		return v.whyCPU(v.starvedFinding(k) + blame)
	}}
}

// forPatience lets containers whose patience will end together go a little early, one at a time. The services are busy then, and
// would feel them all at once.
func (v *view) forPatience(all []reclaim.Demand, blame string) []reclaim.Demand {
	if !v.sharing.Overcommits() || v.node.Urgent() || v.inViolation() || v.dyingWith(nil).batch.Count > 0 {
		return all
	}
	var first *host.Container
	var count int
	var inTurn time.Duration // They would take so long to go one after another.
	soonest := staggerWithin
	turn := func(k *host.Container) time.Duration {
		return reclaim.PagesOf(k).Cost().On(v.idlePace(v.breaker.idle)) + 2*host.Step
	}
	for i := range v.containers {
		k := &v.containers[i]
		justWarned := v.outOfPatience(k) && v.now.Sub(k.Since) < turn(k) // Notices must be as far apart as the kills.
		if justWarned {
			return all
		}
		if within := v.cpuDeadline(k); within < staggerWithin && k.Phase < host.Dying && !warnedForCPU(k) {
			count, inTurn = count+1, inTurn+turn(k)
			if within < soonest {
				first, soonest = k, within
			}
		}
	}
	timeToBegin := count >= 2 && soonest <= inTurn+reclaim.EvictionInterval
	evenOneHurts := v.violates(1) && v.load.Usual < 1+v.load.Needs.Spare
	if !timeToBegin || !v.violates(unit.Cores(count)) || evenOneHurts {
		return all
	}
	return append(all, v.forStarved(first, reclaim.Soon, blame))
}

// mostRequested returns the CPU that containers may request for good, in a pool that does not overcommit.
func mostRequested(l *headroom.Load) grant.MilliCPU {
	return (overdraftFactor * l.SurelyIdle()).Milli()
}

// noteOverdraft notes when the containers' requests, and the offer, were last within that.
func (e *Envelope) noteOverdraft(in *Inputs) {
	within := max(reclaim.Allocated(in.Containers).CPU, e.offers.offered.Milli()) <= mostRequested(&e.Load) && e.breaker.backlog == 0
	if e.Load.Known() && (in.Sharing.Overcommits() || within) {
		e.past.borneAt = in.Sample.At
	}
}

// forOverdraft brings the requests back within that, before they have been too large for a minute.
func (v *view) forOverdraft(all []reclaim.Demand, blame string) []reclaim.Demand {
	within := mostOverdrawn - v.now.Sub(v.past.borneAt)
	if !v.load.Known() || within > inSight {
		return all
	}
	return append(all, reclaim.Demand{
		Size: requestedCPU, Keep: grant.Resources{CPU: mostRequested(v.load) * 5 / 6}, Within: within,
		Why: func() container.End { return v.whyCPU("had long left under a third of batch's requests" + blame) },
	})
}

// forOperator brings batch down to what one batch of kills can free, while an operator's deadline may take all of it.
func (v *view) forOperator(all []reclaim.Demand) []reclaim.Demand {
	if v.deadline == Renewed || v.timetable.Begun() || v.node.Cost <= v.bearable() {
		return all
	}
	return append(all, v.node.ForEmptying(reclaim.FillShare*v.bearable()))
}

// forNotices demands the containers that the agent is about to kill: those that have had notice, and all if the lease is about to fade.
func (v *view) forNotices() []reclaim.Demand {
	const readings = "the services had no core to spare, so every kill that was near was made at once"
	all := []reclaim.Demand{{
		Size: reclaim.Request.If(v.terminating), // The agent keeps the reason of the notice.
		Why:  func() container.End { return container.End{Reason: container.ReclaimedCPU, Detail: readings} },
	}}
	if v.deadline == Expiring {
		all = append(all, reclaim.Demand{Size: reclaim.Request, Why: func() container.End {
			return container.End{Reason: container.LeaseExpired, Detail: "the node's grant was not being renewed; " + readings}
		}})
	}
	return all
}

func (v *view) whyCPU(finding string) container.End {
	detail := fmt.Sprintf("services used %.1f of %.0f cores, and %s", v.load.Used, v.load.Capacity, finding)
	return container.End{Reason: container.ReclaimedCPU, Detail: detail}
}

func only(id container.ID) reclaim.Size {
	return reclaim.Request.If(func(k *host.Container) bool { return k.ID == id })
}

func requestedCPU(k *host.Container) grant.Resources { return grant.Resources{CPU: k.Request.CPU} }
