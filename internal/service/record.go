package service

import (
	"math"
	"time"

	"sublet.example/sublet/grant"
)

const (
	// LearnFor is how long a service must have been watched before its record is believed. Most have their rush once a day.
	LearnFor = 24 * time.Hour
	// A service is expected to grow at worst growthMargin times as fast as its record, and to use loadMargin more of its request.
	growthMargin, loadMargin = 2, 0.03
	// A record fades by those margins in coveredFor. So a surge that has been seen is expected for that long.
	coveredFor = 30 * 24 * time.Hour
	// Whatever its record, a service is expected to reach leastLoad of its request, and to grow by leastGrowth for each core of that.
	leastLoad, leastGrowth = 0.9, 0.5 * float64(grant.GiB)
	// leastMemory is how long the record of a service that hardly ran outlasts it.
	leastMemory = 2 * time.Minute
)

// Record is the hardest that a service has surged on any node. Agents and brokers each hold a copy, and merge what they hear
// into it, so it outlasts the restart of any but all of them. It has no date, and so needs no two clocks to agree.
type Record struct {
	// Both are for each core that was requested, and a replica counts as at least one core. Growth is the bytes a second that a replica
	// took over about 100 ms. Load is the cores that its replicas on one node used together, over a second.
	Growth, Load float64

	Watched time.Duration // Only an agent that runs a replica adds to it.
	Away    time.Duration // How long ago one last did.
}

// After returns the record once some time has passed in which nothing was seen.
func (r Record) After(d time.Duration) Record {
	part := float64(d) / float64(coveredFor)
	r.Growth, r.Load, r.Away = r.Growth*math.Pow(growthMargin, -part), max(0, r.Load-loadMargin*part), r.Away+d
	return r
}

// Merge returns what two records of one time say together. Neither order nor repetition matters.
func (r Record) Merge(o Record) Record {
	return Record{max(r.Growth, o.Growth), max(r.Load, o.Load), max(r.Watched, o.Watched), min(r.Away, o.Away)}
}

// Worst returns the most cores that a replica is expected to use, and the most bytes that it is expected to take in a second.
func (r Record) Worst(requested float64) (cores, growth float64) {
	counted := max(1, requested)
	return max(r.Load*counted+loadMargin*requested, leastLoad*requested), max(growthMargin*r.Growth*counted, leastGrowth*requested)
}

// Stale reports whether the service has been away for longer than it was watched, so that the names of short jobs don't pile up.
func (r Record) Stale() bool { return r.Away > min(max(r.Watched, leastMemory), coveredFor) }
