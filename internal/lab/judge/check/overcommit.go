package check

import (
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/history"
)

const (
	// A grant may admit overcommitTimes/overcommitPer times the idle CPU.
	overcommitTimes, overcommitPer = 5, 2
	// reactionSteps is how long a node may take to close its grant, as it has for any demand.
	reactionSteps = int(RestoreWithin / history.StepLength)
	// starvedBefore is how long a container must get nothing, for a minute to show under a third. It counts as held since then.
	starvedBefore = 40 * time.Second
)

// overcommit is the state of the checks for a pool that overcommits CPU.
type overcommit struct {
	idle        [reactionSteps]grant.MilliCPU // In each of the last steps.
	steps       int
	slowSteps   int // Those in a row in which the containers got under a third of their requests.
	calmSeconds int // Those in a row in which services used under two thirds of the node.
	heldSeconds int // Those in a row that ended a minute with under a third.
}

// Calm reports whether services that leave so much idle use under two thirds of the node.
func (n *Node) Calm(idle grant.MilliCPU) bool { return cpuFactor*idle > n.capacity.CPU }

// MayLend returns the most CPU that a grant may admit, while services leave so much idle.
func (n *Node) MayLend(idle grant.MilliCPU) grant.MilliCPU {
	if n.overcommits() {
		return idle * overcommitTimes / overcommitPer
	}
	return idle
}

func (n *Node) overcommits() bool { return n.run.Sharing.Overcommits() }

func (o *overcommit) step(s *history.Step, occupied bool) {
	o.idle[o.steps%reactionSteps] = s.Idle.CPU
	o.steps++
	lasted(&o.slowSteps, occupied && millionths(s.Speed) < leastSpeed, 0)
}

// checkOvercommit fires overlent for a start that no moment of the last 2 s had room for. It comes after the start is counted.
func (n *Node) checkOvercommit(e *history.Event) {
	o := &n.overcommit
	if !n.overcommits() || o.steps < reactionSteps {
		return
	}
	var idle grant.MilliCPU
	for _, then := range o.idle {
		idle = max(idle, then)
	}
	if allocated := n.grant.allocated.CPU; allocated > n.MayLend(idle) {
		n.violate(Overlent, e.At, "%q took allocations to %v cores, and at most %v had been idle for 2 s", e.ID, allocated, idle)
	}
	if o.slowSteps > reactionSteps && n.OnSqueezedStart != nil {
		n.OnSqueezedStart(e.At)
	}
}

// countSecond takes the mean idle CPU of a second, and whether the minute that it ends was under a third for the node's containers.
func (n *Node) countSecond(at time.Duration, idle grant.MilliCPU, starved bool) {
	o := &n.overcommit
	lasted(&o.calmSeconds, n.Calm(idle), 0)
	if lasted(&o.heldSeconds, starved, 0); starved && n.OnHeld != nil {
		n.OnHeld(at, min(starvedBefore+time.Duration(o.heldSeconds)*time.Second, at-n.lives.running[0].startedAt))
	}
}

// owesThird reports whether each container was owed a third of its request over the whole of the last minute.
func (n *Node) owesThird() bool {
	return !n.overcommits() || n.overcommit.calmSeconds >= stepsPerMinute/stepsPerSecond
}

// starved records a container that did not get what it was owed. That breaks a promise only where CPU is not overcommitted.
func (n *Node) starved(at time.Duration, format string, args ...any) {
	if !n.overcommits() {
		n.violate(Overlent, at, format, args...)
	} else if n.OnStarved != nil {
		n.OnStarved(at)
	}
}
