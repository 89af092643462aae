package lending

import (
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/host"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

// lender is the default Policy. It treats each resource by its nature. CPU comes back in an instant, so it is lent
// down to what the services' queues need, and squeezed. Memory comes back only by a kill, so it is lent up to the
// peaks that keep returning. Inside the package CPU is counted in cores and memory in GiB.
type lender struct {
	meter   meter
	limiter limiter
	squeeze squeeze
	guard   MemoryGuard
	cpu     cpuOffer
	memory  memoryOffer
	past    past
	rival   percentile

	secondAt mono.Time // The start of the second that is being summed.
	second   mean
}

// New is the default Maker.
func New(history []byte) Policy {
	p := &lender{meter: meter{workloads: map[string]load{}}}
	p.restore(history)
	return p
}

// load is an amount of CPU in cores, and of memory in GiB.
type load struct{ cpu, memory float64 }

func loadOf(r grant.Resources) load { return load{r.CPU.Cores(), r.Memory.GiB()} }

func (l load) resources() grant.Resources {
	return grant.Resources{CPU: milli(l.cpu), Memory: bytes(l.memory)}
}

func (l load) max(o load) load { return load{max(l.cpu, o.cpu), max(l.memory, o.memory)} }

func milli(cores float64) grant.MilliCPU { return grant.MilliCPU(max(0, cores) * float64(grant.Core)) }

func bytes(gib float64) grant.Bytes { return grant.Bytes(max(0, gib) * float64(grant.GiB)) }

// batch is what the containers that are not yet dying add up to.
type batch struct {
	held load
	size load          // Of the container that a core or a GiB typically belongs to.
	age  time.Duration // Their mean age, by CPU: about what a kill loses, and about how long they have left.
}

func sum(now mono.Time, containers []host.Container) (b batch) {
	var age float64
	for i := range containers {
		if k := &containers[i]; k.Phase < host.Dying {
			r := loadOf(k.Request)
			b.held, b.size = load{b.held.cpu + r.cpu, b.held.memory + r.memory}, load{b.size.cpu + r.cpu*r.cpu, b.size.memory + r.memory*r.memory}
			age += r.cpu * float64(now.Sub(k.Started))
		}
	}
	if b.held.cpu > 0 && b.held.memory > 0 {
		b.size, b.age = load{b.size.cpu / b.held.cpu, b.size.memory / b.held.memory}, time.Duration(age/b.held.cpu)
	}
	return b
}

// mean sums the steps of one second.
type mean struct{ span, used, idle, available, offered, batch float64 }

func (p *lender) Decide(s *host.Sample, containers []host.Container, d *Decision) {
	reserve := p.memory.reserve(s)
	room := p.guard.Guard(s, containers, reserve, d)
	d.Usage.Reserve.Memory = reserve
	r, fresh := p.meter.read(s)
	if fresh {
		b := sum(s.At, containers)
		// What batch could have had in the step that has just ended, and what it could have from here on.
		allowed := max(r.batch, min(p.limiter.limit, r.capacity-r.used))
		limit := p.limiter.next(r)
		available := max(0, min(limit, r.capacity-r.used))
		if p.limiter.flinch > 0 {
			available = min(p.limiter.steady, r.capacity-r.used)
		}
		p.squeeze.step(s.At, containers, min(1, (allowed+1e-9)/b.held.cpu), r, available, d)
		d.Offer.CPU = milli(p.cpu.step(s.At, r, min(available, b.held.cpu)))
		d.Limits.CPU = milli(limit)
		p.second = mean{
			p.second.span + r.span, p.second.used + r.used*r.span, p.second.idle + (r.capacity-r.used)*r.span,
			p.second.available + available*r.span, p.second.offered + d.Offer.CPU.Cores()*r.span, p.second.batch + r.batch*r.span,
		}
		if s.At.Sub(p.secondAt) > time.Second-host.Step/2 {
			p.eachSecond(s, containers, r, b, room, d)
		}
		d.Usage.Services.CPU, d.Usage.Batch.CPU, d.Usage.Pressure = milli(r.used), milli(r.batch), float32(r.pressure)
		d.Usage.Reserve.CPU = milli(r.capacity - r.used - limit)
	}
	d.Offer.Memory = p.memory.step(room - bytes(p.meter.last.unproven.memory))
}

// eachSecond does the work that needs no more than a second's resolution.
func (p *lender) eachSecond(s *host.Sample, containers []host.Container, r *reading, b batch, room grant.Bytes, d *Decision) {
	m := p.second
	m = mean{m.span, m.used / m.span, m.idle / m.span, m.available / m.span, m.offered / m.span, m.batch / m.span}
	p.secondAt, p.second = s.At, mean{}
	used := load{m.used, d.Usage.Services.Memory.GiB()}

	d.Usage.Requested = p.meter.learn(s)
	p.past.add(s, used, m.used/(1+interference*min(1, m.batch/max(m.idle, 1e-3))), m.available, b.age)
	p.squeeze.eachSecond(s.At, containers, m, b, d)
	p.cpu.eachSecond(s.At, r, m, b, &p.past, p.squeeze.dips.frequent(s.At))
	p.memory.eachSecond(s, used.memory, room.GiB()-r.unproven.memory, b, &p.past)
	if rival > 0 {
		o := p.rival.offer(used, loadOf(s.Capacity), room.GiB())
		p.cpu.offer, p.memory.offer = min(o.CPU.Cores(), max(0, m.idle+r.capacity/25-r.unproven.cpu)), o.Memory
		p.cpu.offer = floorTo(p.cpu.offer, grain(r.capacity/32))
	}
	d.Offer = grant.Resources{CPU: milli(p.cpu.offer), Memory: p.memory.offer}
	p.past.outlook(s, used, d)
	d.Usage.Bound = p.bound(r)
}

func (p *lender) bound(r *reading) link.Bound {
	switch {
	case r.unproven != load{}:
		return link.BoundNewService
	case p.limiter.cautious():
		return link.BoundLatency
	case p.cpu.heldBack || p.memory.heldBack:
		return link.BoundHistory
	}
	return link.BoundIdle
}

// ease moves an exponential mean with time constant tau toward v, over span. Both are in seconds.
func ease(mean *float64, v, span, tau float64) { *mean += (v - *mean) * span / (tau + span) }
