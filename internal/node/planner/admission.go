package planner

import (
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// carefulFor is how long a kill for memory bounds the offer. The bound must lapse, because it counts a new container at its
// whole request: a task that asks for more than the bound, and uses less, would otherwise never start.
const carefulFor = 5 * time.Minute

// admission keeps a node that overcommits CPU from starting containers only to kill them. Its containers run slowly, so the
// time that their memory would take to free binds before the CPU does, and then even a cheap one finds no room to grow.
type admission struct{ carefulUntil mono.Time }

// step notes kills for memory.
func (a *admission) step(now mono.Time, containers []host.Container) {
	for i := range containers {
		if k := &containers[i]; k.Phase >= host.Dying && k.End.Reason == container.ReclaimedMemory {
			a.carefulUntil = now.Add(carefulFor)
		}
	}
}

// most returns the most memory to offer: what the containers request, and what one more cheap one could grow to.
func (a *admission) most(now mono.Time, containers []host.Container, e *envelope.Envelope, d *Decision) grant.Bytes {
	if !d.Sharing.Overcommits() || now >= a.carefulUntil {
		return unbounded
	}
	return envelope.Total(containers, d.live).Memory + e.RoomFor(envelope.UsualHuge, containers, hugeShare)
}
