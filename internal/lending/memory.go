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
	// lookAhead is how far ahead of a growing service the guard kills: one step until it looks again, and the time
	// until its victims' memory flows.
	lookAhead = 250 * time.Millisecond
	// stuckAfter is the time past its KillTime after which a dying container no longer counts as memory on its way back.
	stuckAfter = 600 * time.Millisecond
	// leastSpan is the shortest time over which a rate is taken.
	leastSpan = host.Step / 5
)

// MemoryGuard kills batch just in time for the services' memory. Memory can't be squeezed, so this is the whole
// of its defence; the agent's policy and the keeper share it. The zero value is ready to use.
type MemoryGuard struct {
	at     mono.Time
	used   grant.Bytes // By everything but batch, as of at.
	growth float64     // Of used, in bytes a second; never negative.
	wakeAt grant.Bytes
}

// Guard sets d's memory limit and wake-up, and evicts what the services leave no room for. It returns that room.
func (g *MemoryGuard) Guard(s *host.Sample, containers []host.Container, reserve grant.Bytes, d *Decision) grant.Bytes {
	used := s.OtherMemory
	for i := range s.Services {
		used += s.Services[i].Memory
	}
	g.measure(s.At, used)
	usable := s.Capacity.Memory - s.MemoryFloor
	coming := grant.Bytes(g.growth * lookAhead.Seconds())
	room := max(0, usable-used-reserve-coming)

	var held, stuck grant.Bytes
	for i := range containers {
		k := &containers[i]
		if k.Phase < host.Dying {
			held += k.Request.Memory
		} else if k.Phase == host.Dying && s.At.Sub(k.Since) > KillTime(k.Request.Memory)+stuckAfter {
			stuck += k.Memory
		}
	}
	if short := held + stuck - room; short > 0 && held > 0 {
		evictForMemory(s, containers, short, d, fmt.Sprintf(
			"services held %v of %v and grew %v/s; with a reserve of %v that left %v, and batch held %v",
			used, usable, grant.Bytes(g.growth), reserve, room, held+stuck))
	}
	d.Limits.Memory = max(0, usable-used-reserve/2)
	d.Limits.WakeAt = g.wake(usable-reserve-held, used, reserve)
	d.Usage.Services.Memory, d.Usage.Batch.Memory = used, s.BatchMemory
	return room
}

func (g *MemoryGuard) measure(now mono.Time, used grant.Bytes) {
	span := now.Sub(g.at)
	if span < leastSpan {
		return
	}
	if g.at != 0 {
		g.growth = max(0, float64(used-g.used)/span.Seconds())
	}
	g.at, g.used = now, used
}

// wake places the wake-up at or a little under the line where a kill falls due, and moves it only when it must.
func (g *MemoryGuard) wake(line, used, reserve grant.Bytes) grant.Bytes {
	if g.wakeAt > line+reserve/4 || g.wakeAt <= used || g.wakeAt < (line+used)/2 {
		g.wakeAt = max(line, used+reserve/4)
	}
	return g.wakeAt
}

func evictForMemory(s *host.Sample, containers []host.Container, short grant.Bytes, d *Decision, readings string) {
	size := func(k *host.Container) grant.Resources {
		if k.Phase >= host.Dying {
			return grant.Resources{}
		}
		return grant.Resources{Memory: k.Request.Memory}
	}
	for _, i := range Victims(containers, grant.Resources{Memory: short}, size) {
		k := &containers[i]
		detail := fmt.Sprintf("%s; it had priority %d and %.0f core-seconds to lose", readings, k.Priority, k.CPU.Seconds())
		d.Evict = append(d.Evict, Eviction{ID: k.ID, Why: container.End{Reason: container.ReclaimedMemory, Detail: detail}})
	}
}
