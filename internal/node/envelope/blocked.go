package envelope

import (
	"slices"
	"time"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
)

// This file has the rules for a new service, whose start a hook blocks until it has its room.

// makeRoom returns the victims that the service must wait for. A start that has to wait begins in a violation, and nothing is
// known yet of its load. So nothing may be left that could force another kill in that violation.
//
// If an earlier violation has too little time left, it returns no victims, and reports that they are put off.
func (v *view) makeRoom(due, waiting []reclaim.Victim) (victims []reclaim.Victim, putOff bool) {
	victims = slices.Concat(due, v.wanted(waiting))
	if !v.past.boosted { // Once victims are under way, each later one would make the wait longer.
		victims = v.with(victims, v.forNotices()...)
	}
	mustWait := v.inViolation() || v.dyingWith(victims).killed > 0
	if mustWait {
		victims = v.with(victims, v.node.ForAnySurge())
	}
	victims = v.withAllIfBrief(victims)

	harm, freeing := v.slowWith(victims), v.tolerance.TimeToFree(v.dyingWith(victims).batch)
	tooLong := v.inViolation() && harm > max(0, v.timeLeft())
	hookCanWait := v.breaker.violation.last.Add(reclaim.Calm+max(harm, freeing+host.Step)) <= v.memory.BlockedAt.Add(host.LongestHold)
	if len(victims) > 0 && !v.node.RunningOut && tooLong && hookCanWait {
		return nil, true
	}
	return victims, false
}

// withAllIfBrief adds the containers that would be spared, if that is what makes the wait brief, and hurts nobody.
func (v *view) withAllIfBrief(victims []reclaim.Victim) []reclaim.Victim {
	wait := BriefBlock - v.now.Sub(v.memory.BlockedAt)
	if wait <= 0 || v.dyingWith(victims).killed == 0 || v.mayStartIn(max(0, wait-host.Step/2), victims) {
		return victims
	}
	all := v.with(victims, v.node.ForBlockedStart())
	if v.mayStartIn(wait+host.Step, all) && !v.violates(v.dyingWith(all).batch.Busy) {
		return all
	}
	return victims
}

// mustBlock reports whether the service must go on waiting.
func (v *view) mustBlock(p *plan, d dying) bool {
	// A service that was let go sooner would start behind what the victims had queued. The agent and the keeper don't know
	// each other's backlog, but both see a machine with no core left.
	machineIsFull := v.breaker.tripped(v.now) && v.load.Unused() < v.load.Needs.Spare/2
	loadIsUnknown := !v.load.Known() && v.sample.BatchCPU > 0
	backlogRemains := v.past.blocked && v.breaker.backlog > 0
	if machineIsFull || loadIsUnknown || backlogRemains || p.putOff {
		return true
	}
	hasItsRoom := v.node.Fitted() && d.killed == 0 && (d.batch.Count == 0 || !v.past.blocked)
	if hasItsRoom {
		return false
	}
	// A service takes time to fault its memory in, and the last victims need only stay ahead of it.
	underWay := v.past.boosted && len(p.victims) == 0 && v.node.Flowing() && v.breaker.backlog == 0
	tooManyVictims := v.now.Sub(v.memory.BlockedAt) < BriefBlock-host.Step/4 && d.batch.OneCoreEach() > max(1, v.tolerance.LeastIdle)
	return !underWay || tooManyVictims || !v.mayStartIn(0, nil)
}

// mayStartIn reports whether the service could be let go after so long, ahead of the last of the victims' memory.
func (v *view) mayStartIn(wait time.Duration, chosen []reclaim.Victim) bool {
	lost, from := v.node.LostAfterRelease(wait, chosen)
	spent := max(reclaim.Recovery-v.timeLeft(), v.now.Sub(v.memory.BlockedAt)) + from
	return lost <= v.tolerance.Budget-v.tolerance.LeastIdle.For(spent)
}
