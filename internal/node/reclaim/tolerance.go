package reclaim

import (
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/unit"
)

// Surge is the worst that a node's services are taken to do, with no warning.
type Surge struct {
	// Load is the share of the machine's CPU that they use.
	Load float64
	// Growth is the bytes a second that they take, for each core that they request.
	Growth float64
	// LeastBudget raises [Tolerance.Budget], for services that would rather catch up late than leave a small node empty.
	LeastBudget unit.CoreSeconds
}

// AnySurge is the worst that services can do and still meet their targets alone.
var AnySurge = Surge{Load: HighestLoad, Growth: fastestGrowth}

// Tolerance is what the services can bear in a surge. It depends on their requests and targets, and not on their present use.
type Tolerance struct {
	// Budget is the CPU time that they can lose at once, and still have caught up within Restore.
	Budget unit.CoreSeconds
	// MostForOne and MostForAll bound the cost of freeing one container, and of freeing all of them.
	MostForOne, MostForAll unit.CoreSeconds
	// MostForSpread bounds the cost of one container whose processes share it out. MostForOne then bounds the largest share.
	MostForSpread unit.CoreSeconds
	// Unrequested is the memory that no service can claim without a hook blocking its start.
	Unrequested grant.Bytes
	// Cores is the whole machine, and LeastIdle is what the services leave of it in the surge.
	Cores, LeastIdle unit.Cores

	fastest float64       // They take at most so many bytes a second.
	target  time.Duration // This is the tightest of their latency targets.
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
	t := Tolerance{Unrequested: unclaimed.Memory, Cores: max(unit.CoresOf(s.Capacity.CPU), 0.001), target: target}
	t.fastest = worst.Growth * float64(max(1, t.Cores-unit.CoresOf(unclaimed.CPU)))

	// The CPU that services lose becomes a queue of requests. Idle cores work that off, and a short one may remain.
	idle := t.Cores.Times(1 - worst.Load)
	unrequested := max(0, unit.CoresOf(unclaimed.CPU)-idle)
	t.LeastIdle = max(idle+unrequested, LeastIdleCores)
	ifAllIsRequested := max(idle.For(CatchUp)+t.Queue(idle+unrequested), unit.Cores(LeastIdleCores).For(CatchUp))
	inTime := t.VictimCores().For(LongestTeardown) // Whatever the surge, the memory itself must be back in time.
	budgetWith := func(more unit.Cores) unit.CoreSeconds {
		return max(worst.LeastBudget, min(ifAllIsRequested+more.For(CatchUp), inTime))
	}
	t.Budget = budgetWith(unrequested)
	emptying := budgetWith(placementShare * unrequested)
	t.MostForSpread = emptying
	t.MostForOne = min(emptying, unit.Cores(1).For(LongestTeardown))
	t.MostForAll = max(emptying, min(MostBatches*ifAllIsRequested, inTime))
	return t
}

// Queue returns the requests that may wait and still meet the latency target, beside so many idle cores.
func (t *Tolerance) Queue(idle unit.Cores) unit.CoreSeconds {
	return unit.CoreSeconds(queueShare * t.target.Seconds() * float64(t.Cores) * max(0, 1-waitCores/float64(idle)))
}

// VictimCores returns the cores that boosted victims can count on.
func (t *Tolerance) VictimCores() unit.Cores { return max(1, t.Cores/2) }
