package check

import (
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/history"
)

const (
	// The amount must fit the machine's idle memory, and three times its idle CPU, within these many steps.
	memorySteps = int(2 * time.Second / history.StepLength)
	cpuSteps    = int(time.Minute / history.StepLength)
	cpuFactor   = 3
	leastSpeed  = fullSpeed / cpuFactor
)

// bounds is the state of the over_grant checks that run at each step.
type bounds struct {
	peak grant.Resources // The most that the grant allowed at any time in this step.
	// dying is what is still held by containers that were stopped in time after a pause. It is excused until goneBy.
	dying  grant.Resources
	goneBy time.Duration

	readings readings

	overAllocated latch
	// How many steps in a row each has lasted.
	overUsed, overMemory, overCPU int
}

// lasted counts the steps in a row for which a state has held, and reports when they first pass the limit.
func lasted(steps *int, holds bool, limit int) bool {
	if !holds {
		*steps = 0
		return false
	}
	*steps++
	return *steps == limit+1
}

// checkWithinGrant fires over_grant when allocations, or what batch uses, pass the grant's amount.
func (n *Node) checkWithinGrant(s *history.Step) {
	g, b := &n.grant, &n.bounds
	left := g.left(s.At)
	dying := b.dying
	if s.At > b.goneBy {
		dying = grant.Resources{}
	}
	allowed := b.peak.Max(left).Add(dying)
	b.peak = left.Add(dying)
	if n.waking(s.At - history.StepLength) {
		b.peak = b.peak.Max(g.allocated)
		return
	}
	if held := g.allocated.Sub(dying); b.overAllocated.rises(!held.Fits(left)) {
		n.violate(OverGrant, s.At, "allocations were %v, and the amount %v; %s", held, left, g.describeLease(s.At))
	}
	patience := 0
	if n.run.IsReal(n.index) {
		patience = misdatedSteps
		n.checkReading(s, allowed)
	}
	if lasted(&b.overUsed, !s.Batch.Fits(allowed), patience) {
		n.violate(OverGrant, s.At, "batch used %v, and the amount was %v", s.Batch, allowed)
	}
}

// checkAmountFitsMachine fires over_grant when the amount stays above what the machine can give. The amount is at
// least what the node would admit by, and at least what it has admitted.
func (n *Node) checkAmountFitsMachine(s *history.Step, honoured grant.Resources) {
	b, amount := &n.bounds, honoured.Max(n.grant.allocated)
	if lasted(&b.overMemory, amount.Memory > s.Idle.Memory, memorySteps) {
		n.violateUnlessStarved(OverGrant, s.At, "for over 2 s the amount held more memory than the services left: target %v, allocated %v, idle %v",
			honoured.Memory, n.grant.allocated.Memory, s.Idle.Memory)
	}
	if n.overcommits() { // The containers' patience bounds what is already there.
		amount.CPU = honoured.CPU
	}
	if lasted(&b.overCPU, amount.CPU > cpuFactor*n.countsAsIdle(s.Idle.CPU), cpuSteps) {
		n.violateUnlessStarved(OverGrant, s.At, "for over 60 s the amount held over three times the idle cores: target %v, allocated %v, idle %v",
			honoured.CPU, n.grant.allocated.CPU, s.Idle.CPU)
	}
}

// view is the node as the scheduler sees it.
type view struct {
	held      bool
	amount    grant.Resources
	allocated grant.Resources // Acknowledged, and not yet reported ended.
	over      latch
}

// checkSchedulersView fires over_grant when the scheduler holds an amount that its containers don't fit.
func (n *Node) checkSchedulersView(at time.Duration) {
	if v := &n.view; v.over.rises(v.held && !v.allocated.Fits(v.amount)) {
		n.violate(OverGrant, at, "in the scheduler's view allocations were %v, and the amount %v", v.allocated, v.amount)
	}
}

const (
	stepsPerSecond = int(time.Second / history.StepLength)
	stepsPerMinute = 60 * stepsPerSecond
	// overlentShare is the part of the machine by which the target may average more than what is idle.
	overlentShare = 20
)

// minuteWindow sums the last minute for which the agent ran without a break. It slides by the second.
type minuteWindow struct {
	steps   int
	second  sums // So far.
	total   sums
	seconds [60]sums

	overlent, starved latch
}

type sums struct {
	excess         grant.Resources // The honoured target less what was idle.
	idle, lendable grant.MilliCPU
	speed          int64 // In millionths.
}

// checkOverlent fires overlent when a whole minute shows a target above the idle capacity, or a starved container.
func (n *Node) checkOverlent(s *history.Step, honoured grant.Resources) {
	if n.condition != history.Healthy {
		return
	}
	w := &n.minute
	w.second = sums{w.second.excess.Add(honoured.Sub(s.Idle)), w.second.idle + s.Idle.CPU, w.second.lendable + n.MayLend(s.Idle.CPU), w.second.speed + millionths(s.Speed)}
	n.countPauses(s, w.steps)
	if w.steps++; w.steps%stepsPerSecond != 0 {
		return
	}
	oldest := &w.seconds[w.steps/stepsPerSecond%len(w.seconds)]
	w.total = sums{w.total.excess.Add(w.second.excess).Sub(oldest.excess), w.total.idle + w.second.idle - oldest.idle,
		w.total.lendable + w.second.lendable - oldest.lendable, w.total.speed + w.second.speed - oldest.speed}
	*oldest, w.second = w.second, sums{}
	if w.steps < stepsPerMinute {
		return
	}
	excess := w.total.excess
	excess.CPU -= w.total.lendable - w.total.idle
	mean := excess.Scale(1 / float64(stepsPerMinute))
	if w.overlent.rises(!mean.Fits(n.capacity.Scale(1.0 / overlentShare))) {
		n.violateUnlessStarved(Overlent, s.At, "over the last minute the honoured target averaged %v more than may be lent", mean.Max(grant.Resources{}))
	}
	if n.overcommits() { // The minimum share is then a guard, which checkShares counts.
		return
	}
	// A container makes no progress in its first step, so its minute starts after that.
	running, speed := n.lives.running, w.total.speed/int64(stepsPerMinute)
	if w.starved.rises(speed < leastSpeed && len(running) > 0 && s.At-running[0].startedAt >= time.Minute+history.StepLength) {
		n.violate(Overlent, s.At, "over the last minute %q got %.3f of its request", running[0].id, float64(speed)/1e6)
	}
	if !w.starved {
		n.checkPausedGetMinShare(s.At)
	}
}
