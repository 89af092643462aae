package check

import (
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/history"
)

const (
	// A grant may admit overcommitTimes/overcommitPer times the idle CPU.
	overcommitTimes, overcommitPer = 5, 2
	// reactionSteps is how long a node may take to close its grant, as it has for any demand.
	reactionSteps = int(RestoreWithin / history.StepLength)
)

// overcommit is the state of the checks for a pool that overcommits CPU. Unlike the minuteWindow, it runs on while the
// agent is down, or each restart would give the node's containers a new patience.
type overcommit struct {
	steps  int
	idle   [reactionSteps]grant.MilliCPU // In each of the last steps.
	speeds [2 * reactionSteps]int64      // Likewise, in millionths, with the newest last.
	// Steps in a row in which the node had containers, and in which they got under a third of their requests.
	occupiedSteps, slowSteps int

	doubtful []doubtfulStart // In the step that has yet to be recorded.

	secondIdle grant.MilliCPU // The sum over this second's steps.
	agentDown  bool           // In any of them.
}

// doubtfulStart is one that no earlier step had room for. The step in which it came may show that a service had just left.
type doubtfulStart struct {
	id              container.ID
	at              time.Duration
	allocated, idle grant.MilliCPU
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

func (n *Node) stepOvercommit(s *history.Step) {
	if !n.overcommits() {
		return
	}
	o, speed, occupied := &n.overcommit, millionths(s.Speed), len(n.lives.running) > 0
	n.checkDoubtfulStarts(s.Idle.CPU)
	o.idle[o.steps%reactionSteps] = s.Idle.CPU
	copy(o.speeds[:], o.speeds[1:])
	o.speeds[len(o.speeds)-1] = speed
	lasted(&o.occupiedSteps, occupied, 0)
	lasted(&o.slowSteps, occupied && speed < leastSpeed, 0)
	for _, l := range n.lives.running {
		l.share.step(speed, l.pauses.until(s.At))
	}
	o.secondIdle += s.Idle.CPU
	o.agentDown = o.agentDown || n.condition != history.Healthy
	if o.steps++; o.steps%stepsPerSecond == 0 {
		n.checkShares(s.At, !o.agentDown && n.Calm(o.secondIdle/grant.MilliCPU(stepsPerSecond)))
		o.secondIdle, o.agentDown = 0, false
	}
}

// checkShares ends a second, in which the node's containers were owed a third of their requests or nothing.
func (n *Node) checkShares(at time.Duration, owed bool) {
	var longest time.Duration
	for _, l := range n.lives.running {
		l.share.endSecond(owed)
		if l.share.starved.rises(l.share.shortWhenOwed()) && n.OnStarved != nil {
			n.OnStarved(at)
		}
		longest = max(longest, l.share.held)
	}
	if longest > 0 && n.OnHeld != nil {
		n.OnHeld(at, longest)
	}
}

// checkOvercommit notes a start that no step of the last 2 s had room for. It comes after the start is counted.
func (n *Node) checkOvercommit(e *history.Event) {
	o := &n.overcommit
	if o.steps < reactionSteps {
		return
	}
	if idle, allocated := slices.Max(o.idle[:]), n.grant.allocated.CPU; allocated > n.MayLend(idle) {
		o.doubtful = append(o.doubtful, doubtfulStart{e.ID, e.At, allocated, idle})
	}
	if n.squeezed() && n.OnSqueezedStart != nil {
		n.OnSqueezedStart(e.At)
	}
}

// checkDoubtfulStarts fires overlent for those that their own step, in which so much was idle, had no room for either.
func (n *Node) checkDoubtfulStarts(idle grant.MilliCPU) {
	for _, s := range n.overcommit.doubtful {
		if s.allocated > n.MayLend(idle) {
			n.violate(Overlent, s.at, "%q took allocations to %v cores, and at most %v had been idle for 2 s", s.id, s.allocated, max(s.idle, idle))
		}
	}
	n.overcommit.doubtful = nil
}

// squeezed reports whether admitted work is short of its minimum share, and the node has had the time to see that. The means are
// there so that one fast step does not excuse the 2 s after it.
func (n *Node) squeezed() bool {
	o := &n.overcommit
	slowOnAverage := o.occupiedSteps >= len(o.speeds) && underMinShare(o.speeds[:reactionSteps]) && underMinShare(o.speeds[reactionSteps:])
	return o.slowSteps > reactionSteps || slowOnAverage || slices.ContainsFunc(n.lives.running, func(l *life) bool { return l.share.stillHeld() })
}
