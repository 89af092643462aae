package envelope

import (
	"math"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// growUpTo is the part of each bound that containers may grow into. The rest absorbs small changes without a kill.
var growUpTo = Knob("GROW", 0.85)

// overshoot is how far a container may pass its High before it is paused.
const overshoot = float64(48 * grant.MiB)

// leastHigh is what a program needs to start. It costs about as much to free as the kill itself.
const leastHigh = 32 * grant.MiB

// startsWith is about what a new container takes before it can be paused.
const startsWith = float64(leastHigh) + overshoot/2

// Room is how much a Loan's Slow and Cost may still grow.
type Room struct{ Slow, Cost, Total float64 }

// Room returns what is left of the loan's bounds.
func (n *Loan) Room() Room {
	return Room{max(0, growUpTo*float64(n.Unrequested)-float64(n.Slow)), max(0, min(growUpTo*n.Budget-n.AtRisk, growUpTo*n.Most-n.Cost)), max(0, growUpTo*n.Most-n.Cost)}
}

// share lowers each container's High to its part of room, and appends the limits of all to buffer. Paused containers
// get most, the oldest first, so that they finish growing in turn.
func (n *Loan) share(room Room, containers []host.Container, l *host.Limits, buffer []host.ContainerLimits) []host.ContainerLimits {
	turns := growing
	for i := range containers {
		k := &containers[i]
		if k.Phase >= host.Dying {
			continue
		}
		own := host.ContainerLimits{ID: k.ID, High: l.High}
		for _, asked := range l.Containers {
			if asked.ID == k.ID {
				own = asked
			}
		}
		grown := *k
		if k.Memory < k.Request.Memory {
			part := 1 / float64(len(containers)+1)
			if k.Paused && turns > 0 {
				part, turns = 0.75, turns-1
			} else if k.Paused {
				part = 0
			}
			grown.Memory = min(k.Request.Memory, n.most(k, Room{Slow: part * room.Slow, Cost: max(part, 1/float64(len(containers)+1)) * room.Cost}))
			whole := float64(k.Request.Memory - n.Left(k, n.Window))
			if n.Sheltered(k) {
				whole = 0
			}
			// It may grow further where it would be sheltered.
			if further := min(k.Request.Memory, n.most(k, Room{Slow: float64(k.Request.Memory), Cost: part * room.Total})); whole <= room.Slow && further > grown.Memory {
				grown.Memory, room.Slow = further, room.Slow-whole
			} else {
				room.Slow = max(0, room.Slow-float64(n.Left(&grown, n.Window)-n.Left(k, n.Window)))
				room.Cost = max(0, room.Cost-(n.Teardown(&grown)-n.Teardown(k)))
			}
			room.Total = max(0, room.Total-(n.Teardown(&grown)-n.Teardown(k)))
			room.Cost = min(room.Cost, room.Total)
		}
		if own.High = lower(own.High, grown.Memory); k.Inherited {
			own.High = 0
		}
		buffer = append(buffer, own)
	}
	// Any number of containers may start before the next look.
	l.High = lower(l.High, max(leastHigh, n.most(&host.Container{}, Room{Cost: room.Cost / 8})/4))
	return buffer
}

// most returns what a container may hold, if all that it adds is in small pages and fits room.
func (n *Loan) most(k *host.Container, room Room) grant.Bytes {
	// Holding m, it costs price*m - saved. Solve m*(1 - window/(price*m - saved)) = left for m.
	saved, window := (n.price-hugePrice)*float64(min(k.Huge, k.Memory))+n.price*float64(k.Dirty), max(n.Window/2, min(growUpTo*n.Window, n.Window-n.price*overshoot))
	left := float64(n.Left(k, window)) + room.Slow
	b := saved + window + left*n.price
	bySlow := (b + math.Sqrt(max(0, b*b-4*n.price*left*saved))) / (2 * n.price)
	byCost := (saved + min(growUpTo*n.Longest, n.Teardown(k)+room.Cost)) / n.price
	return max(leastHigh, k.Memory, grant.Bytes(min(bySlow, byCost)))
}

// CouldHold reports whether a container could grow to its request, if the given share of it were huge.
func (n *Loan) CouldHold(k *host.Container, huge float64) bool {
	whole, room := host.Container{Memory: k.Request.Memory, Huge: grant.Bytes(huge * float64(k.Request.Memory))}, n.Room()
	return n.Teardown(&whole) <= min(growUpTo*n.Longest, n.Teardown(k)+room.Total) &&
		float64(n.Left(&whole, growUpTo*n.Window)-n.Left(k, n.Window)) <= room.Slow
}

// lower returns the lower of two values of High, where zero is no bound.
func lower(asked, most grant.Bytes) grant.Bytes {
	if asked <= 0 {
		return most
	}
	return min(asked, most)
}
