package envelope

import (
	"slices"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/internal/node/unit"
)

// This file has the one case in which a kill is made before it is needed. An SLO violation is over only after a calm second, so
// a late kill could join two short slowdowns into one that is too long. During a violation, such kills are made at once.

// toLast is how long a new pace takes to show in [reclaim.Memory.Lasting]: the step that it began in, and the whole ones after it.
const toLast = (1 + reclaim.LastingSteps) * host.Step

// slowdown is an estimate of the violation that is under way.
type slowdown struct {
	idle unit.Cores // The services probably leave so many cores.
	// lastMoment is how long more harm could last, if it came at the last moment that still joins the violation.
	lastMoment time.Duration
	// sure says that the services are slow at this moment, or will be for the plan's victims.
	sure bool
	// hurting says that this is because of kills.
	hurting bool
}

// bringForward finds the kills that could be forced before the violation is over. If they would then make it last too long,
// it adds them to the plan, as far as they fit.
func (v *view) bringForward(p *plan, waiting []reclaim.Victim) {
	b, dying, left := &v.breaker, v.dyingWith(p.victims), v.timeLeft()
	idle, endsIn := max(b.idle-v.load.Noise/2, b.floor), b.violation.last.Sub(v.now)
	// The step of a jump shows the load as batch made it, and nobody knows how old an inherited violation is.
	unclear := v.load.Steady < 2 || b.violation.inherited
	if harm := v.slowFor(dying.batch, b.backlog, idle); harm > 0 {
		endsIn = harm - host.Step
	} else if unclear {
		return
	}
	s := slowdown{idle: idle, lastMoment: left - endsIn - joinWithin, sure: endsIn >= 0 && dying.batch.Count > 0, hurting: endsIn >= 0 && dying.killed > 0}

	certain := v.withCertain(p.victims, waiting)
	late := v.slowFor(reclaim.BatchOf(certain[len(p.victims):]), 0, idle)
	noRoomForABadStep := late > 0 && joinWithin+late+host.Step > left
	if noRoomForABadStep {
		p.stopBatch = true
	}
	if late == 0 || late <= s.lastMoment+host.Step { // They can wait until they are due.
		certain = certain[:len(p.victims)]
	}
	// More growth is only a risk. Kills against it are worth making only if the violation is sure, or its beginning is.
	all := certain
	if s.hurting || v.now.Sub(v.past.doubtedAt) <= toLast {
		all, p.doubted = v.withSteadyGrowth(all)
	}
	justJumped := v.load.Steady <= youngSteps && left > reclaim.Recovery-youngSteps*host.Step
	if s.sure || justJumped {
		var stop bool
		all, stop = v.forestall(all, s)
		p.stopBatch = p.stopBatch || stop
	}
	if len(all) <= len(p.victims) {
		return
	}
	if fitting := v.whatFits(p.victims, certain, all); len(fitting) > len(p.victims) {
		p.victims, p.boost, p.stopStarts = fitting, true, true
	}
}

// withCertain adds the victims that will fall due before the violation is over, whatever the services do.
func (v *view) withCertain(victims, waiting []reclaim.Victim) []reclaim.Victim {
	// The count of what a container was denied is up to DeniedAge old, so its deadline can leap by that much.
	near := v.timeLeft() + reclaim.Calm + host.DeniedAge
	certain := slices.Clone(victims)
	for _, k := range waiting {
		if k.For.Within < near && !slices.Contains(victims, k) {
			certain = append(certain, k)
		}
	}
	return reclaim.Choose(certain, v.containers, v.forNotices())
}

// whatFits returns all of some victims, if the violation could still end in time. Otherwise it returns as many as fit of those
// that are certain to go. Each list begins with the one before it.
func (v *view) whatFits(planned, certain, all []reclaim.Victim) []reclaim.Victim {
	left := v.timeLeft()
	over := v.slowWith(all) - left - host.Step
	if over <= 0 {
		return all
	}
	nearlyAllFit := over < 3*host.Step // A surge then has little left to add.
	if nearlyAllFit {
		certain = all
	}
	fitting := planned
	for _, k := range certain[len(planned):] {
		more := append(slices.Clone(fitting), k)
		harm := v.slowWith(more)
		// If its deadline falls within this violation anyway, to kill it now may end that sooner.
		endsSooner := k.For.Within < v.slowWith(fitting)+joinWithin && harm < k.For.Within+k.Cost().On(1)+host.Step
		if harm < left-host.Step || endsSooner {
			fitting = more
		}
	}
	return fitting
}

