package lending

import (
	"fmt"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/host"
	"sublet.example/sublet/mono"
)

const (
	// lookAhead is how far ahead of a growing service the guard kills: a step until it looks again, as much again in
	// case that look is late, and the time until its victims' memory flows. A stall is dear, since a busy service
	// takes seconds to work off the requests that queued in it.
	lookAhead = 300 * time.Millisecond
	// stuckAfter is the time past when it should have gone, after which a dying container no longer counts as memory on its way back.
	stuckAfter = 600 * time.Millisecond
	// mustFit is how long allocations may exceed idle memory: 2 s, less some late steps.
	mustFit = 1700 * time.Millisecond
	// soonFreed is what one victim gives back within lookAhead.
	soonFreed = freeRate * grant.Bytes((lookAhead-killLatency)/time.Millisecond) / 1000
	// leastSpan is the shortest time over which a rate is taken.
	leastSpan = host.Step / 5
)

// MemoryGuard kills batch just in time for the services' memory. Memory can't be squeezed, so this is the whole
// of its defence; the agent's policy and the keeper share it. The zero value is ready to use.
type MemoryGuard struct {
	at        mono.Time
	used      grant.Bytes // By everything but batch, as of at.
	growth    float64     // Of used, in bytes a second; never negative.
	earlier   [2]float64  // The two rates before it.
	sustained float64     // The least of the three.
	fittedAt  mono.Time   // When allocations, dying containers included, last fitted beside the services.
	teardown  teardown
	wakeAt    grant.Bytes
	lows      []grant.Bytes // Each service's memory when the total last stood still or fell.
}

// holdings is batch's memory, by how soon it could be back.
type holdings struct {
	allocated grant.Bytes // Every request, the dying containers' included.
	largest   grant.Bytes // Of those.
	live      grant.Bytes // The requests of containers that are not dying.
	stuck     grant.Bytes // Held by dying containers that should have gone by now.
	flowing   grant.Bytes // Held by the other dying ones, and not back within lookAhead.
}

// holdings counts the containers that d evicts as dying.
func (g *MemoryGuard) holdings(now mono.Time, containers []host.Container, d *Decision) (h holdings) {
	var dying grant.Bytes
	for i := range containers {
		if containers[i].Phase == host.Dying {
			dying += containers[i].Request.Memory
		}
	}
	for i := range containers {
		k := &containers[i]
		switch {
		case k.Phase == host.Gone:
			continue
		case k.Phase < host.Dying && d.Evicting(k.ID):
			h.flowing += max(0, k.Request.Memory-soonFreed)
		case k.Phase < host.Dying:
			h.live += k.Request.Memory
		case now.Sub(k.Since) > max(KillTime(k.Request.Memory), g.teardown.takes(dying))+stuckAfter:
			h.stuck += k.Memory
		default:
			h.flowing += max(0, k.Memory-soonFreed)
		}
		h.allocated, h.largest = h.allocated+k.Request.Memory, max(h.largest, k.Request.Memory)
	}
	return h
}

