package planner

import (
	"time"

	"sublet.example/sublet/internal/node/headroom"
	"sublet.example/sublet/mono"
)

// A container's speed is the share of its CPU request that it gets. It is owed a third.
const (
	// Under slowSpeed a node admits nothing, and a calm one begins to think of evicting.
	slowSpeed = 0.35
	// From reopenSpeed it admits again. A node that its offer has filled runs only a little faster.
	reopenSpeed = 0.37
	// Evictions aim for ampleSpeed.
	ampleSpeed = 0.4
	// The offer is never so large that containers would get under offerSpeed, or a mean of choppySpeed between frequent dips.
	offerSpeed, choppySpeed = 0.42, 0.43
	// mostBehind is how many seconds containers may fall behind ampleSpeed on a calm node. At 4, a minute would show under a third.
	mostBehind = 3
	// busyAbove is the services' share of the node from which containers are owed nothing: two thirds, and a margin for the estimate.
	busyAbove = 0.68
)

// overcommit is the default cpuRule. It admits requests until the idle cores are full, and lets containers wait out a surge.
//
// A thread at idle priority gets only the gaps of one core, so it takes about a thread on every core to fill them. How many
// requests that is depends on the tasks, so a feedback loop corrects the guess.
type overcommit struct {
	cpuPlan
	depth       float64 // The correction: one for tasks with a busy thread for each core that they request.
	available   float64 // The cores that batch may use, over the last seconds.
	threads     float64 // The threads that it takes to fill them, likewise.
	mostOffer   float64 // The envelope's bound, likewise.
	odometer    odometer
	squeezed    bool      // Some admitted work is short of its minimum share.
	squeezedAt  mono.Time // When it last was.
	closedUntil mono.Time
	outlastedAt mono.Time // When a container last ran out of patience.
	closings    float64   // How often that has begun, in about the last three minutes.
	behind      float64   // See mostBehind.
	rises       rises
}

func (p *overcommit) plan() cpuPlan { return p.cpuPlan }

func (p *overcommit) step(c *cpuState, r *reading, speed, supply float64) {
	available := supply - r.unproven.cpu
	follow(&p.available, available, r.span, r.capacity/12)
	follow(&p.threads, available/perThread(c.estimate), r.span, r.capacity/12)
	follow(&p.mostOffer, c.mostOffer, r.span, r.capacity/10)
	p.countSpeed(c, r, speed, supply)
	p.noteOutlasted(c)

	ease(&p.closings, 0, r.span, 180)
	was := p.squeezed
	p.squeezed = p.underMinShare(c)
	switch {
	case p.squeezed:
		if c.now.Sub(p.squeezedAt) > 3*time.Second {
			p.closings++
		}
		p.offer, p.squeezedAt = 0, c.now
	case was, p.offer == 0 && c.now.Sub(p.squeezedAt) < time.Second: // A surge has left it half empty, so it reopens at the first step that it may.
		p.moveOffer(c)
	case p.offer > c.mostOffer:
		p.offer = floorTo(0.98*c.mostOffer, grain(r.capacity/32))
	}
}

func (p *overcommit) eachSecond(c *cpuState, m *second, d *Decision) {
	p.learn(c, m)
	p.moveOffer(c)
	p.thin(c, m, d)
}

// follow smooths a reading over some seconds, but takes a jump at once.
func follow(mean *float64, v, span, jump float64) {
	ease(mean, v, span, 2)
	*mean = min(max(*mean, v-jump), v+jump)
}

func perThread(d *estimate) float64 { return headroom.PerThread(d.demand / d.capacity) }

// wanted returns the requests that should fill the cores that batch may use.
func (p *overcommit) wanted(c *cpuState) float64 {
	requests := min(max(p.depth*p.threads, p.available), p.available/offerSpeed)
	if p.choppy() { // The gaps between the dips must make up for them.
		return min(requests, c.habits.available.mean()/choppySpeed)
	}
	return requests
}

// learn works out, while cores stay unused, how many requests like the present ones would fill them. A full node shows nothing,
// so it tries with slowly fewer.
func (p *overcommit) learn(c *cpuState, m *second) {
	const full, fade, gain = 0.975, 0.004, 0.3
	usable, running := min(m.capacity-m.used, m.available), c.held.cpu-c.paused
	switch {
	case usable <= 0 || running <= 0 || p.offer == 0:
	case m.batch < full*usable:
		needed := running * min(usable/m.batch, 2) * perThread(c.estimate) / usable
		if usable > 2*m.batch { // That is only the least that it could take.
			needed = max(needed, p.depth)
		}
		deepest := max(p.depth, perThread(c.estimate)/offerSpeed+0.1) // The offer could not follow it further.
		p.depth += gain * fill(running, p.offer) * (min(needed, deepest) - p.depth)
	default:
		p.depth = max(p.depth-fade, perThread(c.estimate))
	}
}

func (p *overcommit) moveOffer(c *cpuState) {
	step := grain(c.estimate.capacity / 32)
	want, next := floorTo(min(p.wanted(c)+c.paused+step/2, p.mostOffer, c.mostOffer), step), p.offer
	if want > p.offer && p.mayRise(c) || want < 0.8*p.offer-step {
		next = want
	}
	p.offer = p.rises.pass(c, p.offer, next)
	p.heldBack = p.offer < next
}
