package planner

import (
	"time"

	"sublet.example/sublet/mono"
)

const (
	// The overcommit rises while over roomy of the idle CPU stays unused, and falls while under snug does.
	roomy, snug = 0.04, 0.015
	// offerSpeed is the share of their requests that containers would get, were the whole offer taken.
	offerSpeed = 0.45
	// A node whose containers have all along been under slowSpeed for squeezedAfter offers nothing.
	squeezedAfter = 1200 * time.Millisecond
)

// filler makes the CPU offer of a pool that overcommits, and raises it until the idle cores are full. A thread at idle priority gets
// only the gaps of one core, so it takes more threads than idle cores to fill them. How many more depends on the tasks, so it is measured.
type filler struct {
	offer  float64
	extra  float64   // The cores to offer beyond each idle one.
	fastAt mono.Time // When the containers were last allowed slowSpeed.
	speed  float64   // What they were allowed over the last second.
	damper damper
}

// step takes the speed that containers were allowed, and the most that may be offered. It makes the falls that can't wait.
func (f *filler) step(now mono.Time, r *reading, speed, most float64) {
	if ease(&f.speed, speed, r.span, 1); speed >= slowSpeed {
		f.fastAt = now
	}
	if now.Sub(f.fastAt) >= squeezedAfter {
		f.offer = 0
	} else if f.offer > most {
		f.offer = floorTo(0.85*most, grain(r.capacity/32))
	}
}

// eachSecond takes the idle cores, and those that batch may use, over the last seconds.
func (f *filler) eachSecond(m *second, idle, available, most float64, b batch) {
	f.learn(m, b)
	step := grain(m.capacity / 32)
	want := min(idle*(1+f.extra), available/offerSpeed)
	want, next := floorTo(min(want+step/2, most, m.capacity), step), f.offer
	switch {
	case want > f.offer && f.speed > ampleSpeed, want < 0.8*f.offer-step:
		next = want
	}
	f.offer = f.damper.pass(f.offer, next, b.held.cpu, m.capacity)
}

// learn takes nothing from room that no task took, or that batch's limit kept from it.
func (f *filler) learn(m *second, b batch) {
	const fade = 0.01
	idle := min(m.capacity-m.used, m.available)
	if idle <= 0 || b.held.cpu == 0 {
		return
	}
	taken := f.offer-b.held.cpu < max(2*b.size.cpu, f.offer/8)
	switch unused := (idle - m.batch) / idle; {
	case unused > roomy && taken && f.offer < m.capacity:
		f.extra = min(f.extra+unused, 1/offerSpeed-1)
	case unused < snug:
		f.extra = max(0, f.extra-fade)
	}
}
