package triage

import (
	"time"

	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

const (
	// shownFor is how long a broker counts as shedding after it last did. Under a steady overload it sheds in bouts.
	shownFor = time.Minute
	// The cores that it uses are averaged over so many looks, while it sheds and while it does not.
	shedLooks, calmLooks = 100, 600
	// A handshake takes about a millisecond, and those that wait should be done within ten seconds.
	coresPerWaiting = 0.001 / 10
	// headroom is what a broker needs over its mean use in order not to shed.
	headroom = 1.5
)

// Shedding says that a broker sheds, and by how much it is too small.
type Shedding struct {
	SlowLedger bool // Its own CPU is not the cause.
	// Used is the cores that it gets. Needed is a low estimate, since nobody knows how many starts were never asked for.
	Used, Needed float64
}

// mean forgets old values, but is a plain mean until it has had its fill.
type mean struct {
	value float64
	count int
}

func (m *mean) add(v float64, over int) {
	m.count = min(m.count+1, over)
	m.value += (v - m.value) / float64(m.count)
}

// need follows what the process uses.
type need struct {
	lookedAt, shedAt mono.Time
	cpu              time.Duration
	slowLedger       bool
	calmCPU, calmFor mean // Seconds for each look.
	shedCPU, shedFor mean
	factor, waiting  mean
}

func (n *need) shedding(now mono.Time) bool { return n.shedAt != 0 && now.Sub(n.shedAt) < shownFor }

func (t *Triage) followNeed(now mono.Time, s Signs) {
	n := &t.need
	cpu, elapsed, first := (s.CPU - n.cpu).Seconds(), now.Sub(n.lookedAt).Seconds(), n.lookedAt == 0
	n.cpu, n.lookedAt = s.CPU, now
	switch {
	case first:
	case t.Short() || t.SlowLedger():
		if !n.shedding(now) {
			n.shedCPU, n.shedFor, n.factor, n.waiting = mean{}, mean{}, mean{}, mean{}
		}
		n.shedAt, n.slowLedger = now, !t.Short()
		n.shedCPU.add(cpu, shedLooks)
		n.shedFor.add(elapsed, shedLooks)
		n.factor.add(1+s.Delay.Seconds()/link.ReportEvery.Seconds(), shedLooks) // So many of a link's reports share an answer.
		n.waiting.add(float64(s.Waiting), shedLooks)
	case !n.shedding(now):
		n.calmCPU.add(cpu, calmLooks)
		n.calmFor.add(elapsed, calmLooks)
	}
}

// Shedding reports whether the broker has shed in the last minute.
func (t *Triage) Shedding(now mono.Time) (_ Shedding, ok bool) {
	n := &t.need
	if !n.shedding(now) {
		return Shedding{}, false
	}
	s := Shedding{SlowLedger: n.slowLedger, Used: n.shedCPU.value / n.shedFor.value}
	s.Needed = s.Used*max(headroom, n.factor.value) + n.waiting.value*coresPerWaiting
	if n.calmFor.count > 0 { // It may have lost CPU, and not gained work.
		s.Needed = max(s.Needed, n.calmCPU.value/n.calmFor.value)
	}
	return s, true
}
