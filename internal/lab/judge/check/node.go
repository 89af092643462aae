package check

import (
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/history"
)

const (
	// wakeGrace is how long a machine that wakes from a pause has to stop what it may no longer run.
	wakeGrace = 200 * time.Millisecond
	// leastCoverage is the share of a node's time up that its steps must cover for the checks to count.
	leastCoverage = 0.95
	// never is a time before any run.
	never = -history.Forever / 2
)

// Node judges one node. It takes the node's own record in order. It takes the scheduler's events about the node
// in their order too, each only once the node's own record has reached that time.
type Node struct {
	// OnDisturbance, if set, is told of each restore disturbance as it ends.
	OnDisturbance func(r Resource, end, length time.Duration)
	// In a pool that overcommits CPU, OnStarved is told of each container that gets under a third of its request over a minute in
	// which the node was calm, but for spikes. OnHeld is told each second the longest that a container has been held under its
	// third, and the most by which that has passed what its work earns it. OnSqueezedStart is told of each start beside work that had been short of its minimum share for 2 s.
	OnSqueezedStart func(at time.Duration)
	OnStarved       func(at time.Duration)
	OnHeld          func(at, length, unearned time.Duration)

	run      *history.Run
	index    int
	capacity grant.Resources
	ushered  bool
	faults   *Faults
	found    Findings

	condition  history.Condition
	stoppedAt  time.Duration // When the machine last paused or lost power.
	wokeAt     time.Duration // When it last woke from a pause.
	unlinkedAt time.Duration // When it last lost a link.
	down       time.Duration // How much of the run's duration it was stopped for.
	steps      int64

	grant        nodeGrant
	bounds       bounds
	minute       minuteWindow
	overcommit   overcommit
	disturbances []disturbance
	withholding  withholding
	lives        lives
	view         view
	starvation   starvation
}

// NewNode returns the judge of one node of the run.
func NewNode(run *history.Run, node int, faults *Faults) *Node {
	group, _ := run.GroupOf(node)
	return &Node{
		run: run, index: node, capacity: run.Groups[group].Capacity, ushered: run.Groups[group].Ushered, faults: faults, wokeAt: never, unlinkedAt: never,
		grant: nodeGrant{leaseStart: never},
		lives: lives{open: map[container.ID]*life{}, past: newRecent[fate](pastOnNode)},
	}
}

func (n *Node) violate(name Name, at time.Duration, format string, args ...any) {
	n.found.add(name, n.index, at, format, args...)
}

// Step takes one step of the machine.
func (n *Node) Step(s *history.Step) {
	if s.At > 0 && s.At <= n.run.Duration {
		n.steps++
	}
	honoured := n.Honoured(s.At)
	n.stepOvercommit(s)
	n.checkRestore(s)
	n.checkWithheld(s)
	n.checkWithinGrant(s)
	n.checkAmountFitsMachine(s, honoured)
	n.checkOverlent(s, honoured)
	n.checkLeaseCoversWork(s.At)
}

// Event takes an event of the machine or of its link.
func (n *Node) Event(e *history.Event) {
	switch e.Kind {
	case history.Started:
		n.started(e)
	case history.Died:
		n.died(e)
	case history.Gone:
		n.gone(e)
		n.withholding.goneAt = e.At
	case history.Suspended, history.Resumed:
		n.paused(e)
	case history.Changed:
		n.changed(e)
	case history.Welcomed:
		n.grant.welcomed(e)
	case history.Reported:
		n.grant.reported(e)
		n.follow(e.At)
	case history.Granted:
		n.granted(e)
	case history.Ordered:
		n.grant.orders = append(n.grant.orders, order{e.ID, e.Version})
	case history.Unlinked:
		if n.grant.linked {
			n.unlinkedAt = e.At
		}
		n.grant.linked = false
		n.follow(e.At)
	case history.Stalled:
		n.starvation.note(e.Unread)
	default:
	}
}

// Scheduler takes an event of the scheduler that names this node, or none.
func (n *Node) Scheduler(e *history.Event) {
	switch e.Kind {
	case history.Requested:
		n.requested(e)
	case history.Answered:
		n.answered(e)
	case history.Settled:
		n.settled(e)
	case history.Held:
		n.view.held, n.view.amount = true, e.Amount
		n.checkSchedulersView(e.At)
	case history.Forgot:
		n.view.held = false
	default:
	}
}

// Finish makes the checks that wait for the end of the run, and returns all that was found.
func (n *Node) Finish(end time.Duration) *Findings {
	n.endDisturbances(history.Forever)
	n.endWithholding(history.Forever)
	n.checkDoubtfulStarts(0)
	n.checkLost(end)
	n.judgeStarvation()
	if n.stopped() {
		n.down += n.within(end) - n.within(n.stoppedAt)
	}
	// A machine may lose a step each time that it stops, and a short run has few.
	up := n.run.Duration - n.down - time.Second
	if float64(time.Duration(n.steps)*history.StepLength) < leastCoverage*float64(up) {
		n.found.Unrecorded++
	}
	return &n.found
}

// Allocated returns the sum of the requests of the containers that are not gone.
func (n *Node) Allocated() grant.Resources { return n.grant.allocated }

func (n *Node) within(at time.Duration) time.Duration { return min(max(at, 0), n.run.Duration) }

func (n *Node) stopped() bool { return n.condition == history.Paused || n.condition == history.Off }

// waking reports whether the machine is paused, or still within its grace after a pause.
func (n *Node) waking(at time.Duration) bool {
	return n.condition == history.Paused || at <= n.wokeAt+wakeGrace
}

func (n *Node) changed(e *history.Event) {
	was, wasStopped := n.condition, n.stopped()
	n.condition = e.Condition
	switch {
	case n.stopped() && !wasStopped:
		n.stoppedAt = e.At
		n.checkDoubtfulStarts(0)
		n.endDisturbances(history.Forever)
		n.endWithholding(history.Forever)
	case wasStopped && !n.stopped():
		n.down += n.within(e.At) - n.within(n.stoppedAt)
	}
	if was == history.Paused && n.condition != history.Paused {
		n.wokeAt = e.At
		n.bounds.goneBy = e.At + RestoreWithin
		n.excuseDying()
	}
	if n.condition == history.Off {
		n.grant.linked, n.grant.leaseStart = false, never
	}
	if n.condition != history.Healthy {
		n.minute = minuteWindow{}
		n.forgetPauses()
	}
}
