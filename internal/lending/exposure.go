package lending

import (
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/host"
	"sublet.example/sublet/mono"
)

// The surge that a node must be ready for: its services take all of the memory that they requested in surgeTime, and
// all of their CPU too, short of leastIdle of the machine.
const (
	surgeTime = 2 * time.Second
	leastIdle = 0.03
)

const (
	// leastExposure is what victims give back in such a surge on no more than their half core.
	leastExposure = 11 * grant.GiB
	// idleTime is the seconds for which they have each idle core: during the surge, and then by proxy, as the services
	// work off what hurried victims took from them.
	idleTime = 2.1
	// laxTarget is assumed of a service with no probe. A looser target is not counted on.
	laxTarget = 40 * time.Millisecond
	// hotTime is the seconds of teardown, at the present pace, that a machine may be exposed to.
	hotTime = 2.8
	// Victims die whole, so one that is larger than wholeSize costs more CPU than the memory that was needed of it.
	wholeSize = 13 * grant.GiB
	// slowSize is the most that one victim gives back in the 2 s for which allocations may not fit.
	slowSize = 22 * grant.GiB
	// unseenFor is how long a surge may run before it has been measured and enough victims are dying.
	unseenFor = 150 * time.Millisecond
	// sizesLast is how long the largest container is remembered after it has gone.
	sizesLast = time.Hour
)

// exposure bounds the memory that batch holds out of the services' requests. Giving it back takes CPU at the moment
// when there may be next to none, and no kill, however early, makes up for having lent more than that CPU can free.
type exposure struct {
	most grant.Bytes // That batch may hold.
	now  grant.Bytes // The same or less: what leaves free enough of the idle memory for a surge's first moments.

	hot     grant.Bytes
	largest grant.Bytes // The scheduler may send another like it.
	seenAt  mono.Time
}

// bound works out most and now. wanted is the part of the idle memory that the services have requested, and largest
// is the largest container's.
func (e *exposure) bound(s *host.Sample, idle, wanted, largest grant.Bytes, t *teardown) {
	if largest >= e.largest || s.At.Sub(e.seenAt) > sizesLast {
		e.largest, e.seenAt = largest, s.At
	}
	unrequested, target := s.Capacity.CPU, laxTarget
	for i := range s.Services {
		v := &s.Services[i]
		if unrequested -= v.Request.CPU; v.P99Target > 0 {
			target = min(target, v.P99Target)
		}
	}
	cores := s.Capacity.CPU.Cores()
	sure := max(unrequested.Cores(), leastIdle*cores)
	// The services don't miss their targets behind a queue that is shorter than those. With under a core idle they do,
	// beside any victim, so the half core that victims have by weight counts only in part.
	seconds := victimCores(0)*mustFit.Seconds()*min(1, sure) + kI*sure + 1.2*target.Seconds()*cores
	exposed := max(bytes(kLeast), freed(seconds*kBound)-grant.Bytes(kWhole)*max(0, e.largest-wholeSize))
	if kHot > 0 && t.seen && !t.brink { // At the brink, kills that can wait do harm.
		exposed = min(exposed, freed(kP*t.usualCores()))
	}
	warning := (KillTime(max(0, e.largest-slowSize)) - killLatency) * time.Duration(kSlow)
	if sure < 0.1*cores { // A stall leaves a queue that such a machine takes seconds to clear.
		warning += time.Duration(kUnseen * float64(unseenFor))
	}
	wanted = min(wanted, idle)
	e.hot = idle
	if kHot > 0 && t.seen && !t.brink {
		e.hot = idle - wanted + freed(kP*t.usualCores())
	}
	e.most = max(0, idle-wanted+exposed)
	e.now = max(0, min(e.most, idle-grant.Bytes(float64(wanted)*fill(warning.Seconds(), surgeTime.Seconds()))))
}
