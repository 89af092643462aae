package planner

import (
	"fmt"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
)

const (
	// killAhead is how much of the services' growth is cleared in advance.
	killAhead = 3 * host.Step
	// fastGrowth is the bytes a second from which the services are taken to be in a surge.
	fastGrowth = 5 * float64(grant.GiB)
	// surgeAhead is the seconds of a surge that are not offered. A container that is started in it would only be killed.
	surgeAhead = 1.3
)

// killAhead kills for the services' growth while victims can still go at idle priority, which hurts nobody.
// The envelope would kill later, at the services' cost. It returns the memory that batch may hold.
func (p *lender) killAhead(s *host.Sample, containers []host.Container, d *Decision) grant.Bytes {
	e := p.bounds
	// A jump may be over already. If it is not, the envelope kills for it.
	ahead := max(e.Node.Memory.Lasting(killAhead), min(e.Node.Memory.KeptFor(2, killAhead), grant.Bytes(fastGrowth*killAhead.Seconds())))
	room := max(0, e.Node.Memory.Idle-max(e.Node.Memory.Reserve, min(e.Node.Memory.Reserve+ahead, e.Node.Memory.Wanted)))
	live := d.live
	// The reading of other processes flickers as files are deleted. That may lower the offer, but the reserve bears it for what runs.
	borne := min(s.OtherMemory, e.Node.Memory.Reserve/4)
	// Requests need only fit what the services have taken. What they are yet to take needs pages, and most tasks hold less than they request.
	held := reclaim.Total(containers, reclaim.Held.If(func(k *host.Container) bool { return !d.Evicting(k) })).Memory
	need := max(reclaim.Total(containers, live).Memory-max(0, e.Node.Memory.Idle-e.Node.Memory.Reserve), held-room) - borne
	// Victims are ranked as if the growth went on, so that a large one counts for its size. No more of them are taken for that.
	further := grant.Resources{Memory: need + min(e.Node.Memory.Wanted, grant.Bytes(e.Node.Memory.Growth/2))}
	var ranked []int
	if need > 0 {
		ranked = reclaim.Victims(containers, further, reclaim.Size(live).If(e.Node.Exposed))
	}
	for _, i := range ranked {
		if need <= 0 {
			break
		}
		need -= containers[i].Request.Memory
		d.Add(&containers[i], container.ReclaimedMemory, fmt.Sprintf("%s; a reserve of %v left %v", e.Node.Memory.DescribeUse(), e.Node.Memory.Reserve, room), 0)
	}
	if e.Node.Memory.Growth > fastGrowth {
		room -= min(e.Node.Memory.Wanted, grant.Bytes(surgeAhead*e.Node.Memory.Growth))
	}
	return room
}

// live is the size of a container that is neither dying nor evicted by d: its request.
func (d *Decision) live(k *host.Container) grant.Resources {
	if d.Evicting(k) {
		return grant.Resources{}
	}
	return k.Request
}
