package planner

import (
	"time"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// ease moves an exponential mean with time constant tau toward v, over span. Both are in seconds.
func ease(mean *float64, v, span, tau float64) { *mean += (v - *mean) * span / (tau + span) }

const minuteLen = 60

// minute holds one value for each of the last 60 seconds.
type minute struct {
	values [minuteLen]float32
	next   int
	sum    float64
	begun  bool
}

// add records the newest second. The first call fills the seconds before it with before.
func (m *minute) add(v, before float64) {
	if !m.begun {
		for i := range m.values {
			m.values[i] = float32(before)
		}
		m.sum, m.begun = float64(float32(before))*minuteLen, true
	}
	m.sum += float64(float32(v)) - float64(m.values[m.next])
	m.values[m.next] = float32(v)
	m.next = (m.next + 1) % minuteLen
}

// ago returns the value of n seconds before the newest.
func (m *minute) ago(n int) float64 {
	i := m.next - 1 - n
	if i < 0 {
		i += minuteLen
	}
	return float64(m.values[i])
}

func (m *minute) mean() float64 { return m.sum / minuteLen }

// odometer adds up the speed that containers are allowed, as a share of their requests, and remembers a minute of it.
type odometer struct {
	reading float64 // In seconds at full speed.
	step    int64   // The step of the monotonic clock that reading is for.
	now     mono.Time
	marks   [time.Minute / host.Step]float64
}

func (o *odometer) advance(now mono.Time, speed float64) float64 {
	step, size := int64(now)/int64(host.Step), int64(len(o.marks))
	if o.now == 0 || now.Sub(o.now) > longestSpan {
		// Time that went unseen, before a restart or in a pause, counts as paid.
		for back := range size {
			o.marks[(step-back+size)%size] = o.reading - (time.Duration(back) * host.Step).Seconds()
		}
		o.step, o.now = step, now
	}
	for o.step < step {
		o.step++
		o.marks[o.step%size] = o.reading + speed*mono.Time(o.step*int64(host.Step)).Sub(o.now).Seconds()
	}
	o.reading, o.now = o.reading+speed*now.Sub(o.now).Seconds(), now
	return o.reading
}

// at returns the reading at the first mark after t, which must be within the last minute.
func (o *odometer) at(t mono.Time) float64 {
	size := int64(len(o.marks))
	return o.marks[(int64(t)/int64(host.Step)+1+size)%size]
}

// speed returns the mean over about so long until the last step.
func (o *odometer) speed(over time.Duration) float64 {
	from := o.now.Add(-over - host.Step/2)
	mark := (int64(from)/int64(host.Step) + 1) * int64(host.Step)
	return (o.reading - o.at(from)) / o.now.Sub(mono.Time(mark)).Seconds()
}
