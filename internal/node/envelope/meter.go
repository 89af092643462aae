package envelope

import (
	"math"
	"time"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// Load is the machine's CPU, in cores. It is zero until two readings have been taken.
type Load struct {
	Queues
	Capacity float64

	// Of the last step.
	Span        float64 // In seconds.
	Used, Batch float64 // By everything but batch, and by batch.
	Limit       float64 // Batch's.

	// Idle is the mean that everything but batch left over the last half second, and Usual over the last seconds.
	Idle, Usual float64
	ran         float64 // By batch, over the last half second.

	// The spare cores that services could count on beside batch: the mean of the last second and of the last half, and
	// the most that the last step can have had.
	spare, spareLately, spareAtMost float64
	// Noise is the standard deviation of one step's spare cores, over the last seconds. Requests come at random.
	Noise float64
}

// surelyIdle allows for this: use can't pass capacity, so on a full machine noise only adds to what seems idle.
func (l *Load) surelyIdle() float64 { return min(l.Idle, l.Usual) - 0.8*l.Noise }

// usualNoise is that of one core of requests that take 3 ms each.
const usualNoise = 0.17

// meter turns CPU counters into a Load.
type meter struct {
	at          mono.Time
	rest, batch time.Duration
	instances   uint64 // A digest of the services that rest is summed over.

	readings         int
	idle, spare, ran steps
	luck             float64 // The variance of a reading about the true load.
}

// steps is a second's readings, newest first.
type steps [time.Second / host.Step]float64

func (s *steps) add(v float64) {
	copy(s[1:], s[:])
	s[0] = v
}

func (s *steps) mean(n int) (mean float64) {
	for _, v := range s[:n] {
		mean += v / float64(n)
	}
	return mean
}

// read updates l, and reports whether it did. It takes no rate over a short time, a long gap or a service's restart.
func (m *meter) read(s *host.Sample, l *Load) bool {
	span := s.At.Sub(m.at)
	if m.at != 0 && span < host.Step*3/4 {
		return false
	}
	rest, instances := s.OtherCPU, uint64(0)
	for i := range s.Services {
		rest, instances = rest+s.Services[i].CPU, instances*31+s.Services[i].Instance+1
	}
	known := m.at != 0 && span <= Restore
	if known && instances == m.instances && rest >= m.rest {
		l.Used, m.readings = float64(rest-m.rest)/float64(span), m.readings+1
	}
	l.Queues, l.Capacity = queuesOf(s), s.Capacity.CPU.Cores()
	l.Span, l.Batch = span.Seconds(), float64(max(0, s.BatchCPU-m.batch))/float64(span)
	m.at, m.rest, m.batch, m.instances = s.At, rest, s.BatchCPU, instances
	if !known || m.readings == 0 || l.Capacity == 0 {
		*l, m.readings = Load{}, 0
		return false
	}
	m.smooth(l)
	return true
}

func (m *meter) smooth(l *Load) {
	const memory = 50 // Steps.
	m.idle.add(l.Capacity - l.Used)
	m.ran.add(l.Batch)
	m.spare.add(m.idle[0] - l.Batch*(1-Yielded(l.Used/l.Capacity)))
	if m.readings <= 2 {
		l.Noise = usualNoise * math.Sqrt(max(l.Used, 1))
		m.luck = l.Noise * l.Noise
	} else {
		// A jump in the load is not noise. Luck in one reading is undone in the next, while a change in the load stays.
		change := func(i int) float64 {
			return min(max(m.spare[i]-m.spare[i+1], -3*l.Noise-l.Capacity/500), 3*l.Noise+l.Capacity/500)
		}
		m.luck += (-change(0)*change(1) - m.luck) / memory
		l.Noise += (0.9*math.Abs(change(0)) - l.Noise) / memory
	}
	second, half := min(m.readings, len(m.idle)), min(m.readings, len(m.idle)/2)
	l.Usual += (m.idle[0] - l.Usual) / float64(min(m.readings, memory/2))
	l.Idle, l.ran = m.idle.mean(half), m.ran.mean(half)
	l.spare, l.spareLately, l.spareAtMost = m.spare.mean(second), m.spare.mean(half), m.spare[0]+3*math.Sqrt(max(0, m.luck))
}
