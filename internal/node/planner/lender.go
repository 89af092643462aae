package planner

import (
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// lender is the default Policy. It treats each resource by its nature. CPU comes back in an instant, so it is lent
// down to what the services' queues need, and squeezed. Memory comes back only by a kill, so it is lent up to the
// peaks that keep returning. Inside the package CPU is counted in cores and memory in GiB.
type lender struct {
	meter    meter
	estimate estimate
	limiter  limiter
	squeeze  squeeze
	guard    memoryGuard
	cpu      cpuOffer
	memory   memoryOffer
	habits   habits
	forecast forecast
	second   second  // So far.
	dying    float64 // The most cores that dying containers took at once in this step.
}

// New is the default Maker.
func New(history []byte) Policy {
	p := &lender{meter: meter{workloads: map[string]load{}}}
	p.restore(history)
	return p
}

// second is the mean of one second's steps, in cores.
type second struct {
	span      float64 // In seconds.
	capacity  float64
	used      float64
	demand    float64
	available float64 // What the load allowed batch.
	latest    float64 // The same, in the last step alone.
	offered   float64
}

func (m *second) add(r *reading, demand, available, offered float64) {
	m.span += r.span
	m.capacity, m.latest = r.capacity, available
	weight := r.span / m.span
	m.used += weight * (r.used - m.used)
	m.demand += weight * (demand - m.demand)
	m.available += weight * (available - m.available)
	m.offered += weight * (offered - m.offered)
}

func (m *second) idle() float64 { return m.capacity - m.used }

func (p *lender) Decide(s *host.Sample, containers []host.Container, d *Decision) {
	d.Usage.Reserve.Memory = memoryReserve(s.Capacity.Memory)
	p.habits.countExits(s.At, containers)
	p.countDying(containers)
	if p.meter.at == 0 {
		d.Usage.Bound = link.BoundNewService // Until the first second is in, nothing is known of any service.
	}
	r, fresh := p.meter.read(s)
	b := sum(s.At, containers)
	if fresh {
		p.estimate.add(r, min(p.limiter.limit, b.held.cpu))
	}
	if fresh && !p.meter.guessing() {
		p.guard.teardown.see(p.estimate.last(), p.limiter.brink, r.span)
	}
	room := p.guard.guard(s, containers, d.Usage.Reserve.Memory, d) - bytes(r.unproven.memory)
	if fresh {
		p.eachStep(s.At, containers, r, b, d)
		if p.second.span > (time.Second - host.Step/2).Seconds() {
			p.eachSecond(s, containers, b, room, d)
			d.Usage.Bound = p.bound(r)
		}
	}
	p.paceVictims(containers, d)
	d.Offer = grant.Resources{CPU: milli(p.cpu.offer), Memory: p.memory.step(min(room-p.guard.surging(), p.guard.exposure.offered))}
}

// paceVictims keeps teardown out of the services' way, unless they need the memory soon.
func (p *lender) paceVictims(containers []host.Container, d *Decision) {
	count, _ := d.queue(containers)
	canWait := p.guard.roomy && !d.Limits.Hurry
	d.Limits.Linger = canWait && p.limiter.brink
	// At the brink even gentle victims hurt, and for far longer.
	d.Limits.Gentle = canWait && !p.limiter.brink && count > p.guard.teardown.room
	if d.Limits.Hurry { // The services use less only because they are kept from running.
		d.Limits.CPU = 0
	}
}

// countDying notes containers that take batch's CPU to give their memory back. A small one comes and goes between steps.
func (p *lender) countDying(containers []host.Container) {
	var n float64
	for i := range containers {
		if k := &containers[i]; k.Phase == host.Dying && !k.Waiting || k.Phase == host.Gone && k.Since > p.meter.at {
			n += busyShare(k)
		}
	}
	p.dying = max(p.dying, n)
}

// busyShare is the most of one step for which a dying container keeps a core busy. A node that runs many tiny tasks
// would otherwise seem to have no CPU left for the rest.
func busyShare(k *host.Container) float64 {
	const slowestFree = grant.GiB // In a second. It is usually ten times as much.
	return min(1, float64(k.Request.Memory)/float64(slowestFree)/host.Step.Seconds())
}

func (p *lender) eachStep(now mono.Time, containers []host.Container, r *reading, b batch, d *Decision) {
	room := p.estimate.room()
	speed := fill(max(0, p.allowed(r, b.held.cpu+p.dying)-p.dying), b.held.cpu)
	p.dying = b.dying
	limit, available := p.limiter.next(r, &p.estimate, b)
	if b.victims && available < tightShare*room {
		p.squeeze.hurtAt = now
	}
	p.squeeze.step(now, containers, speed, r, available, b.held.cpu, d)
	p.cpu.step(now, r, &p.estimate, min(available, b.held.cpu))
	p.second.add(r, p.estimate.demand, available, p.cpu.offer)

	d.Limits.CPU, d.Usage.Reserve.CPU = milli(limit), milli(room-limit)
	d.Limits.Firm = p.limiter.firmCores > 0
	d.Usage.Services.CPU, d.Usage.Batch.CPU, d.Usage.Pressure = milli(r.used), milli(r.batch), float32(r.pressure)
}

// allowed returns the cores that batch could have had in the step that has just ended, of the held that it requested.
// Where it took about all of them, its own counter is the better witness. Time that its threads waited was not theirs.
func (p *lender) allowed(r *reading, held float64) float64 {
	idle := r.capacity - r.used
	// On a small node the noise can be as large as the idle cores, and batch that sleeps must not seem to have had them all.
	if r.batch > min(0.8*p.limiter.limit, max(idle/4, idle-3*p.estimate.deviation)) && r.batch > 0 {
		return r.batch
	}
	return max(r.batch, min(p.limiter.limit, idle, held*(1-r.batchPressure)))
}

// eachSecond does the work that needs no more than a second's resolution.
func (p *lender) eachSecond(s *host.Sample, containers []host.Container, b batch, room grant.Bytes, d *Decision) {
	m := &p.second
	used := load{m.demand, d.Usage.Services.Memory.GiB()}
	d.Usage.Requested = p.meter.learn(s)
	p.habits.add(s, m, used.memory, b)
	p.squeeze.eachSecond(s.At, containers, m, b, &p.habits, d)
	p.cpu.eachSecond(s.At, m, b, &p.habits, p.squeeze.dips.frequent(s.At), p.memory.offer.GiB()-b.held.memory < 2*b.size.memory)
	p.memory.eachSecond(s, used.memory, room.GiB(), &p.guard.exposure, b, &p.habits)
	p.forecast.eachSecond(s, used, p.habits.ramp.rate, d)
	*m = second{}
}

func (p *lender) bound(r *reading) link.Bound {
	switch {
	case r.unproven != load{}:
		return link.BoundNewService
	case p.limiter.cautious():
		return link.BoundLatency
	case p.habits.ramp.rate > 0:
		return link.BoundForecast
	case p.cpu.heldBack || p.memory.heldBack:
		return link.BoundHistory
	}
	return link.BoundIdle
}
