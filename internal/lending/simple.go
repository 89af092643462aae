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
	guard    MemoryGuard
	tightAt  mono.Time
	squeeze  float64 // The share of their requests that containers have lately gone without.
}

// New returns the default policy.
func New([]byte) Policy { return &simple{counters: map[uint64]time.Duration{}} }

func (p *simple) History() []byte { return nil }

func (p *simple) Decide(s *host.Sample, containers []host.Container, d *Decision) {
	dt := s.At.Sub(p.at)
	if dt >= host.Step/2 {
		p.used, p.at = p.measure(s, dt), s.At
	}
	reserve := grant.Resources{CPU: s.Capacity.CPU / 12, Memory: max(grant.GiB/2, s.Capacity.Memory/60)}
	room := grant.Resources{CPU: max(0, s.Capacity.CPU-p.used-reserve.CPU), Memory: p.guard.Guard(s, containers, reserve.Memory, d)}
	d.Limits.CPU, d.Usage.Services.CPU, d.Usage.Reserve = room.CPU, p.used, reserve

	step := s.Capacity.Scale(1.0 / 64)
	coarse := grant.Resources{CPU: room.CPU / step.CPU * step.CPU, Memory: room.Memory / step.Memory * step.Memory}
	if !d.Offer.Fits(room) {
		d.Offer, p.tightAt = d.Offer.Min(coarse), s.At
	} else if s.At.Sub(p.tightAt) > 3*time.Second {
		d.Offer, p.tightAt = coarse, s.At
	}
	d.Outlook = grant.Outlook{Minute: d.Offer, TenMinutes: d.Offer, Hour: d.Offer}
	p.evict(min(dt, host.Step), containers, room, d)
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

func (p *simple) evict(dt time.Duration, containers []host.Container, room grant.Resources, d *Decision) {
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
	var need grant.Resources
	// A mean, because a squeeze that lets up for an instant is still a squeeze.
	const memory = 10 * time.Second
	lacking := 1 - min(1, float64(room.CPU+1)/float64(held.CPU+1))
	p.squeeze += (lacking - p.squeeze) * dt.Seconds() / memory.Seconds()
	if len(d.Evict) == 0 && p.squeeze > 0.5 && lacking > 0.5 {
		need.CPU = held.CPU - 3*room.CPU/2
	}
	for _, i := range Victims(containers, need, size) {
		why := container.End{Reason: container.ReclaimedCPU, Detail: fmt.Sprintf("batch held %v, and the services left %v", held, room)}
		d.Evict = append(d.Evict, Eviction{ID: containers[i].ID, Why: why})
	}
}
