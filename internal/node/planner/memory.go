package planner

import (
	"cmp"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

const (
	// lookAhead is how far ahead of a growing service the guard kills: a step until it looks again, as much again in
	// case that look is late, and the time until its victims' memory flows. A stall is dear, since a busy service
	// takes seconds to work off the requests that queued in it.
	lookAhead = 300 * time.Millisecond
	// stuckAfter is the time past its KillTime after which a dying container no longer counts as memory on its way
	// back, unless memory is flowing: victims that share few cores are slow.
	stuckAfter = 600 * time.Millisecond
	// mustFit is how long allocations may exceed idle memory: 2 s, less some late steps.
	mustFit = 1700 * time.Millisecond
	// soonFreed is what one victim gives back within lookAhead.
	soonFreed = freeRate * grant.Bytes((lookAhead-killLatency)/time.Millisecond) / 1000
	// slowGrowth is the bytes a second that one victim outruns even on a full machine.
	slowGrowth = float64(freeRate) / 2
	// leastSpan is the shortest time over which a rate is taken.
	leastSpan = host.Step / 5
)

// memoryGuard kills batch just in time for the services' memory. Memory can't be squeezed, so this is the whole
// of its defence; the lender and [Standby] share it. The zero value is ready to use.
type memoryGuard struct {
	at        mono.Time
	firstAt   mono.Time   // Of the first sample.
	used      grant.Bytes // By everything but batch, as of at.
	growth    float64     // Of used, in bytes a second; never negative.
	earlier   [2]float64  // The two rates before it.
	sustained float64     // The least of the three.
	bounded   bool        // It is nearly all that of services within their requests.
	asked     grant.Bytes // The part of used that is within them.
	wanted    grant.Bytes // What they have left.
	fittedAt  mono.Time   // When allocations, dying containers included, last fitted beside the services.
	teardown  teardown
	batch     grant.Bytes // Held by batch, as of at.
	flowedAt  mono.Time   // When that last fell fast.
	exposure  exposure
	roomy     bool // The services will not soon need what dying containers hold.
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
func (g *memoryGuard) holdings(now mono.Time, containers []host.Container, d *Decision) (h holdings) {
	for i := range containers {
		k := &containers[i]
		switch {
		case k.Phase == host.Gone:
			continue
		case k.Phase < host.Dying && d.Evicting(k.ID):
			h.flowing += max(0, k.Request.Memory-soonFreed)
		case k.Phase < host.Dying:
			h.live += k.Request.Memory
		case now.Sub(k.Since) > KillTime(k.Request.Memory)+stuckAfter && now.Sub(g.flowedAt) > lookAhead:
			h.stuck += k.Memory
		default:
			h.flowing += max(0, k.Memory-soonFreed)
		}
		h.allocated, h.largest = h.allocated+k.Request.Memory, max(h.largest, k.Request.Memory)
	}
	return h
}

// guard sets d's memory limits, and evicts what the services leave no room for. It returns that room.
func (g *memoryGuard) guard(s *host.Sample, containers []host.Container, reserve grant.Bytes, d *Decision) grant.Bytes {
	used, usable := g.measure(s), s.Capacity.Memory-s.MemoryFloor
	r := reclaim{guard: g, sample: s, containers: containers, d: d, idle: usable - used, reserve: reserve, holdings: g.holdings(s.At, containers, d)}
	if r.allocated+grant.Bytes(g.growth*host.Step.Seconds()) <= r.idle { // A fit must last a step to count.
		g.fittedAt = s.At
	}
	g.exposure.bound(s, r.idle, g.wanted, r.largest, &g.teardown)
	r.room = max(0, r.idle-max(reserve, r.likely(reserve+grant.Bytes(g.growth*lookAhead.Seconds()))))
	room := max(0, r.room-g.teardown.headStart(g.growth, r.allocated, g.wanted))
	g.roomy = r.allocated+reserve/2+grant.Bytes(g.growth*mustFit.Seconds()) <= r.idle
	d.Limits.Hurry = r.allocated > 0 && r.run(min(room, g.exposure.kept))
	if d.Limits.Hurry {
		g.teardown.muffled, g.exposure.waryUntil = true, s.At.Add(waryFor)
	}
	d.Pressing = r.live > 0 && grant.Bytes(g.sustained) > r.idle-r.live // Within a second.
	d.Limits.Memory = max(0, r.idle-reserve/2)
	d.Limits.WakeAt = g.wake(usable-reserve-r.live, used, reserve)
	d.Usage.Services.Memory, d.Usage.Batch.Memory = used, s.BatchMemory
	return room
}

// surging returns what the services are about to take in a surge. A container that is started in it would only be killed.
func (g *memoryGuard) surging() grant.Bytes {
	const ahead = 1.3 // Seconds.
	if g.sustained < slowGrowth {
		return 0
	}
	return min(g.wanted, grant.Bytes(ahead*g.sustained))
}

// measure returns the memory of everything but batch, and updates its growth.
func (g *memoryGuard) measure(s *host.Sample) grant.Bytes {
	used, asked := s.OtherMemory, grant.Bytes(0)
	g.wanted = 0
	for i := range s.Services {
		v := &s.Services[i]
		used, asked, g.wanted = used+v.Memory, asked+min(v.Memory, v.Request.Memory), g.wanted+max(0, v.Request.Memory-v.Memory)
	}
	span := s.At.Sub(g.at)
	if span < leastSpan {
		return used
	}
	if g.firstAt = cmp.Or(g.firstAt, s.At); g.at != 0 {
		g.growth = max(0, float64(used-g.used)/span.Seconds())
		g.sustained = min(g.growth, g.earlier[0], g.earlier[1])
		g.earlier = [2]float64{g.growth, g.earlier[0]}
	}
	if float64(g.batch-s.BatchMemory) > float64(freeRate)/10*span.Seconds() {
		g.flowedAt = s.At
	}
	g.bounded = asked-g.asked >= (used-g.used)/10*9
	g.at, g.used, g.asked, g.batch = s.At, used, asked, s.BatchMemory
	if g.growth == 0 || len(g.lows) != len(s.Services) {
		g.lows = g.lows[:0]
		for i := range s.Services {
			g.lows = append(g.lows, s.Services[i].Memory)
		}
	}
	return used
}

// wake places the wake-up at or a little under the line where a kill falls due, and moves it only when it must.
func (g *memoryGuard) wake(line, used, reserve grant.Bytes) grant.Bytes {
	if g.wakeAt > line+reserve/4 || g.wakeAt <= used || g.wakeAt < (line+used)/2 {
		g.wakeAt = max(line, used+reserve/4)
	}
	return g.wakeAt
}

// grower names the service whose memory is furthest above its recent low.
func (g *memoryGuard) grower(s *host.Sample) string {
	if g.growth == 0 {
		return "none"
	}
	name, most := "other processes", grant.Bytes(0)
	for i := range min(len(s.Services), len(g.lows)) {
		if grown := s.Services[i].Memory - g.lows[i]; grown > most {
			name, most = s.Services[i].Name, grown
		}
	}
	return name
}
