package check

import (
	"math"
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
	// mostSpare is the most cores that services need beyond their use.
	mostSpare = 2 * grant.Core
)

// overcommit is the state of the checks for a pool that overcommits CPU. Unlike the minuteWindow, it runs on while the
// agent is down, or each restart would give the node's containers a new patience.
type overcommit struct {
	steps  int
	idle   [reactionSteps]grant.MilliCPU // In each of the last steps.
	speeds [2 * reactionSteps]int64      // Likewise, in millionths, with the newest last.
	// withheld is the same for what batch got less than it was due. See [Node.due].
	withheld [2 * reactionSteps]grant.MilliCPU
	// Steps in a row in which the node had containers, and in which they got under a third of their requests.
	occupiedSteps, slowSteps int
	calmSteps                int // Likewise, in which the services used under two thirds of the node.

	doubtful []doubtfulStart // In the step that has yet to be recorded.

	secondIdle grant.MilliCPU // The sum over this second's steps.
	agentDown  bool           // In any of them.

	ushersGone bool // The node is then judged as one that has none.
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
		return n.countsAsIdle(idle) * overcommitTimes / overcommitPer
	}
	return idle
}

// countsAsIdle returns the cores that a grant's bounds go by. With ushers, a node that overcommits may count on the root of its cores.
func (n *Node) countsAsIdle(idle grant.MilliCPU) grant.MilliCPU {
	if !n.hasUshers() || !n.overcommits() {
		return idle
	}
	return max(idle, grant.MilliCPU(math.Sqrt(float64(n.capacity.CPU*grant.Core))))
}

// due returns the least CPU that a rule must give batch while containers are slow, if it is not to be the cause. That is half of the cores
// that no service could need spare, and with ushers also a tenth of the ceiling. Without them, a thread gets a third of a core only
// while the services leave over 0.26 of the node.
func (n *Node) due(s *history.Step) grant.MilliCPU {
	plainly := (s.Idle.CPU - mostSpare) / 2
	switch {
	case n.hasUshers():
		return max(plainly, s.Ceiling/10)
	case 100*s.Idle.CPU > 28*n.capacity.CPU:
		return plainly
	}
	return 0
}

// withholds reports whether batch got less than it was due, over some steps.
func withholds(steps []grant.MilliCPU) bool {
	var sum grant.MilliCPU
	for _, cpu := range steps {
		sum += cpu
	}
	return sum > 0
}

func (n *Node) hasUshers() bool { return n.ushered && !n.overcommit.ushersGone }

func (n *Node) overcommits() bool { return n.run.Sharing.Overcommits() }

func (n *Node) stepOvercommit(s *history.Step) {
	if !n.overcommits() {
		return
	}
	o, speed, occupied := &n.overcommit, millionths(s.Speed), len(n.lives.running) > 0
	n.checkDoubtfulStarts(s.Idle.CPU)
	o.ushersGone = n.faults.now.Load().ushersGone(n.index, s.At)
	o.idle[o.steps%reactionSteps] = s.Idle.CPU
	copy(o.speeds[:], o.speeds[1:])
	o.speeds[len(o.speeds)-1] = speed
	copy(o.withheld[:], o.withheld[1:])
	o.withheld[len(o.withheld)-1] = n.due(s) - s.Batch.CPU
	lasted(&o.occupiedSteps, occupied, 0)
	lasted(&o.slowSteps, occupied && speed < leastSpeed, 0)
	lasted(&o.calmSteps, n.Calm(s.Idle.CPU), 0)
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
	var longest, unearned time.Duration
	withheld := withholds(n.overcommit.withheld[2*reactionSteps-stepsPerSecond:])
	for _, l := range n.lives.running {
		l.share.endSecond(owed, withheld)
		if l.share.starved.rises(l.share.shortWhenOwed()) && n.OnStarved != nil {
			n.OnStarved(at)
		}
		longest = max(longest, l.share.held)
		unearned = max(unearned, l.share.held-l.share.earned(n.run.Sharing.Patience))
	}
	if longest > 0 && n.OnHeld != nil {
		n.OnHeld(at, longest, unearned)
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
	// In a surge, a node with ushers goes only by whole minutes, unless its own rule is what slows them.
	stalls := slowOnAverage && withholds(o.withheld[:reactionSteps]) && withholds(o.withheld[reactionSteps:])
	mayBeSlow := n.hasUshers() && o.calmSteps < len(o.speeds) && !stalls
	return (o.slowSteps > reactionSteps || slowOnAverage) && !mayBeSlow || slices.ContainsFunc(n.lives.running, func(l *life) bool { return l.share.stillHeld() })
}
