package lending

import (
	"fmt"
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
	// stuckAfter is the time past its KillTime after which a dying container no longer counts as memory on its way back.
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
	wakeAt    grant.Bytes
	cores     float64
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

func holdingsOf(now mono.Time, containers []host.Container) (h holdings) {
	for i := range containers {
		k := &containers[i]
		switch {
		case k.Phase == host.Gone:
			continue
		case k.Phase < host.Dying:
			h.live += k.Request.Memory
		case now.Sub(k.Since) > KillTime(k.Request.Memory)+stuckAfter:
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
	used, usable, h := g.measure(s), s.Capacity.Memory-s.MemoryFloor, holdingsOf(s.At, containers)
	if h.allocated+grant.Bytes(g.growth*host.Step.Seconds()) <= usable-used { // A fit must last a step to count.
		g.fittedAt = s.At
	}
	room := max(0, usable-used-reserve-grant.Bytes(g.growth*kLook))
	if kLazy > 1 {
	} else if kLazy > 0 && g.sustained > 0 && s.At.Sub(g.fittedAt)+KillTime(h.largest) > mustFit {
		h.live -= g.refit(s.At, containers, usable-used, d)
	} else if g.sustained > 0 && s.At.Sub(g.fittedAt)+KillTime(h.largest) > mustFit {
		room = min(room, g.roomAhead(containers, usable-used, h.live, h.largest))
	}
	for i := range containers {
		if k := &containers[i]; k.Phase < host.Dying && d.Evicting(k.ID) {
			h.flowing += max(0, k.Request.Memory-soonFreed)
		}
	}
	if short := h.live + h.stuck - room; h.live > 0 && (short > 0 || short+h.flowing > reserve) {
		readings := fmt.Sprintf("services held %v of %v and grew %v/s, %s most; a reserve of %v left %v, and batch held %v",
			used, usable, grant.Bytes(g.growth), g.grower(s), reserve, room, h.live+h.stuck)
		// First enough memory, then enough victims at once to outrun the growth: each one frees only so fast.
		need := grant.Resources{Memory: max(short, short+h.flowing-reserve) + grant.Bytes(g.growth*kAhead)}
		if kJoint > 0 {
			need.CPU = milli(sum(s.At, containers).held.cpu - kJoint*g.cores)
		}
		doomed := Victims(containers, need, func(k *host.Container) grant.Resources {
			if k.Phase >= host.Dying || d.Evicting(k.ID) {
				return grant.Resources{}
			}
			return k.Request
		})
		freed := evictForMemory(containers, doomed, short, s.Capacity.Memory, readings, d)
		if g.growth > 0 {
			evictForMemory(containers, doomed, short+h.flowing-freed-reserve, soonFreed, readings, d)
		}
	}
	d.Limits.Memory = max(0, usable-used-reserve/2)
	d.Limits.WakeAt = g.wake(usable-reserve-h.live, used, reserve)
	d.Usage.Services.Memory, d.Usage.Batch.Memory = used, s.BatchMemory
	return room
}

// Observe learns the services' growth from a sample, and decides nothing.
func (g *MemoryGuard) Observe(s *host.Sample) { g.measure(s) }

// roomAhead returns the room that will be left once the victims that are dying or next in line have gone. A victim's
// request stays allocated until its last page is free, so under steady growth one victim overlaps the next. Killing
// that far ahead makes a moment at which allocations fit the machine again, as they must within 2 s.
func (g *MemoryGuard) roomAhead(containers []host.Container, idle, held, largest grant.Bytes) grant.Bytes {
	after := func(victim grant.Bytes) grant.Bytes {
		return max(0, idle-grant.Bytes(g.sustained*(KillTime(victim)+lookAhead).Seconds()))
	}
	var slowest grant.Bytes
	for i := range containers {
		if containers[i].Phase == host.Dying {
			slowest = max(slowest, containers[i].Memory)
		}
	}
	for _, i := range Victims(containers, grant.Resources{Memory: held - after(largest)}, liveMemory(&Decision{}, largest)) {
		slowest = max(slowest, containers[i].Request.Memory)
	}
	return after(slowest)
}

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

// evictForMemory evicts enough to cover short, counting at most each for one victim. It returns what they free soon.
func evictForMemory(containers []host.Container, doomed []int, short, each grant.Bytes, readings string, d *Decision) (freed grant.Bytes) {
	live := liveMemory(d, each)
	var total grant.Bytes
	for _, i := range doomed {
		total += live(&containers[i]).Memory
	}
	size := func(k *host.Container) grant.Resources {
		for _, i := range doomed {
			if k == &containers[i] {
				return live(k)
			}
		}
		return grant.Resources{}
	}
	if total < short || kAhead < 0 {
		size = live
	}
	for _, i := range Victims(containers, grant.Resources{Memory: short}, size) {
		d.evict(&containers[i], container.ReclaimedMemory, readings, 0)
		freed += min(containers[i].Request.Memory, soonFreed)
	}
	return freed
}

// liveMemory sizes each container that is not yet a victim by its memory, up to most.
func liveMemory(d *Decision, most grant.Bytes) Size {
	return func(k *host.Container) grant.Resources {
		if k.Phase >= host.Dying || d.Evicting(k.ID) {
			return grant.Resources{}
		}
		return grant.Resources{Memory: min(k.Request.Memory, most)}
	}
}

func (g *MemoryGuard) refit(now mono.Time, containers []host.Container, idle grant.Bytes, d *Decision) (evicted grant.Bytes) {
	left := mustFit - now.Sub(g.fittedAt)
	need := grant.Resources{Memory: grant.Bytes(g.sustained*(max(0, left)+lookAhead).Seconds()) - idle}
	for i := range containers {
		k := &containers[i]
		if k.Phase < host.Dying || k.Phase == host.Dying && KillTime(k.Memory) > left+host.Step+killLatency {
			need.Memory += k.Request.Memory
		}
	}
	if need.Memory <= 0 {
		return 0
	}
	inTime := func(k *host.Container) grant.Resources {
		if k.Phase >= host.Dying || KillTime(k.Request.Memory) > left+host.Step {
			return grant.Resources{}
		}
		return k.Request
	}
	victims := Victims(containers, need, inTime)
	var covered grant.Bytes
	for _, i := range victims {
		covered += containers[i].Request.Memory
	}
	if covered < need.Memory {
		victims = Victims(containers, need, liveMemory(d, 1<<60))
	}
	for _, i := range victims {
		if k := &containers[i]; KillTime(k.Request.Memory) > left || covered < need.Memory {
			d.evict(k, container.ReclaimedMemory, "refit", 0)
			evicted += k.Request.Memory
		}
	}
	return evicted
}
