package envelope

import (
	"math"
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
	Limit    float64 // Batch's, in that step.
	// Idle is the mean that everything but batch left, over the last half second.
	Idle float64
	// Noise is the standard deviation of one step's spare cores over the last seconds. Requests come at random.
	Noise float64
	Usual float64 // Likewise, over the last seconds.
	Ran   float64 // By batch, likewise.
	// Left is the mean spare cores that services could count on beside batch, over the last second. Lately is the same
	// over half a second.
	Left, Lately float64
	// AtMost is the most that they can have had in the last step.
	AtMost float64
	Queues
}

// Queues is what the services' latency asks of the machine.
type Queues struct {
	Probed bool    // Every service's latency is known.
	Strain float64 // The worst p99 that a probe shows, as a share of its target.
	// Spare is the cores that the services need beyond their use, going by their targets. MostSpare is what they may
	// need, if some of the targets are not known.
	Spare, MostSpare float64
}

// usualNoise is that of one core of requests that take 3 ms each.
const usualNoise = 0.17

// meter turns counters into rates.
type meter struct {
	cpuAt           mono.Time
	rest, batch     time.Duration
	instances       uint64      // A digest of the services that rest is summed over.
	idle, left, ran [10]float64 // Newest first.
	luck            float64     // The variance of a reading about the true load.
	readings        int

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
	l.Queues = queuesOf(s)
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
	copy(m.left[1:], m.left[:])
	copy(m.ran[1:], m.ran[:])
	m.idle[0], m.ran[0] = l.Capacity-l.Used, l.Batch
	m.left[0] = m.idle[0] - l.Batch*(1-Yielded(l.Used/l.Capacity))
	if m.readings <= 1 {
		l.Noise = usualNoise * math.Sqrt(max(l.Used, 1))
	} else { // A jump in the load is not noise.
		l.Noise += (min(math.Abs(m.left[0]-m.left[1]), 3*l.Noise+l.Capacity/500)*0.9 - l.Noise) / 50
	}
	// Luck in one reading is undone in the next, while a change in the load stays.
	clip := func(v float64) float64 { return min(max(v, -4*l.Noise), 4*l.Noise) }
	if m.readings <= 2 {
		m.luck = l.Noise * l.Noise
	} else {
		m.luck += (-clip(m.left[0]-m.left[1])*clip(m.left[1]-m.left[2]) - m.luck) / 50
	}
	l.AtMost = m.left[0] + 3*math.Sqrt(max(0, m.luck))
	mean := func(v []float64) (sum float64) {
		v = v[:min(m.readings, len(v))]
		for _, x := range v {
			sum += x
		}
		return sum / float64(len(v))
	}
	l.Ran = mean(m.ran[:5])
	l.Usual += (m.idle[0] - l.Usual) / float64(min(m.readings, 25))
	l.Idle, l.Left, l.Lately = mean(m.idle[:5]), mean(m.left[:]), mean(m.left[:5])
	return true
}

// queuesOf reads the probes and the targets.
//
// The 99th percentile of a wait is about 2.3 requests' work divided by the spare cores. A request's work is taken to be
// an eighth of its target. Services wait for the same cores, so the most urgent may wait behind another's long requests.
func queuesOf(s *host.Sample) Queues {
	q := Queues{Probed: true}
	const alike, unlike = 0.36, 2
	var cores, requests, tightest float64
	var all, workload float64 // Requested cores. Replicas are usually listed together.
	smallest := math.Inf(1)
	var unknown bool
	for i := range s.Services {
		v := &s.Services[i]
		all, workload, unknown = all+v.Request.CPU.Cores(), workload+v.Request.CPU.Cores(), unknown || v.P99Target <= 0
		if workload > 0 && (i+1 == len(s.Services) || s.Services[i+1].Workload != v.Workload) {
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
	if q.MostSpare = q.Spare; unknown {
		q.MostSpare = max(q.Spare, min(bound, alike*all/smallest))
	}
	return q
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
