package check

import "time"

// mostStalled is how long in all a node's simulation may wait for a CPU. It is as long as a link may be silent.
const mostStalled = 5 * time.Second

// starvation holds the violations that an agent with no CPU would show too: an end that it has not sent, and an offer that it
// has not taken back. They count only if the harness ran the node. If it did not, the run is void, and so passes in neither case.
type starvation struct {
	stalled time.Duration
	stopped time.Duration // The part of that in waits of RestoreWithin or more.
	held    Findings
}

// violateUnlessStarved is violate for such a violation.
func (n *Node) violateUnlessStarved(name Name, at time.Duration, format string, args ...any) {
	n.starvation.held.add(name, n.index, at, format, args...)
}

func (s *starvation) note(waited time.Duration) {
	if s.stalled += waited; waited >= RestoreWithin {
		s.stopped += waited
	}
}

// judgeStarvation lets short waits void a run only if there is a violation that they may have caused.
func (n *Node) judgeStarvation() {
	s := &n.starvation
	if s.stopped > mostStalled || s.stalled > mostStalled && s.held.Counts != [Names]int64{} {
		n.found.Starved++
	} else {
		n.found.Merge(&s.held)
	}
}
