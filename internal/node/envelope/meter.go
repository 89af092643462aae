package envelope

import (
	"math"
	"slices"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// Load is the machine's CPU over the last step, in cores. It is zero until two readings have been taken.
type Load struct {
	Span     float64 // In seconds.
	Capacity float64
	Used     float64 // By everything but batch.
	Batch    float64
	// MeanIdle and LeastIdle are what everything but batch left, over the last half second.
	MeanIdle, LeastIdle float64
	Strain              float64 // The worst p99 that a probe shows, as a share of its target.
	// Spare is the cores that the services' queues need beyond their use, going by their targets. MostSpare is what
	// they may need, if some of the targets are not known.
	Spare, MostSpare float64
}

// meter turns counters into rates.
type meter struct {
	cpuAt       mono.Time
	rest, batch time.Duration
	instances   uint64 // A digest of the services that rest is summed over.
	idle        [5]float64
	readings    int

	memoryAt mono.Time
	used     grant.Bytes
	timed    grant.Bytes // What used was at memoryAt.
	rate     float64
}

// readCPU updates l, and reports whether it did. It takes no rate over a short time, a long gap or a service's restart.
func (m *meter) readCPU(s *host.Sample, l *Load) bool {
	span := s.At.Sub(m.cpuAt)
	if m.cpuAt != 0 && span < host.Step*3/4 {
		return false
	}
	rest, instances := s.OtherCPU, uint64(0)
	l.Strain, l.Spare, l.MostSpare = queues(s)
	for i := range s.Services {
		v := &s.Services[i]
		rest, instances = rest+v.CPU, instances*31+v.Instance+1
	}
	known := m.cpuAt != 0 && span <= Restore
	if known && instances == m.instances && rest >= m.rest {
		l.Used, m.readings = float64(rest-m.rest)/float64(span), m.readings+1
	}
	l.Span, l.Capacity, l.Batch = span.Seconds(), s.Capacity.CPU.Cores(), float64(max(0, s.BatchCPU-m.batch))/float64(span)
	m.cpuAt, m.rest, m.batch, m.instances = s.At, rest, s.BatchCPU, instances
	if !known || m.readings == 0 {
		*l, m.readings = Load{}, 0
		return false
	}
	copy(m.idle[1:], m.idle[:])
	m.idle[0] = l.Capacity - l.Used
	recent := m.idle[:min(m.readings, len(m.idle))]
	l.MeanIdle, l.LeastIdle = 0, slices.Min(recent)
	for _, idle := range recent {
		l.MeanIdle += idle / float64(len(recent))
	}
	return true
}

// queues returns the services' worst strain, and the spare cores that they need.
//
// The 99th percentile of a wait is about 2.3 requests' work divided by the spare cores. A request's work is taken to be
// an eighth of its target. Services wait for the same cores, so the most urgent may wait behind another's long requests.
func queues(s *host.Sample) (strain, spare, most float64) {
	const alike, unlike = 0.36, 2
	var cores, requests, tightest float64
	var mixed, unknown bool
	for i := range s.Services {
		v := &s.Services[i]
		mixed, unknown = mixed || v.Workload != s.Services[0].Workload, unknown || v.P99Target <= 0
		if v.P99Target > 0 {
			urgency := 1 / v.P99Target.Seconds()
			cores, requests, tightest = cores+v.Request.CPU.Cores(), requests+v.Request.CPU.Cores()*urgency, max(tightest, urgency)
			strain = max(strain, v.P99.Seconds()*urgency)
		}
	}
	bound := min(unlike, 0.55*math.Sqrt(s.Capacity.CPU.Cores())) // Few requests wait at all on a small machine with more spare.
	if spare = alike; requests > 0 {
		spare = max(alike, min(bound, alike*tightest*cores/requests))
	}
	if mixed && unknown {
		return strain, spare, max(spare, bound)
	}
	return strain, spare, spare
}

// growth returns how fast used rises, in bytes a second. Counters move in batches, so a rate is taken only over
// some time or over a good part of the reserve.
func (m *meter) growth(now mono.Time, used, reserve grant.Bytes) float64 {
	span := now.Sub(m.memoryAt)
	if m.used = used; span < host.Step/5 && (span <= 0 || used-m.timed < reserve/8) {
		return m.rate
	}
	if m.memoryAt != 0 {
		m.rate = max(0, float64(used-m.timed)/span.Seconds())
	}
	m.memoryAt, m.timed = now, used
	return m.rate
}
