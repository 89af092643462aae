package envelope

import (
	"math"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// The worst that services are taken to do. journal/envelope.md has the measurements.
const (
	// They leave at least this share of the machine idle, and these cores. With less they miss their targets alone.
	leastIdleShare, leastIdleCores = 0.03, 0.08
	// fastestGrowth is the bytes a second that they take for each core that they request, in huge pages.
	fastestGrowth = 13 * float64(grant.GiB)
	// unknownTarget is the latency target of one that declares none.
	unknownTarget = 10 * time.Millisecond
)

const (
	// victimsShare is the part of the machine that victims get at the highest weight.
	victimsShare = 0.5
	// mostRounds is how many rounds of kills the whole loan may take, when nobody waits for its memory.
	mostRounds = 4
	// placementShare is the part of the unrequested cores' time that one placement may take. Others may follow it.
	placementShare = 0.4
)

// tolerance is what services that use all the CPU that they requested can bear. It depends only on their requests and
// targets. Costs are in core-seconds.
type tolerance struct {
	// Budget is the teardown that they can bear at once, and have caught up within Restore.
	Budget float64
	// Unrequested is the memory that no service can claim without a hook holding its start.
	Unrequested grant.Bytes

	mostCost    float64       // Of the whole loan.
	mostLongest float64       // Of one container, which frees its memory on one core.
	mostLost    float64       // To a race's teardown and its stall together.
	stall       float64       // The seconds for which the whole machine may stand still.
	growth      float64       // The most bytes a second that they can take.
	capacity    float64       // In cores.
	target      time.Duration // The tightest on latency.
}

func toleranceOf(s *host.Sample, reserve grant.Bytes) tolerance {
	claimed, target := s.Unannounced.Add(grant.Resources{Memory: s.MemoryFloor + s.OtherMemory + reserve/4}), recovery/8
	for i := range s.Services {
		v := &s.Services[i]
		claimed = claimed.Add(v.Request.Max(grant.Resources{Memory: v.Memory}))
		target = min(target, max(v.P99Target, unknownTarget))
	}
	if s.Unannounced.CPU > 0 {
		target = unknownTarget
	}
	unclaimed := s.Capacity.Beyond(claimed)
	t := tolerance{Unrequested: unclaimed.Memory, capacity: max(s.Capacity.CPU.Cores(), 0.001), target: target}
	t.growth = fastestGrowth * max(1, t.capacity-unclaimed.CPU.Cores())

	// Lost CPU queues work, which the idle cores then clear.
	least := leastIdleShare * t.capacity
	idle := max(unclaimed.CPU.Cores(), least)
	whole := max(idle*catchUp.Seconds()+t.queued(idle), leastIdleCores*catchUp.Seconds())
	beyond := (idle - least) * catchUp.Seconds() // The part that is owed to cores that no service has requested yet.
	fastest := longestTeardown.Seconds() * t.victimCores()

	// A stall may follow a bad step that nobody saw, so it leaves as much of that part as a placement does.
	usable := whole - (1-placementShare)*beyond
	t.stall, t.Budget, t.mostLost = usable/t.capacity, min(usable, fastest), usable
	t.mostCost, t.mostLongest = max(t.Budget, min(mostRounds*(whole-beyond), fastest)), min(t.Budget, longestTeardown.Seconds())
	return t
}

// While the services sleep, the loan may be one that they could not catch up from in time at their busiest. They would still
// have all that they requested within half of Restore. Otherwise a small node whose services have requested all of it could
// hold only some hundred MiB in small pages, and ordinary programs would never finish there.
const (
	// The services' share of the CPU under which containers may grow into that, and under which they may stay.
	asleepUnder, drowsyUnder  = 1.0 / 16, 1.0 / 8
	asleepBudget, asleepStall = 0.6, 0.5
)

// whileUnder returns the tolerance of sleeping services, if they use less than the given share of the CPU. One that may
// start unannounced, or is about to, is not known to sleep.
func (t tolerance) whileUnder(share float64, s *host.Sample, b *Bounds) tolerance {
	if b.Load.Span > 0 && b.Load.serving < share*t.capacity && !b.holding && s.Unannounced.IsZero() {
		t.Budget, t.stall, t.mostLost = max(t.Budget, asleepBudget), max(t.stall, asleepStall), math.Inf(1)
		t.mostCost, t.mostLongest = max(t.mostCost, asleepBudget), max(t.mostLongest, asleepBudget)
	}
	return t
}

// queued returns the work that may wait and do no harm: what fits the latency target, less the usual wait for a core.
func (t *tolerance) queued(idle float64) float64 {
	const waitCores = 0.22
	return 0.9 * t.target.Seconds() * t.capacity * max(0, 1-waitCores/idle)
}

func (t *tolerance) victimCores() float64 { return max(1, victimsShare*t.capacity) }
