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

// stuckFor is how long a container may be paused, with no memory left on the node to make huge, before it is evicted.
var stuckFor = time.Duration(knob("STUCK", 1) * float64(time.Second))

// collapser decides whose memory is made huge. That costs about three times what it saves at the container's end,
// so it is done only as the loan runs short of room.
type collapser struct {
	limits []host.ContainerLimits // Kept only for its memory.
	// stuck is when each paused container last grew, or could still hope to.
	stuck   map[container.ID]pause
	evicted float64     // Lately.
	most    grant.Bytes // What the loan had room for, when it last had none left.
}

type pause struct {
	since  mono.Time
	memory grant.Bytes
}

var shortAt, eager, together = knob("SHORT", 0.5), knob("EAGER", 1), int(knob("TOGETHER", 2))

func (c *collapser) step(now mono.Time, containers []host.Container, loan *envelope.Loan, running bool, d *Decision) {
	room := loan.Room()
	short := room.Slow <= shortAt*float64(loan.Unrequested) || room.Cost < shortAt*loan.Budget || eager > 0
	if room.Cost > 0.7*loan.Budget {
		c.most = math.MaxInt64 / 2
	}
	c.limits = c.limits[:0]
	var waiting []*host.Container
	for i := range containers {
		switch k := &containers[i]; {
		case k.Collapsed || d.Evicting(k):
		case k.Paused:
			c.limits = append(c.limits, host.ContainerLimits{ID: k.ID, Collapse: true})
		case short:
			waiting = append(waiting, k)
		}
	}
	slices.SortStableFunc(waiting, func(a, b *host.Container) int { return cmp.Compare(b.Request.Memory, a.Request.Memory) })
	for _, k := range waiting[:min(len(waiting), together)] {
		c.limits = append(c.limits, host.ContainerLimits{ID: k.ID, Collapse: true})
	}
	d.Limits.Containers = c.limits
	if !running {
		clear(c.stuck)
	}
	c.evictStuck(now, containers, loan, d)
}

// evictStuck gives up on a container that can't grow, once no memory on the node is left to collapse. Another node may
// have room for it.
func (c *collapser) evictStuck(now mono.Time, containers []host.Container, loan *envelope.Loan, d *Decision) {
	paused, hope := false, false
	for i := range containers {
		k := &containers[i]
		hope = hope || !k.Collapsed && !d.Evicting(k)
	}
	for i := len(containers) - 1; i >= 0; i-- {
		k := &containers[i]
		if !k.Paused || d.Evicting(k) {
			continue
		}
		paused = true
		p, known := c.stuck[k.ID]
		stubborn := k.Huge < k.Memory/2 && k.Memory > grant.GiB/8
		if !known || !k.Collapsed && k.Memory <= p.memory || k.Memory > p.memory+k.Request.Memory/64 {
			p = pause{now, k.Memory}
			c.stuck[k.ID] = p
		}
		hopeless := now.Sub(k.Started) >= hopelessAt && k.CPU < time.Second && !loan.CouldHold(k, 0.97)
		if waited := now.Sub(p.since); waited >= stuckFor && (stubborn || !hope) || waited >= hopeFor || hopeless {
			d.Add(k, container.ReclaimedMemory, fmt.Sprintf("it wanted more memory than the node could free in time: %v of its %v "+
				"were huge pages, and services may claim all but %v", k.Huge, k.Memory, loan.Unrequested), 0)
			// One container that won't turn huge says nothing of the next.
			if c.evicted++; c.evicted >= mostEvicted && loan.Room().Cost < loan.Budget/2 {
				c.most = envelope.Total(containers, d.live).Memory
			}
			return // That may make room for the others.
		}
	}
	if !paused {
		clear(c.stuck)
	}
}

var hopelessAt, hopeFor = time.Duration(knob("HOPELESS", 7) * 1e9), time.Duration(knob("HOPE", 2.5) * 1e9)

var regrow, mostEvicted = knob("REGROW", 0.005), knob("REPEAT", 3.5)

// eachSecond lets the bound on the offer rise again.
func (c *collapser) eachSecond(capacity grant.Bytes) {
	c.evicted *= 0.9
	c.most = min(capacity, c.most+grant.Bytes(regrow*float64(capacity)))
}