// Guard sets d's memory limit and wake-up, and evicts what the services leave no room for. It returns that room.
func (g *MemoryGuard) Guard(s *host.Sample, containers []host.Container, reserve grant.Bytes, d *Decision) grant.Bytes {
	used, usable, h := g.measure(s), s.Capacity.Memory-s.MemoryFloor, g.holdings(s.At, containers, d)
	if h.allocated+grant.Bytes(g.growth*host.Step.Seconds()) <= usable-used { // A fit must last a step to count.
		g.fittedAt = s.At
	}
	room := max(0, usable-used-reserve-grant.Bytes(g.growth*lookAhead.Seconds())-g.teardown.headStart(s, g.growth, h.allocated))
	evict := func(victims []int) {
		if h.stuck == 0 {
			victims = paced(containers, victims, victimCores(g.teardown.idle), d)
		}
		for _, i := range victims {
			d.evict(&containers[i], container.ReclaimedMemory, fmt.Sprintf(
				"services held %v of %v and grew %v/s, %s most; a reserve of %v left %v, and batch held %v",
				used, usable, grant.Bytes(g.growth), g.grower(s), reserve, room, h.live+h.stuck), 0)
		}
		if len(victims) > 0 {
			h = g.holdings(s.At, containers, d)
		}
	}
	if g.growth > 0 && KillTime(h.largest) > mustFit {
		evict(g.forestall(containers, usable-used, h.largest, d))
	}
	if left := mustFit - s.At.Sub(g.fittedAt); (g.sustained > 0 || left < mustFit) &&
		max(KillTime(h.largest), g.teardown.takes(h.allocated)) > left {
		evict(g.refit(containers, usable-used, left, d))
	}
	if short := h.live + h.stuck - room; h.live > 0 && (short > 0 || short+h.flowing > reserve) {
		// One step's shortage alone would always take the smallest container, however much work it holds for its size.
		likely := Victims(containers, grant.Resources{Memory: short + max(0, h.flowing-reserve) + grant.Bytes(g.growth*lookAhead.Seconds())}, d.live)
		// First enough memory, then enough victims at once to outrun the growth: each one frees only so fast.
		evict(cover(containers, likely, short, s.Capacity.Memory, d))
		if g.growth > 0 {
			evict(cover(containers, likely, h.live+h.stuck+h.flowing-room-reserve, soonFreed, d))
		}
	}
	d.Pressing = h.live > 0 && grant.Bytes(g.sustained) > usable-used-h.live // Within a second.
	d.Limits.Memory = max(0, usable-used-reserve/2)
	d.Limits.WakeAt = g.wake(usable-reserve-h.live, used, reserve)
	d.Usage.Services.Memory, d.Usage.Batch.Memory = used, s.BatchMemory
	return room
}

// Observe learns the services' growth from a sample, and decides nothing.
func (g *MemoryGuard) Observe(s *host.Sample) { g.measure(s) }

// measure returns the memory of everything but batch, and updates its growth.
func (g *MemoryGuard) measure(s *host.Sample) grant.Bytes {
	used := s.OtherMemory
	for i := range s.Services {
		used += s.Services[i].Memory
	}
	span := s.At.Sub(g.at)
	if span < leastSpan {
		return used
	}
	if g.at != 0 {
		g.growth = max(0, float64(used-g.used)/span.Seconds())
		g.sustained = min(g.growth, g.earlier[0], g.earlier[1])
		g.earlier = [2]float64{g.growth, g.earlier[0]}
	}
	g.teardown.add(s, span)
	g.at, g.used = s.At, used
	if g.growth == 0 || len(g.lows) != len(s.Services) {
		g.lows = g.lows[:0]
		for i := range s.Services {
			g.lows = append(g.lows, s.Services[i].Memory)
		}
	}
	return used
}

// wake places the wake-up at or a little under the line where a kill falls due, and moves it only when it must.
func (g *MemoryGuard) wake(line, used, reserve grant.Bytes) grant.Bytes {
	if g.wakeAt > line+reserve/4 || g.wakeAt <= used || g.wakeAt < (line+used)/2 {
		g.wakeAt = max(line, used+reserve/4)
	}
	return g.wakeAt
}

// grower names the service whose memory is furthest above its recent low.
func (g *MemoryGuard) grower(s *host.Sample) string {
	name, most := "other processes", grant.Bytes(0)
	for i := range min(len(s.Services), len(g.lows)) {
		if grown := s.Services[i].Memory - g.lows[i]; grown > most {
			name, most = s.Services[i].Name, grown
		}
	}
	return name
}

// cover picks victims for a shortage, counting at most each for one. It takes the likely ones, if they are enough.
func cover(containers []host.Container, likely []int, short, each grant.Bytes, d *Decision) []int {
	some := func(k *host.Container) grant.Resources { return grant.Resources{Memory: min(d.live(k).Memory, each)} }
	size := func(k *host.Container) grant.Resources {
		if !slices.ContainsFunc(likely, func(i int) bool { return k == &containers[i] }) {
			return grant.Resources{}
		}
		return some(k)
	}
	if total(containers, size).Memory < short {
		size = some
	}
	return Victims(containers, grant.Resources{Memory: short}, size)
}
