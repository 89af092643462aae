package planner

import (
	"fmt"
	"slices"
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
	// starvedAt is how much of a minute at full speed a container is denied when it counts as held under its third.
	starvedAt = 39 * time.Second
	// On a calm node, containers that run under slowSpeed are thinned out until the rest have ampleSpeed. That waits until they
	// are mostBehind seconds behind that speed. At 4 s, a minute would show under a third.
	slowSpeed, ampleSpeed, mostBehind = 0.35, 0.4, 2.2
)

// patience lets containers wait out a surge, in a pool that overcommits CPU. It evicts only those that have waited for too long, and
// as many as it takes for the rest to have a third of their requests on a calm node.
type patience struct {
	speed     float64 // The containers' mean share of their requests, over the last seconds.
	behind    float64 // See mostBehind.
	heldSince map[container.ID]mono.Time
	evict     []envelope.Eviction // The envelope may put these off, so each step asks again.
}

func (p *patience) eachSecond(now mono.Time, containers []host.Container, m *second, b batch, d *Decision) {
	speed := fill(m.allowed, b.held.cpu)
	ease(&p.speed, speed, 1, 3)
	p.behind = min(max(0, p.behind+ampleSpeed-speed), 2*mostBehind)
	if m.demand > busyAbove*m.capacity {
		p.behind, d.Limits.OwedSince = 0, now
	}
	before := len(d.Evict)
	p.forPatience(now, containers, d)
	p.forThird(now, containers, m, b, d)
	p.evict = append(p.evict[:0], d.Evict[before:]...)
	d.Evict = d.Evict[:before]
}

// forPatience begins early enough for the containers to go one at a time, which is all that a full machine can bear.
func (p *patience) forPatience(now mono.Time, containers []host.Container, d *Decision) {
	held := map[container.ID]mono.Time{}
	for i := range containers {
		if k := &containers[i]; k.Denied >= starvedAt && k.Phase < host.Dying {
			since, known := p.heldSince[k.ID]
			if held[k.ID] = since; !known {
				held[k.ID] = now.Add(-k.Denied)
			}
		}
	}
	p.heldSince = held
	lead := time.Duration(len(held)+4) * envelope.RoundEvery
	for i := range slices.Backward(containers) { // The youngest has least to lose, should the surge end meanwhile.
		k := &containers[i]
		if since, ok := held[k.ID]; ok && now.Sub(since)+lead >= d.Sharing.Patience && !d.Evicting(k) {
			d.Add(k, container.ReclaimedCPU, fmt.Sprintf("it had had under a third of its request for %v, and its patience was %v%s",
				now.Sub(since).Round(time.Second), d.Sharing.Patience, d.Blame()), cpuNotice)
			lead -= envelope.RoundEvery
		}
	}
}

func (p *patience) forThird(now mono.Time, containers []host.Container, m *second, b batch, d *Decision) {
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
