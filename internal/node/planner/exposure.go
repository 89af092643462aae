package planner

import (
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// The surge that a node is ready for: its services take all of the memory that they requested in surgeTime, and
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
	// slowSize is the most that one victim gives back in the 2 s for which allocations may not fit.
	slowSize = 22 * grant.GiB
	// waryFor is how long a node that had to hurry its victims stays ready for the worst surge: until past the same
	// time on the next day. Being ready for it always would cost a fleet that is short of memory a quarter of its harvest.
	waryFor = 25 * time.Hour
	// sizesLast is how long the largest container is remembered after it has gone.
	sizesLast = time.Hour
)

// exposure bounds the memory that batch holds out of the services' requests. Giving it back takes CPU at the moment
// when there may be next to none, and no kill, however early, makes up for having lent more than that CPU can free.
type exposure struct {
	kept    grant.Bytes // The most that batch may go on holding, with the cores that are idle now.
	most    grant.Bytes // The same or less: on a wary node, with those that the services' requests leave.
	offered grant.Bytes // The same or less: what also gives the largest container warning enough of a surge.

	waryUntil mono.Time
	largest   grant.Bytes // The scheduler may send another like it.
	seenAt    mono.Time
}

// bound works out the bounds. wanted is what the services have requested and don't hold, and largest is the largest
// container's request.
func (e *exposure) bound(s *host.Sample, idle, wanted, largest grant.Bytes, t *teardown) {
	if largest >= e.largest || s.At.Sub(e.seenAt) > sizesLast {
		e.largest, e.seenAt = largest, s.At
	}
	wanted, e.kept = min(wanted, idle), max(0, idle)
	if t.seen && !t.brink { // At the brink, kills that can wait do harm.
		e.kept = idle - wanted + freed(hotTime*t.usualCores())
	}
	if e.most = e.kept; s.At < e.waryUntil {
		e.most = min(e.kept, idle-wanted+freedInASurge(s))
	}
	warning := KillTime(max(0, e.largest-slowSize)) - killLatency
	e.offered = min(e.most, idle-grant.Bytes(float64(wanted)*fill(warning.Seconds(), surgeTime.Seconds())))
}

// freedInASurge returns what victims can give back on a machine whose services use all of the CPU that they requested,
// without their missing their targets for 2 s.
func freedInASurge(s *host.Sample) grant.Bytes {
	unrequested, target := s.Capacity.CPU, laxTarget
	for i := range s.Services {
		v := &s.Services[i]
		if unrequested -= v.Request.CPU; v.P99Target > 0 {
			target = min(target, v.P99Target)
		}
	}
	cores := s.Capacity.CPU.Cores()
	idle := max(unrequested.Cores(), leastIdle*cores)
	// With under a core idle the services miss their targets beside any victim, so its half core counts only in part.
	byWeight := victimCores(0) * mustFit.Seconds() * min(1, idle)
	// They don't miss them behind a queue that is about as short as those targets.
	queued := 1.2 * target.Seconds() * cores
	return max(leastExposure, freed(byWeight+idleTime*idle+queued))
}
