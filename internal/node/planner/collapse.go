package planner

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

const (
	// together is how many running containers are collapsed at once. Every paused one is.
	together = 2
	// A paused container that has nothing left to collapse is evicted after stuckFor. It gets hopeFor while collapsing
	// the others may still make room.
	stuckFor, hopeFor = time.Second, 2500 * time.Millisecond
	// hopelessAt is the age at which one that has done next to nothing is evicted, if its request could not fit even
	// with usualHuge of it in huge pages.
	hopelessAt, usualHuge = 7 * time.Second, 0.97
	// After mostEvicted such evictions in about half a minute, the offer stays at what batch holds. It regrows by this
	// share of the machine each second.
	mostEvicted, regrow = 8, 0.005
	// roomy is the part of the budget that must be left, for the loan not to be short.
	// With less than full left, one more container would only be paused and evicted.
	roomy, full = 0.7, 0.1
	// unbounded is more memory than any machine has.
	unbounded = grant.Bytes(math.MaxInt64 / 2)
)

// collapser decides whose memory is made huge, and gives up on the containers that the envelope won't let grow.
type collapser struct {
	most    grant.Bytes            // The offer that the loan had room for, when it last had none left.
	least   grant.Bytes            // Its floor. An empty node must still fit such a container, however the offer is rounded.
	evicted float64                // Lately.
	paused  map[container.ID]pause // When each last grew, or could still hope to.

	// Kept only for their memory.
	limits  []host.ContainerLimits
	waiting []*host.Container
}

type pause struct {
	since        mono.Time
	memory, huge grant.Bytes
}

func newCollapser() collapser { return collapser{most: unbounded, paused: map[container.ID]pause{}} }

// step fills in d's collapses and evictions. running says that batch has CPU to collapse with.
func (c *collapser) step(now mono.Time, containers []host.Container, loan *envelope.Loan, running bool, d *Decision) {
	c.limits, c.waiting = c.limits[:0], c.waiting[:0]
	// Collapsing copies every page, out of batch's own CPU, so it waits until the loan needs it.
	paused, short := false, loan.Room().AtRisk < roomy*loan.Budget
	for i := range containers {
		k := &containers[i]
		switch paused = paused || k.Paused; {
		case k.Collapsed || d.Evicting(k):
		case k.Paused:
			c.limits = append(c.limits, host.ContainerLimits{ID: k.ID, Collapse: true})
		case short:
			c.waiting = append(c.waiting, k)
		}
	}
	slices.SortStableFunc(c.waiting, func(a, b *host.Container) int { return cmp.Compare(b.Request.Memory, a.Request.Memory) })
	for _, k := range c.waiting[:min(len(c.waiting), together)] {
		c.limits = append(c.limits, host.ContainerLimits{ID: k.ID, Collapse: true})
	}
	d.Limits.Containers = c.limits

	if !short && c.evicted < mostEvicted/2 {
		c.most = unbounded
	} else if paused && loan.Room().AtRisk < full*loan.Budget {
		c.most = min(c.most, max(c.least, envelope.Allocated(containers).Memory))
	}
	if !running || !paused {
		clear(c.paused)
	}
	if !paused {
		return
	}
	if k := c.giveUpOn(now, containers, loan, d); k != nil {
		c.evict(k, containers, loan, d)
	}
}

// giveUpOn picks a paused container to evict, or nil. One goes at a time, as that may make room for the others.
func (c *collapser) giveUpOn(now mono.Time, containers []host.Container, loan *envelope.Loan, d *Decision) *host.Container {
	// Containers that wait for slow sweepers hold small pages that will soon be huge, so the room is more than it seems.
	room, sweeping := loan.Room(), 0
	for i := range containers {
		if k := &containers[i]; !k.Collapsed && k.Huge > 0 && now.Sub(k.Started) >= hopelessAt/2 && !d.Evicting(k) {
			sweeping++
		}
	}
	for i := range containers { // The oldest have the first claim on it.
		k := &containers[i]
		if k.Paused && !d.Evicting(k) && (overdue(now, k) || sweeping < 2 && !loan.Claim(k, usualHuge, &room) && hopeless(now, k)) {
			return k
		}
	}
	for i := len(containers) - 1; i >= 0; i-- {
		if k := &containers[i]; k.Paused && !d.Evicting(k) && c.stuck(now, k) {
			return k
		}
	}
	return nil
}

// overdue reports whether a container has done next to nothing, in over twice the time that its collapse should take.
// Like one that is starved of CPU from its start, it is better off on another node.
func overdue(now mono.Time, k *host.Container) bool {
	const least, forAGiB = 9, 1.5 // Seconds.
	return k.CPU < time.Second && now.Sub(k.Started).Seconds() >= max(least, forAGiB*k.Request.Memory.GiB())
}

// hopeless reports whether a container that does not fit has had its chance, and has nothing to lose.
func hopeless(now mono.Time, k *host.Container) bool {
	age := now.Sub(k.Started)
	return k.CPU < time.Second && (age >= hopelessAt || k.Collapsed && age >= hopelessAt/2)
}

// stuck reports whether a paused container is better off on another node.
func (c *collapser) stuck(now mono.Time, k *host.Container) bool {
	p, known := c.paused[k.ID]
	progressed := max(k.Memory-p.memory, k.Huge-p.huge) > k.Request.Memory/64
	if !known || progressed || !k.Collapsed && k.Memory <= p.memory {
		p = pause{now, k.Memory, k.Huge}
		c.paused[k.ID] = p
	}
	patience := hopeFor
	if staysSmall := k.Collapsed && k.Huge < k.Memory/2 && k.Memory > grant.GiB/8; staysSmall || len(c.limits) == 0 {
		patience = stuckFor
	}
	return now.Sub(p.since) >= patience
}

// evict gives up on a paused container, unless one of a lower priority can make room for it.
func (c *collapser) evict(k *host.Container, containers []host.Container, loan *envelope.Loan, d *Decision) {
	huge := usualHuge
	if k.Collapsed {
		huge = float64(k.Huge) / float64(max(1, k.Memory))
	}
	lower := func(other *host.Container) bool { return other.Priority < k.Priority && other.Phase != host.Gone }
	if i := loan.Preempt(k, huge, lower); i >= 0 {
		if victim := &containers[i]; !d.Evicting(victim) {
			d.Add(victim, container.ReclaimedMemory, "the node could not free its memory in time, beside that of a container of a higher priority", 0)
		}
		return
	}
	d.Add(k, container.ReclaimedMemory, fmt.Sprintf("it wanted more memory than the node could free in time: %v of its %v "+
		"were huge pages, and services may claim all but %v", k.Huge, k.Memory, loan.Unrequested), 0)
	// One container that won't turn huge says nothing of the next.
	c.least = k.Request.Memory * 3 / 2
	if c.evicted++; c.evicted >= mostEvicted {
		c.most = max(c.least, envelope.Total(containers, d.live).Memory)
	}
}

// eachSecond lets the bound on the offer rise again.
func (c *collapser) eachSecond(capacity grant.Bytes) {
	c.evicted *= 0.97
	c.most = min(capacity, c.most+grant.Bytes(regrow*float64(capacity)))
}
