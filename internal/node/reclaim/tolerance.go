package reclaim

import (
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// Every deadline for taking memory back comes out of Restore.
const (
	// Restore is the longest that a service may go without what it requested.
	Restore = 2 * time.Second
	// Recovery is the part of Restore that kills may plan to use. A reading may be a step late, and so may the next.
	Recovery = Restore - 2*host.Step
	// CatchUp is the part of Recovery in which services work off the requests that queued during the kills.
	CatchUp = Recovery - host.Step
	// KillLatency is the time from memory crossing [host.Limits.WakeAt] until a victim's first page is free.
	KillLatency = 25 * time.Millisecond
	// LongestTeardown is the most that one container may cost to free. A process frees its memory on one core.
	LongestTeardown = 1250 * time.Millisecond
	// MostBatches is how many batches of kills it may take to empty a node, when no service waits for the memory.
	MostBatches = 4
	// Services use at most HighestLoad of any machine, and leave LeastIdleCores. Beyond that they miss their targets alone.
	HighestLoad, LeastIdleCores = 0.97, 0.08
)

// unknownTarget is the latency target of a service that declares none.
const unknownTarget = 10 * time.Millisecond

// placementShare is the part of the unrequested cores that is counted on for emptying the node. That may be for a new service,
// which then takes the rest before the others have caught up.
const placementShare = 0.4

// Surge is the worst that a node's services are taken to do, with no warning.
type Surge struct {
	Load   float64 // The share of the machine's CPU that they use.
	Growth float64 // The bytes a second that they take, for each core that they request.
	// LeastBudget raises [Tolerance.Budget], for services that would rather catch up late than leave a small node empty.
	LeastBudget float64
}

// AnySurge is the worst that services can do and still meet their targets alone. journal/designs/envelope.md has the measurements.
var AnySurge = Surge{Load: HighestLoad, Growth: 13 * float64(grant.GiB)}

// Tolerance is what the services can bear in a surge. It depends on their requests and targets, and not on their present use.
// Costs are in core-seconds.
type Tolerance struct {
	// Budget is the CPU time that they can lose at once, and still have caught up within Restore.
	Budget float64
	// MostForOne and MostForAll bound the cost of freeing one container, and of freeing all of them.
	MostForOne, MostForAll float64
	// MostForSpread bounds that of one container whose processes share out the cost, as MostForOne then bounds the largest share.
	MostForSpread float64
	// MostEmptying bounds the seconds that all take to die together.
	MostEmptying float64
	// Unrequested is the memory that no service can claim without a hook holding its start.
	Unrequested grant.Bytes
	// Cores is the machine's, and LeastIdle those that the services leave in the surge.
	Cores, LeastIdle float64

	fastest float64       // The most bytes a second that they take.
	target  time.Duration // The tightest of their latency targets.
}

// ToleranceOf returns what a sample's services can bear in a surge.
func ToleranceOf(s *host.Sample, worst Surge) Tolerance {
	claimed := s.Unannounced.Add(grant.Resources{Memory: s.MemoryFloor + s.OtherMemory + reserveOf(s)/4})
	target := Recovery / 8
	for i := range s.Services {
		v := &s.Services[i]
		claimed = claimed.Add(v.Request.Max(grant.Resources{Memory: v.Memory}))
		target = min(target, max(v.P99Target, unknownTarget))
	}
	if s.Unannounced.CPU > 0 {
		target = unknownTarget
	}
	unclaimed := s.Capacity.Beyond(claimed)
	t := Tolerance{Unrequested: unclaimed.Memory, Cores: max(s.Capacity.CPU.Cores(), 0.001), MostEmptying: longestEmptying.Seconds(), target: target}
	t.fastest = worst.Growth * max(1, t.Cores-unclaimed.CPU.Cores())

	// Lost CPU queues requests, which the idle cores then clear.
	idle := (1 - worst.Load) * t.Cores
	unrequested := max(0, unclaimed.CPU.Cores()-idle)
	lasting := max(idle*CatchUp.Seconds()+t.Queue(idle+unrequested), LeastIdleCores*CatchUp.Seconds())
	t.LeastIdle = max(idle+unrequested, LeastIdleCores)
	inTime := LongestTeardown.Seconds() * t.VictimCores() // Whatever the surge, the memory itself must be back in time.
	budget := func(cores float64) float64 {
		return max(worst.LeastBudget, min(lasting+cores*CatchUp.Seconds(), inTime))
	}
	t.Budget = budget(unrequested)
	emptying := budget(placementShare * unrequested)
	t.MostForSpread = emptying
	t.MostForOne, t.MostForAll = min(emptying, LongestTeardown.Seconds()), max(emptying, min(MostBatches*lasting, inTime))
	return t
}

// Queue returns the core-seconds of requests that may wait and still meet the latency target, beside so many idle cores.
func (t *Tolerance) Queue(idle float64) float64 {
	const waitCores = 0.22 // With so few idle, the usual wait for a core takes all of the target.
	return 0.9 * t.target.Seconds() * t.Cores * max(0, 1-waitCores/idle)
}

// VictimCores returns the cores that victims can count on at the highest weight.
func (t *Tolerance) VictimCores() float64 { return max(1, t.Cores/2) }
