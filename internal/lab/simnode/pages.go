package simnode

import (
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// What a GiB costs, in core-seconds, as measured on 8 cores.
const (
	freeHugeCost      = 0.01
	freeSmallCost     = 0.17 // For one victim,
	freeContendedCost = 0.4  // and for contendedAt or more at once.
	contendedAt       = 8
	scanCost          = 0.02 // Finding that it can't be collapsed.
)

// smallCost is the cost of freeing a GiB of small pages while so many victims do that. The curve passes through the
// measured 0.21 for four.
func smallCost(victims float64) float64 {
	x := (min(max(victims, 1), contendedAt) - 1) / (contendedAt - 1)
	return between(freeSmallCost, freeContendedCost, x*x)
}

// pages is a container's memory, in bytes.
type pages struct {
	held, huge  float64
	collapsible float64 // The share of held that can become huge.
	sweepCost   float64 // Core-seconds for each GiB that does.
	unswept     float64 // Core-seconds until a collapse has been over all of it.
}

// grow adds small pages. The next pass scans the old small pages again.
func (p *pages) grow(to float64) {
	p.held = to
	goal := p.collapsible * to
	p.unswept = ((goal-p.huge)*p.sweepCost + (to-goal)*scanCost) / gib
}

func (p *pages) sweep(coreSeconds float64) {
	part := min(1, coreSeconds/p.unswept)
	p.huge = between(p.huge, p.collapsible*p.held, part)
	p.unswept *= 1 - part
}

// free gives back small and huge pages in proportion, as they lie mixed in an address space.
func (p *pages) free(bytes float64) {
	left := max(0, p.held-bytes)
	if p.huge > 0 {
		p.huge *= left / p.held
	}
	p.held = left
}

func (p *pages) smallShare() float64 { return 1 - p.huge/max(p.held, 1) }

// freeCost is the mean cost of freeing a GiB of it.
func (p *pages) freeCost(small float64) float64 { return between(freeHugeCost, small, p.smallShare()) }

func (p *pages) show(k *host.Container) {
	k.Memory, k.Huge, k.Collapsed = grant.Bytes(p.held), grant.Bytes(p.huge), p.unswept == 0
	k.StaysSmall = k.Collapsed // A simulated machine is never short of huge pages.
}
