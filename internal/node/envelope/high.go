package envelope

import (
	"math"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

const (
	// growUpTo is the part of each bound that containers may grow into. The rest absorbs small changes without a kill.
	growUpTo = 0.85
	// turns is how many paused containers may grow at once, and turnShare the part of the room left that each gets.
	turns, turnShare = 3, 0.75
	// leastHigh is what a program needs to start. It costs about as much to free as the kill itself.
	leastHigh = 32 * grant.MiB
	// overshoot is how far a container may pass its High before it is paused.
	overshoot = 48 * grant.MiB
)

// Room is how much the like-named parts of a Loan may still grow.
type Room struct{ Slow, AtRisk, Cost float64 }

// Room returns what is left of the loan's bounds.
func (n *Loan) Room() Room {
	cost := max(0, growUpTo*n.mostCost-n.Cost)
	return Room{max(0, growUpTo*float64(n.Unrequested)-float64(n.Slow)), min(cost, max(0, growUpTo*n.Budget-n.AtRisk)), cost}
}

// starts returns how many containers may start. Each takes a little before it can be paused, out of the margin that
// growth leaves.
func (n *Loan) starts() int {
	starts := int(min(n.Budget-n.AtRisk, n.mostCost-n.Cost) / (contendedPrice * float64(leastHigh+overshoot/2)))
	if n.Cost == 0 {
		return max(1, starts)
	}
	return max(0, starts)
}

func canGrow(k host.Container) bool { return k.Phase < host.Dying && k.Memory < k.Request.Memory }

// share lowers each container's High to its part of room, and appends the limits of all to buffer. Paused containers
// get most, the oldest first, so that they finish growing in turn.
func (n *Loan) share(room Room, containers []host.Container, l *host.Limits, buffer []host.ContainerLimits) []host.ContainerLimits {
	even, growing := 1/float64(len(containers)+1), 0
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
		switch {
		case k.Inherited:
			own.High = 0
		case !canGrow(*k):
			own.High = lower(own.High, k.Memory)
		case !k.Paused:
			own.High = lower(own.High, n.grow(k, &room, even, even))
		case growing < turns:
			own.High, growing = lower(own.High, n.grow(k, &room, turnShare, turnShare)), growing+1
		default:
			own.High = lower(own.High, n.grow(k, &room, 0, even))
		}
		buffer = append(buffer, own)
	}
	// Several containers may start before the next look.
	l.High = lower(l.High, max(leastHigh, n.most(&host.Container{}, 0, room.AtRisk/8)/4))
	return buffer
}

// grow returns what a container may grow to with its parts of room, and takes that out of room.
func (n *Loan) grow(k *host.Container, room *Room, part, partAtRisk float64) grant.Bytes {
	grown := *k
	grown.Memory = min(k.Request.Memory, n.most(k, part*room.Slow, partAtRisk*room.AtRisk))
	sheltered := min(k.Request.Memory, n.most(k, float64(k.Request.Memory), part*room.Cost))
	if whole := float64(n.toShelter(k)); sheltered > grown.Memory && whole <= room.Slow {
		grown.Memory, room.Slow = sheltered, room.Slow-whole
	} else {
		room.Slow = max(0, room.Slow-float64(n.Left(&grown, n.Window)-n.Left(k, n.Window)))
		room.AtRisk -= n.Teardown(&grown) - n.Teardown(k)
	}
	room.Cost = max(0, room.Cost-(n.Teardown(&grown)-n.Teardown(k)))
	room.AtRisk = min(max(0, room.AtRisk), room.Cost)
	return grown.Memory
}

// most returns what a container may hold, if all that it adds is in small pages, and may add so much to Slow and to
// its Teardown.
func (n *Loan) most(k *host.Container, slow, cost float64) grant.Bytes {
	// Holding m, it costs price*m - saved. Solve m*(1 - window/(price*m - saved)) = left for m.
	saved := (n.price-hugePrice)*float64(min(k.Huge, k.Memory)) + n.price*float64(k.Dirty)
	window := max(n.Window/2, min(growUpTo*n.Window, n.Window-n.price*float64(overshoot)))
	left := float64(n.Left(k, window)) + slow
	b := saved + window + left*n.price
	bySlow := (b + math.Sqrt(max(0, b*b-4*n.price*left*saved))) / (2 * n.price)
	byCost := (saved + min(growUpTo*n.mostLongest, n.Teardown(k)+cost)) / n.price
	return max(leastHigh, k.Memory, grant.Bytes(min(bySlow, byCost)))
}

// Claim takes out of room what a container needs to grow to its request, if the given share of it were huge.
// It reports whether there was enough.
func (n *Loan) Claim(k *host.Container, huge float64, room *Room) bool {
	const lastStep = grant.GiB / 4 // It grows in small pages.
	whole := host.Container{Memory: k.Request.Memory, Huge: max(0, grant.Bytes(huge*float64(k.Request.Memory))-min(lastStep, k.Request.Memory/8))}
	cost := n.Teardown(&whole) - n.Teardown(k)
	slow := float64(n.Left(&whole, growUpTo*n.Window) - n.Left(k, n.Window))
	switch {
	case n.Teardown(&whole) > growUpTo*n.mostLongest || cost > room.Cost:
		return false
	case cost <= room.AtRisk && slow <= room.Slow:
		room.AtRisk, room.Slow = room.AtRisk-cost, room.Slow-max(0, slow)
	case float64(n.toShelter(k)) <= room.Slow:
		room.Slow -= float64(n.toShelter(k))
	default:
		return false
	}
	room.Cost -= cost
	return true
}

// Preempt returns the place of the container that should go first so that k can grow to its request, or -1 if it would
// not fit even without all that may go. The given share of k is taken to be huge.
func (n *Loan) Preempt(k *host.Container, huge float64, mayGo func(*host.Container) bool) int {
	room := n.Room()
	for i := range n.containers {
		if other := &n.containers[i]; mayGo(other) {
			room.Slow += float64(n.Left(other, n.Window))
			room.AtRisk, room.Cost = room.AtRisk+n.Teardown(other), room.Cost+n.Teardown(other)
		}
	}
	if !n.Claim(k, huge, &room) {
		return -1
	}
	return cheapest(n.containers, nil, grant.Resources{CPU: milli(n.Budget)}, n.cost().If(mayGo))
}

// lower returns the lower of two values of High, where zero is no bound.
func lower(asked, most grant.Bytes) grant.Bytes {
	if asked <= 0 {
		return most
	}
	return min(asked, most)
}
