// Package retry has the rules by which the queue and the Kubernetes adapter treat work that was killed or refused: whose
// fault that was, how long the work waits, and what it needs of its next node. It keeps no state, since the queue stores a
// task's history, while the adapter has a new pod for each attempt.
package retry

import (
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/placement"
)

// OtherNodesPatience is how long refused work waits for a node that has not refused it, while none of those lends enough.
const OtherNodesPatience = placement.Recall

// AfterSignals returns an end by a signal as it counts, if it is the last of so many: in the end, as the work's own exit.
// A fault of the node is retried without limit, so work that signals itself would otherwise run for ever.
func AfterSignals(end container.End, deaths int) container.End {
	if deaths >= container.MaxSignalled {
		end.Reason = container.Exited
	}
	return end
}

const (
	// EarlyKill is the time from a start within which a kill for memory is early.
	EarlyKill = time.Minute
	// FirstBackoff is the wait after the second early kill in a row.
	FirstBackoff = 10 * time.Second
	// BackoffFactor is how many times longer each further wait is, up to lastBackoff.
	BackoffFactor = 8
	lastBackoff   = 6 * time.Hour

	// UnknownRun stands for the run time of a container whose start was not seen.
	UnknownRun time.Duration = -1
)

// Backoff returns how long work waits after a disruption that came so long after its start. due is the next that the work's
// last call returned, or zero.
func Backoff(end container.End, ran, due time.Duration) (wait, next time.Duration) {
	switch {
	case end.Cause == container.CauseFilledDisk: // Each try may kill all of a node's batch, however late it comes.
		wait = max(FirstBackoff, due)
		return wait, min(BackoffFactor*wait, lastBackoff)
	case end.Reason == container.NodeFault: // It says nothing of the work. Two that fill a disk together are named in turn.
		return 0, due
	case end.Reason != container.ReclaimedMemory && end.Reason != container.KernelOOM:
		return 0, 0
	case ran == UnknownRun:
		return 0, due
	case ran >= EarlyKill:
		return 0, 0
	}
	return due, min(max(FirstBackoff, BackoffFactor*due), lastBackoff)
}

// SmallPagesLife is how long work is held to a need of small pages. A program's memory may turn huge on one day and not on another.
const SmallPagesLife = 6 * time.Hour

// SmallPages is what nodes have said of some work's memory that does not turn into huge pages, as they killed it.
type SmallPages struct {
	Need  grant.Bytes // The highest [container.End.SmallPages].
	Kills int
	Cause container.Cause // Of the last.
}

// Required returns the small pages that a node must be able to hold, for the work to be sent there. most gives the most that
// any node can, and is called only if that matters.
func (s SmallPages) Required(most func() grant.Bytes) grant.Bytes {
	unproven := s.Kills < container.SmallPagesTrustedAfter && s.Cause != container.CauseStaysSmall
	if unproven || s.Cause == container.CauseMightFitAlone && s.Need > most() { // Then a roomier node is preferred, but not waited for.
		return 0
	}
	return s.Need
}
