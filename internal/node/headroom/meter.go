package headroom

import (
	"math"
	"slices"
	"time"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/unit"
	"sublet.example/sublet/mono"
)

// Meter turns CPU counters into a Load. The zero value is ready to use.
type Meter struct {
	// These are the counters at the last reading.
	at          mono.Time
	rest, batch time.Duration // rest is everything but batch.
	other       time.Duration // This is the part of rest that is no service's.
	stalled     time.Duration // This is the services' mean CPU pressure.
	instances   uint64        // This is a digest of the services that rest is summed over.
	services    []serviceUse  // These are in the order of the last sample's.

	readings                 int // It counts the steps since the last gap.
	idle, spare, ran, served steps[unit.Cores]
	pressure                 steps[float64]

	stopped time.Duration // No batch has run for so long, on a machine that is not busy.

	noise noise
	trust trust
}

// serviceUse is one service's CPU counter, and its mean use over about serviceMemory.
type serviceUse struct {
	counter time.Duration
	cores   unit.Cores
	alone   alone
}

// steps is a second's readings, newest first.
type steps[T ~float64] [stepsInASecond]T

const stepsInASecond = int(time.Second / host.Step)

func (s *steps[T]) add(v T) {
	copy(s[1:], s[:])
	s[0] = v
}

func (s *steps[T]) mean(n int) (mean T) {
	for _, v := range s[:n] {
		mean += v / T(n)
	}
	return mean
}

// Read updates l, and reports whether it did. It takes no rate over a short time, a long gap or a service's restart.
func (m *Meter) Read(s *host.Sample, l *Load) bool {
	span := s.At.Sub(m.at)
	if m.at != 0 && span < host.Step*3/4 {
		return false
	}
	rest, instances := s.OtherCPU, uint64(0)
	var stalled time.Duration
	for i := range s.Services {
		stalled += s.Services[i].Stalled / time.Duration(len(s.Services))
		rest, instances = rest+s.Services[i].CPU, instances*31+s.Services[i].Instance+1
	}
	known := m.at != 0 && span <= longestSpan
	if known && instances == m.instances && rest >= m.rest {
		l.Used, m.readings = unit.Rate(rest-m.rest, span), m.readings+1
		m.pressure.add(float64(stalled-m.stalled) / float64(span))
		m.served.add(l.Used - unit.Rate(s.OtherCPU-m.other, span))
		l.Serving = m.served.mean(min(m.readings, stepsInASecond))
	}
	m.readServices(s, span, known && instances == m.instances && len(m.services) == len(s.Services))
	l.Capacity, l.Span, l.Batch = unit.CoresOf(s.Capacity.CPU), span, unit.Rate(max(0, s.BatchCPU-m.batch), span)
	m.readAlone(s, l, known)
	l.Needs = needsOf(s, m.services)
	m.at, m.rest, m.other, m.batch, m.stalled, m.instances = s.At, rest, s.OtherCPU, s.BatchCPU, stalled, instances
	if known = known && m.readings > 0 && l.Capacity > 0; known {
		m.smooth(s, l)
	} else {
		*l, m.readings = Load{}, 0
	}
	m.trust.counter = s.Ushers.Overdue
	return known
}

// readServices follows each service's use. It begins again unless the services are the same as at the last reading.
func (m *Meter) readServices(s *host.Sample, span time.Duration, same bool) {
	if !same {
		m.services = make([]serviceUse, len(s.Services))
	}
	for i := range s.Services {
		use, counter := &m.services[i], s.Services[i].CPU
		if same {
			surprise := unit.CoreSeconds(max(0, counter-use.counter).Seconds()) - use.cores.For(span)
			use.cores += unit.Cores(float64(surprise) / max(span, serviceMemory).Seconds())
		}
		use.counter = counter
	}
}

// smooth adds the last step to the means.
func (m *Meter) smooth(s *host.Sample, l *Load) {
	m.idle.add(l.Capacity - l.Used)
	m.ran.add(l.Batch)
	m.shield(s, l)
	m.learnNoise(l)
	l.jammed = m.pressure[0] > slices.Min(m.pressure[:])+jamPressure
	l.Steady++
	if m.idle[0] < l.Idle-jumpMargin*l.Noise-l.Capacity/100 {
		l.Steady = 1
	}
	weight := 1 / float64(min(m.readings, usualSteps))
	l.Usual += (m.idle[0] - l.Usual).Times(weight)
	l.BatchUsually += (m.ran[0] - l.BatchUsually).Times(weight)
	l.spareUsually += (m.spare[0] - l.spareUsually).Times(weight)

	second, half := min(m.readings, stepsInASecond), min(m.readings, stepsInASecond/2)
	l.Idle, l.batchLately = m.idle.mean(min(half, l.Steady)), m.ran.mean(half)
	l.spare, l.spareLately, l.spareNow = m.spare.mean(second), m.spare.mean(half), m.spare[0]
	l.idleSecond = m.idle.mean(second) - ofMean(3*l.Noise, second)
	l.spareLeast, l.idleLeast = slices.Min(m.spare[:second]), slices.Min(m.idle[:second])

	spareBesideUsualBatch := l.spareLately + (l.batchLately - l.BatchUsually).Times(l.toll(l.Idle))
	if spareBesideUsualBatch < l.spareUsually-riseMargin*l.Noise { // The load has risen, so the longer means are out of date.
		l.Usual, l.BatchUsually, l.spareUsually = l.Idle, l.batchLately, l.spareLately+l.Noise/2
	}
	l.idleBeyondLuck = m.idleBeyondLuck(l)
}

// idleBeyondLuck returns the mean of the idle cores, less luckMargin standard deviations of that mean. The mean of the last few seconds
// is the more precise, and that of the last second is the sooner to show that a surge has ended. Either will do.
func (m *Meter) idleBeyondLuck(l *Load) unit.Cores {
	// The first guess at the noise may be half of the truth, and takes some seconds to mend. A lucky reading of the cores in use
	// would also lower the noise that is expected of them, so this goes by all of the cores.
	unlearned := unit.Cores(UsualNoise * math.Exp(-float64(m.readings)/noiseSteps))
	margin := luckMargin * (m.noise.ofOneCore + unlearned).Times(math.Sqrt(float64(l.Capacity)))
	second, usual := min(m.readings, stepsInASecond), min(m.readings, usualSteps)
	return max(m.idle.mean(second)-ofMean(margin, second), l.Usual-ofMean(margin, usual))
}

// ofMean scales a margin for one step's noise to the mean of so many steps.
func ofMean(margin unit.Cores, steps int) unit.Cores {
	return margin / unit.Cores(math.Sqrt(float64(steps)))
}
