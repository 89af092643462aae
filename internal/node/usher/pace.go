//go:build linux

package usher

import "time"

// These are from journal/designs/ushers.md.
const (
	paceEvery = uint64(50 * time.Millisecond)
	// A call is taken to cost firstCost until some have been timed. One that seems to cost over dearestCall was interrupted.
	firstCost, dearestCall = uint64(50 * time.Microsecond), uint64(500 * time.Microsecond)
	// Calls should take at most one part in so many of the time that the services leave.
	spareParts             = 50
	leastWait, longestWait = uint64(20 * time.Microsecond), uint64(time.Millisecond)
	// With under one part in so many of a core for batch, the wait may grow up to waitAlone.
	aloneParts, waitAlone = 8, uint64(50 * time.Millisecond)
)

// pace decides how long a queue is left before its usher is called. Most waits end by themselves soon, so while calls are dear,
// a queue waits for up to one mean turn of a service on a CPU. It does not while they are cheap: a hook acts only at an event, and
// events are then too rare to end a wait on time. While no batch runs, the kernel fetches waiting threads itself, so the wait grows until
// calls are cheap.
type pace struct {
	wait uint64
	cost uint64 // From a call to its end. Most of that is interrupts, which some virtual machines make five times dearer than others.

	since       uint64
	used, spare uint64 // CPU time since then, by the services and by the rest.
	batch       uint64 // Batch's part of spare.
	then        effort
}

// effort is counters, over all CPUs.
type effort struct{ calls, spent, turns uint64 }

//go:nosplit
//go:norace
func (p *pace) follow(at uint64, e effort) {
	if at < p.since+paceEvery {
		return
	}
	const memory = 50 // The last cost counts for so many calls.
	spent := e.spent - p.then.spent
	cost, wait := (memory*p.cost+spent)/(memory+e.calls-p.then.calls), p.wait*3/4
	if spent > p.spare/spareParts {
		wait = max(leastWait, p.wait*3/2)
	}
	longest := waitAlone
	if p.batch > paceEvery/aloneParts {
		longest = min(longestWait, p.used/max(1, e.turns-p.then.turns))
	}
	if wait = min(wait, longest); wait < leastWait {
		wait = 0
	}
	*p = pace{wait: wait, cost: cost, since: at, then: e}
}
