package lending

import (
	"fmt"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/host"
	"sublet.example/sublet/mono"
)

// simple lends what is idle less a fixed margin.
type simple struct {
	at       mono.Time
	counters map[uint64]time.Duration
	other    time.Duration
	used     grant.MilliCPU
	memory   grant.Bytes
	tightAt  mono.Time
	starved  mono.Time
}

// New returns the default policy.
func New([]byte) Policy { return &simple{counters: map[uint64]time.Duration{}} }

func (p *simple) History() []byte { return nil }

func (p *simple) Decide(s *host.Sample, containers []host.Container, d *Decision) {
	use := grant.Resources{Memory: s.OtherMemory}
	var requested grant.Resources
	for i := range s.Services {
		use.Memory += s.Services[i].Memory
		requested = requested.Add(s.Services[i].Request)
	}
	growth := max(0, use.Memory-p.memory)
	if p.at == 0 {
		growth = 0
	}
	if dt := s.At.Sub(p.at); dt >= host.Step/2 {
		p.used, p.at, p.memory = p.measure(s, dt), s.At, use.Memory
	}
	use.CPU = p.used
	reserve := grant.Resources{CPU: s.Capacity.CPU / 12, Memory: max(grant.GiB, s.Capacity.Memory/25) + 4*growth}
	room := s.Capacity.Sub(grant.Resources{Memory: s.MemoryFloor}).Sub(use).Beyond(reserve)
	d.Limits = host.Limits{Resources: room}
	d.Usage.Services, d.Usage.Requested, d.Usage.Reserve, d.Usage.Batch.Memory = use, requested, reserve, s.BatchMemory

	step := s.Capacity.Scale(1.0 / 32)
	coarse := grant.Resources{CPU: room.CPU / step.CPU * step.CPU, Memory: room.Memory / step.Memory * step.Memory}
	if !d.Offer.Fits(room) {
		d.Offer, p.tightAt = d.Offer.Min(coarse), s.At
	} else if s.At.Sub(p.tightAt) > 3*time.Second {
		d.Offer, p.tightAt = coarse, s.At
	}
	d.Outlook = grant.Outlook{Minute: d.Offer, TenMinutes: d.Offer, Hour: d.Offer}
	p.evict(s, containers, room, d)
}

func (p *simple) measure(s *host.Sample, dt time.Duration) grant.MilliCPU {
	rate := func(d time.Duration) grant.MilliCPU { return grant.MilliCPU(1000 * d / dt) }
	used := rate(s.OtherCPU - p.other)
	p.other = s.OtherCPU
	for i := range s.Services {
		v := &s.Services[i]
		if before, ok := p.counters[v.Instance]; ok {
			used += rate(v.CPU - before)
		} else {
			used += v.Request.CPU
		}
		p.counters[v.Instance] = v.CPU
	}
	return used
}

func (p *simple) evict(s *host.Sample, containers []host.Container, room grant.Resources, d *Decision) {
	size := func(c *host.Container) grant.Resources {
		if c.Phase >= host.Dying {
			return grant.Resources{}
		}
		return c.Request
	}
	var held grant.Resources
	for i := range containers {
		held = held.Add(size(&containers[i]))
	}
	need, reason := grant.Resources{Memory: held.Memory - room.Memory}, container.ReclaimedMemory
	if held.CPU <= 2*room.CPU {
		p.starved = s.At
	} else if need.Memory <= 0 && s.At.Sub(p.starved) > 10*time.Second {
		need, reason = grant.Resources{CPU: held.CPU - 3*room.CPU/2}, container.ReclaimedCPU
	}
	for _, i := range Victims(containers, need, size) {
		why := container.End{Reason: reason, Detail: fmt.Sprintf("batch held %v, and the services left %v", held, room)}
		d.Evict = append(d.Evict, Eviction{ID: containers[i].ID, Why: why})
	}
}