// forestall adds the victims that more growth of the services' memory could force, if that could then not be borne in the time left.
// It also reports whether batch must stop, so that no bad step makes the violation longer.
func (v *view) forestall(victims []reclaim.Victim, s slowdown) (all []reclaim.Victim, stopBatch bool) {
	trusted := v.surges.trusted(v.sharing, v.now) // Kills can follow any growth that the pool has stated.
	if trusted || !v.surgeTooLong(s, s.idle) {
		return victims, false
	}
	// The first steps after a jump say little of the load: they are few, and batch has made the services' work dearer in them.
	// A surge that comes so soon still has most of the time.
	early := v.timeLeft() > reclaim.Recovery-(youngSteps-2)*host.Step && v.load.Steady < youngSteps-1
	unsettled := !s.hurting && v.load.Steady <= youngSteps && v.breaker.backlog == 0
	if unsettled && (early || !v.surgeTooLong(s, max(s.idle, v.load.Idle))) {
		return victims, true
	}
	for _, share := range cheaperSurges { // Most of the cost is often in a few containers.
		some := v.with(victims, v.node.ForCheaperSurge(share))
		harm := v.slowFor(v.dyingWith(some).batch, v.breaker.backlog, s.idle)
		lastMoment := min(s.lastMoment, v.timeLeft()-harm+host.Step-joinWithin)
		few := 3*(len(some)-len(victims)) <= len(v.containers)
		if few && v.node.LostWithout(some) <= v.bearableIn(lastMoment, s.idle) {
			return v.withPresentGrowth(some), true
		}
	}
	return v.with(victims, v.node.ForAnySurge()), true
}

// surgeTooLong reports whether the worst surge, at the last moment of a violation, would make that last too long.
func (v *view) surgeTooLong(s slowdown, idle unit.Cores) bool {
	_, exceeded := v.node.ForSurge(v.bearableIn(s.lastMoment, idle))
	return exceeded
}

// withGrowth adds the victims that a growth would force before the violation is over.
func (v *view) withGrowth(victims []reclaim.Victim, growth func(time.Duration) grant.Bytes) []reclaim.Victim {
	return v.with(victims, v.node.ForMore(growth(v.timeLeft()+reclaim.Calm+lookAhead)))
}

// withSteadyGrowth is for growth that needs one kill after another, with no calm second between. It may yet stop, so those kills
// are made together only once they could wait no longer. A new pace is doubted, if they could still be made once it has lasted.
func (v *view) withSteadyGrowth(victims []reclaim.Victim) (_ []reclaim.Victim, doubted bool) {
	next := 2 * host.Step // The next kill comes so soon, and this is asked again then.
	for next < joinWithin && len(v.with(victims, v.node.ForGrowth(next))) == len(victims) {
		next += 2 * host.Step
	}
	all := v.withGrowth(victims, v.memory.Expected)
	canWait := v.timeLeft() - v.slowWith(all) - lookAhead
	if canWait >= next {
		return victims, false
	}
	if canWait >= toLast {
		sure := v.withGrowth(victims, v.memory.Lasting)
		return sure, len(sure) < len(all)
	}
	return all, false
}

// withPresentGrowth adds to a batch the victims of a growth that is under way, if all fit the time left. They would otherwise be a
// second batch, too soon after the first.
func (v *view) withPresentGrowth(some []reclaim.Victim) []reclaim.Victim {
	// Those kills follow at once anyway, and contend less if they are made in turn.
	followAtOnce := v.node.RunningOut || v.memory.Grown(time.Second) >= v.memory.Wanted
	if followAtOnce {
		return some
	}
	if all := v.withGrowth(some, v.memory.Lasting); v.slowWith(all) <= v.timeLeft() {
		return all
	}
	return some
}
