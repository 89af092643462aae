package planner

import (
	"fmt"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

const (
	// busyAbove is the services' share of the node from which containers are owed nothing: two thirds, and a margin for the estimate.
	busyAbove = 0.69
	// On a calm node, containers that run under slowSpeed are thinned out until the rest have ampleSpeed. That waits until they
	// are mostBehind seconds behind that speed. At 4 s, a minute would show under a third.
	slowSpeed, ampleSpeed, mostBehind = 0.35, 0.4, 2.2
)

// thinner evicts as many containers as it takes for the rest to have a third of their requests, while a node whose pool
// overcommits CPU is calm. In a surge they wait, and the envelope ends that.
type thinner struct {
	speed  float64             // The containers' mean share of their requests, over the last seconds.
	behind float64             // See mostBehind.
	evict  []envelope.Eviction // The envelope may put these off, so each step asks again.
}

func (p *thinner) eachSecond(now mono.Time, containers []host.Container, m *second, b batch, d *Decision) {
	speed := fill(m.allowed, b.held.cpu)
	ease(&p.speed, speed, 1, 3)
	p.behind = min(max(0, p.behind+ampleSpeed-speed), 2*mostBehind)
	if m.demand > busyAbove*m.capacity {
		p.behind, d.Limits.OwedSince = 0, now
	}
	before := len(d.Evict)
	p.forThird(now, containers, m, b, d)
	p.evict = append(p.evict[:0], d.Evict[before:]...)
	d.Evict = d.Evict[:before]
}

func (p *thinner) forThird(now mono.Time, containers []host.Container, m *second, b batch, d *Decision) {
	speed := max(p.speed, fill(m.allowed, b.held.cpu))
	if p.behind < mostBehind || speed >= slowSpeed {
		return
	}
	// One that sleeps is not slow, and its leaving would speed up nobody.
	hungry := envelope.Size(d.live).If(func(k *host.Container) bool { return !k.Paused && k.Denied > min(now.Sub(k.Started), time.Minute)/4 })
	excess := grant.Resources{CPU: milli(b.held.cpu * (1 - speed/ampleSpeed))}
	for _, i := range envelope.Victims(containers, excess, hungry) {
		d.Add(&containers[i], container.ReclaimedCPU, fmt.Sprintf("services used %.1f cores and left %.1f for the %.1f that batch requested, "+
			"too little for each container to get a third%s", m.used, m.available, b.held.cpu, d.Blame()), cpuNotice)
	}
}
