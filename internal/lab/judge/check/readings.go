package check

import (
	"slices"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/history"
)

const (
	// misdatedSteps is how far from its step a reading of a real kernel's counters may have been taken.
	misdatedSteps = 5
	// tickShare is the part of a step by which the kernel can overdraw a quota on each core: one tick, at 100 Hz.
	tickShare = 0.1
)

// readings are a real node's last steps, of which the middle one is judged.
type readings struct {
	last  []reading
	death bool // A container has died or gone in this step.
	over  latch
}

type reading struct {
	at            time.Duration
	used, allowed grant.Resources
	death         bool
}

// checkReading fires over_grant for use on a real node that the amount did not allow at any time when it can have been read.
// A step can hold the quotas of two periods, and no quota holds a container that is dying.
func (n *Node) checkReading(s *history.Step, allowed grant.Resources) {
	r := &n.bounds.readings
	r.last, r.death = append(r.last, reading{s.At, s.Batch, allowed, r.death}), false
	if len(r.last) <= 2*misdatedSteps {
		return
	}
	var most grant.Resources
	for _, near := range r.last {
		most = most.Max(near.allowed)
	}
	bound, judged := grant.Resources{CPU: 2*most.CPU + n.capacity.Scale(tickShare).CPU, Memory: most.Memory}, r.last[misdatedSteps]
	if slices.ContainsFunc(r.last, func(near reading) bool { return near.death }) {
		bound.CPU = judged.used.CPU
	}
	if r.over.rises(!judged.used.Fits(bound)) {
		n.violate(OverGrant, judged.at, "batch used %v, and the amount was at most %v about then", judged.used, most)
	}
	r.last = slices.Delete(r.last, 0, 1)
}
