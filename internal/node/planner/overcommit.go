package planner

import (
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/headroom"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/mono"
)

// A container's speed is the share of its CPU request that it gets. It is owed a third.
const (
	// Under slowSpeed a node admits nothing, and a calm one begins to think of evicting.
	slowSpeed = 0.35
	// From ampleSpeed it admits again. Evictions aim for it too.
	ampleSpeed = 0.4
	// The offer is never so large that containers would get under offerSpeed, or a mean of choppySpeed between frequent dips.
	offerSpeed, choppySpeed = 0.44, 0.43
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
	squeezed    bool      // Some admitted work is short of its third.
	squeezedAt  mono.Time // When it last was.
	closedUntil mono.Time
	closings    float64 // How often that has begun, in about the last three minutes.
	taken       float64 // The requests that the node held when it was last open.
	behind      float64 // See mostBehind.
	damper      damper
}

func (p *overcommit) plan() cpuPlan { return p.cpuPlan }

func (p *overcommit) step(c *cpuState, r *reading, speed, supply float64) {
	available := supply - r.unproven.cpu
	follow(&p.available, available, r.span, r.capacity/12)
	follow(&p.threads, available/perThread(c.estimate), r.span, r.capacity/12)
	follow(&p.mostOffer, c.mostOffer, r.span, r.capacity/10)
	p.countSpeed(c, r, speed, supply)

	ease(&p.closings, 0, r.span, 180)
	if p.offer > 0 {
		p.taken = c.held.cpu
	}
	was := p.squeezed
	p.squeezed = p.shortOfAThird(c)
	switch {
	case p.squeezed:
		if c.now.Sub(p.squeezedAt) > 3*time.Second {
			p.closings++
		}
		p.offer, p.squeezedAt = 0, c.now
	case was:
		p.moveOffer(c)
	case p.offer > c.mostOffer:
		p.offer = floorTo(0.98*c.mostOffer, grain(r.capacity/32))
	}
}

// countSpeed takes the speed that all of batch was allowed, and counts that of the containers that are trying to run.
func (p *overcommit) countSpeed(c *cpuState, r *reading, speed, supply float64) {
	if c.now.Sub(p.odometer.now) > longestSpan && c.held.cpu > 0 { // The keeper has held them meanwhile.
		p.closedUntil = c.now.Add(2 * time.Second)
	}
	running := c.held.cpu - c.paused - c.unwanted
	threads := running + c.sweepers
	unhindered := max(fill(r.batch, threads), 1-r.batchPressure)
	p.odometer.advance(c.now, min(fill(speed*c.held.cpu, running), fill(supply, threads), unhindered))
}

// shortOfAThird looks over 2 s, and also over less, so that the offer has closed 2 s into a surge. A container that has been
// short for most of a minute must show a whole good second.
func (p *overcommit) shortOfAThird(c *cpuState) bool {
	slow := min(p.odometer.speed(1500*time.Millisecond), p.odometer.speed(2*time.Second)) < slowSpeed && c.held.cpu > 0
	for i := range c.containers {
		switch k := &c.containers[i]; {
		case k.Phase >= host.Dying || k.Denied < host.MostDenied-host.DeniedAge:
		case k.Paused:
			p.closedUntil = c.now.Add(2 * time.Second)
		case slow:
			p.closedUntil = max(p.closedUntil, c.now.Add(time.Second/2))
		}
	}
	return slow || c.now < p.closedUntil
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

func (p *overcommit) choppy() bool { return p.closings > 4 }

// mayRise reports whether the admitted work is fast enough for more. Between frequent dips, those that wait must first have
// had a good minute, or their patience would run out.
func (p *overcommit) mayRise(c *cpuState) bool {
	if p.squeezed || p.choppy() && slices.ContainsFunc(c.containers, func(k host.Container) bool { return waited(c.now, &k) > 2*time.Minute }) {
		return false
	}
	return p.odometer.speed(time.Second) > ampleSpeed || c.held.cpu == 0
}

func waited(now mono.Time, k *host.Container) time.Duration {
	if k.WaitingSince == 0 || k.Phase >= host.Dying {
		return 0
	}
	return now.Sub(k.WaitingSince)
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
		deepest := max(p.depth, perThread(c.estimate)/offerSpeed+0.1) // The offer could not follow it further.
		p.depth += gain * fill(running, p.offer) * (min(needed, deepest) - p.depth)
	default:
		p.depth = max(p.depth-fade, perThread(c.estimate))
	}
}

func (p *overcommit) moveOffer(c *cpuState) {
	step := grain(c.estimate.capacity / 32)
	want, next := floorTo(min(p.wanted(c)+c.paused+step/2, 0.97*p.mostOffer, c.mostOffer), step), p.offer
	if want > p.offer && p.mayRise(c) || want < 0.8*p.offer-step {
		next = want
	}
	p.damper.worth = p.worthARise(c, next)
	p.offer = p.damper.pass(p.offer, next, c.held.cpu, c.estimate.capacity)
	p.heldBack = p.offer < next
}

// worthARise returns the share of an offer that must stand empty, for a node that has turned too often to make it. A closed node
// whose containers hold work for minutes loses little by waiting. Any other loses that share of its harvest.
func (p *overcommit) worthARise(c *cpuState, next float64) float64 {
	const least, most = 0.05, 0.45
	if p.offer > 0 {
		return least
	}
	long := fill(c.age.Seconds(), 180)
	wouldHold := 1 - long*(1-fill(p.taken, next)) // Memory, or a short queue, may leave most of the offer empty anyway.
	return max(least, 1-wouldHold*(1-most*long*(1+wouldHold)/2))
}

// thin evicts as many containers as it takes for the rest to have their third, while the node is calm. In a surge they wait, and
// the envelope ends that when their patience is over.
func (p *overcommit) thin(c *cpuState, m *second, d *Decision) {
	p.evict = p.evict[:0]
	credited := p.odometer.speed(time.Second)
	if m.demand > busyAbove*m.capacity {
		credited, d.Limits.OwedSince = 1, c.now
	}
	p.behind = min(max(0, p.behind+ampleSpeed-credited), 2*mostBehind)
	speed := max(p.odometer.speed(time.Second), p.odometer.speed(4*time.Second))
	if p.behind < mostBehind || speed >= slowSpeed {
		return
	}
	// One that sleeps is not slow, and its leaving would speed up nobody.
	hungry := reclaim.Size(d.live).If(func(k *host.Container) bool { return !k.Paused && k.Denied > min(c.now.Sub(k.Started), time.Minute)/4 })
	excess := grant.Resources{CPU: milli((c.held.cpu - c.paused) * (1 - speed/ampleSpeed))}
	chosen := envelope.Orders{Evict: p.evict}
	for _, i := range reclaim.Victims(c.containers, excess, hungry) {
		chosen.Add(&c.containers[i], container.ReclaimedCPU, tooLittleForAll(m, c.batch, d), cpuNotice)
	}
	p.evict = chosen.Evict
}
