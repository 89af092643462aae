package headroom

import (
	"math"

	"sublet.example/sublet/internal/node/host"
)

// Needs is what the services' latency asks of the machine.
type Needs struct {
	Probed bool // Every service's latency is known.
	// RealTime says that every service has real-time priority. The kernel then gives it any core of batch's at once, so it needs none spare.
	RealTime bool
	Strain   float64 // The worst p99 that a probe shows, as a share of its target.
	// Spare is the cores that the services need beyond their use, going by their targets. MostSpare is what they may
	// need, if some of the targets are not known.
	Spare, MostSpare float64
}

// needsOf reads the probes and the targets.
//
// The 99th percentile of a wait is about 2.3 requests' work divided by the spare cores. A request's work is taken to be
// an eighth of its target. Services wait for the same cores, so the most urgent may wait behind another's long requests.
func needsOf(s *host.Sample, use []serviceUse) Needs {
	q := Needs{Probed: true, RealTime: len(s.Services) > 0}
	const alike, unlike = 0.36, 2
	var cores, requests, tightest float64
	var all, workload float64 // Cores in use. Replicas are usually listed together.
	smallest := math.Inf(1)
	var unknown bool
	for i := range s.Services {
		v := &s.Services[i]
		q.RealTime = q.RealTime && v.RealTime
		all, workload, unknown = all+use[i].cores, workload+use[i].cores, unknown || v.P99Target <= 0
		if i+1 == len(s.Services) || s.Services[i+1].Workload != v.Workload {
			smallest, workload = min(smallest, workload), 0
		}
		if q.Probed = q.Probed && v.P99 > 0; v.P99Target > 0 {
			urgency := 1 / v.P99Target.Seconds()
			cores, requests, tightest = cores+v.Request.CPU.Cores(), requests+v.Request.CPU.Cores()*urgency, max(tightest, urgency)
			q.Strain = max(q.Strain, v.P99.Seconds()*urgency)
		}
	}
	bound := min(unlike, 0.55*math.Sqrt(s.Capacity.CPU.Cores())) // Few requests wait at all on a small machine with more spare.
	if q.Spare = alike; requests > 0 {
		q.Spare = max(alike, min(bound, alike*tightest*cores/requests))
	}
	// No targets could ask for more than if the smallest workload were by far the most urgent.
	if q.MostSpare = q.Spare; unknown && all > smallest {
		q.MostSpare = max(q.Spare, min(bound, alike*all/smallest))
	}
	return q
}
