package reclaim

import (
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// What it costs to free a byte, in core-seconds.
const (
	hugePrice  = 0.01 / float64(grant.GiB)
	smallPrice = 0.18 / float64(grant.GiB)
	// Victims that free small pages at once contend for the kernel's locks. With contendedAt of them, a byte costs contendedPrice.
	contendedPrice, contendedAt = 0.4 / float64(grant.GiB), 8
	// A file in /dev/shm has about a KiB of the kernel's memory, and takes 5 µs to delete.
	// Open files, sockets, pipes and mappings cost from a quarter as much to nearly the same.
	objectPrice = 5 / float64(grant.GiB)
	// A page is unmapped once for each process that maps it. This is with two doing so at once. A file's costs half as much again.
	mappedPrice = 0.025 / float64(grant.GiB)
)

// contention returns how many times dearer small pages are, while so many victims free them on a machine of so many cores.
func contention(victims, cores float64) float64 {
	x := (min(max(victims, 1), contendedAt) - 1) / (contendedAt - 1)
	return max(smallPrice+(contendedPrice-smallPrice)*x*x, contendedPrice*min(1, victims/cores)) / smallPrice
}

// crowding returns how many times dearer pages are to unmap, while so many cores do that.
func crowding(cores float64) float64 {
	const from, until, most = 2, 4, 1.8
	return 1 + (most-1)*(min(max(cores, from), until)-from)/(until-from)
}

// SmallPagesFor returns the small pages that many victims free in so many core-seconds.
func SmallPagesFor(cost float64) grant.Bytes { return grant.Bytes(cost / contendedPrice) }

// Pages is a container's memory, as it is or as it might become.
type Pages struct {
	Memory, Request grant.Bytes
	Huge, Small     grant.Bytes // The parts of Memory that a kill frees.
	// Aside is the part of Small that its other processes hold, beside the largest. Each frees its own on another core.
	Aside    grant.Bytes
	Inodes   grant.Bytes
	overhead overhead
	Priority int32
	Dying    bool
}

// mostAside is how many cores one container's processes are counted on to free their memory with.
const mostAside = 3

// PagesOf returns what a container holds now.
func PagesOf(k *host.Container) Pages {
	p := Pages{
		Memory: k.Memory, Request: k.Request.Memory, Huge: min(k.Huge, k.Memory), Small: max(0, k.Memory-k.Huge-k.Dirty),
		Inodes: k.Inodes, overhead: overheadOf(&k.Overhead), Priority: k.Priority, Dying: k.Phase >= host.Dying,
	}
	if k.LargestShare > 0 {
		p.Aside = grant.Bytes((1 - min(max(k.LargestShare, 1.0/mostAside), 1)) * float64(p.Small))
	}
	return p
}

// GrownBy returns p with so many more bytes in small pages, up to its request.
func (p Pages) GrownBy(bytes grant.Bytes) Pages {
	added := max(0, min(bytes, p.Request-p.Memory))
	p.Memory, p.Small = p.Memory+added, p.Small+added
	return p
}

// Filled returns p grown to its request, with the given share of that in huge pages.
func (p Pages) Filled(huge float64) Pages {
	p.Memory, p.Huge = p.Request, grant.Bytes(huge*float64(p.Request))
	p.Small = p.Memory - p.Huge
	return p
}

// Cost returns the core-seconds that it takes to free the pages, with no other victim.
func (p Pages) Cost() float64 {
	return hugePrice*float64(p.Huge) + smallPrice*float64(p.Small) + objectPrice*float64(p.Inodes) + p.overhead.cost
}

// MostlyOverhead reports whether that is what makes the pages slow to free.
func (p Pages) MostlyOverhead() bool {
	return p.overhead.cost > max(p.Cost()/2, KillLatency.Seconds())
}

// Time returns the seconds that this takes.
func (p Pages) Time() float64 { return p.Cost() - smallPrice*float64(p.Aside) - p.overhead.spread }

// AsSmall returns the amount of small pages that would cost as much to free. No node takes more of those than one process frees in
// time, so overhead that several share out counts only up to what the roomiest nodes take.
func (p Pages) AsSmall() grant.Bytes {
	const roomiest = 0.8
	return grant.Bytes(min(p.Cost(), max(p.Cost()-p.overhead.spread, roomiest*LongestTeardown.Seconds())) / smallPrice)
}

// smallCost returns the part of the cost that rises with contention.
func (p Pages) smallCost() float64 { return smallPrice * float64(p.Small) }

// unmappers returns how many cores could be at work on that, on average over the teardown.
func (p Pages) unmappers() float64 {
	if p.overhead.mapped == 0 {
		return 0
	}
	return p.overhead.mapped / p.Time()
}

// freedIn returns what a victim gives back in its first seconds.
func (p Pages) freedIn(seconds float64) grant.Bytes {
	if whole := p.Time(); whole > seconds {
		return grant.Bytes(float64(p.Memory) * max(0, seconds) / whole)
	}
	return p.Memory
}

// Batch sums up victims that die together.
type Batch struct {
	Count   float64
	Busy    float64 // The most cores that they take over one step.
	Longest float64 // The cost of the dearest, without the overhead that its processes share out.
	Dearest float64 // The same with that.

	alone   float64 // The sum of their costs,
	small   float64 // the part of that for small pages,
	overlap float64 // and each one's part times its cost.

	mapped, unmappers float64 // The part for unmapping, and the cores that could be at it.
}

// With returns the batch with one more victim.
func (b Batch) With(p Pages) Batch {
	cost, small := p.Cost(), p.smallCost()
	long, busy := cost-p.overhead.spread, max(min(1, cost/host.Step.Seconds()), p.overhead.busy)
	return Batch{
		Count: b.Count + 1, Busy: b.Busy + busy, Longest: max(b.Longest, long), Dearest: max(b.Dearest, cost),
		alone: b.alone + cost, small: b.small + small, overlap: b.overlap + small*long,
		mapped: b.mapped + p.overhead.mapped, unmappers: b.unmappers + p.unmappers(),
	}
}

// CostOf returns the core-seconds that it takes to free a batch.
func (t *Tolerance) CostOf(b Batch) float64 {
	cost := b.alone + b.mapped*(crowding(min(b.unmappers, t.Cores))-1)
	if b.overlap == 0 {
		return cost
	}
	contending := b.small * b.small / b.overlap // On average over their time.
	if b.Count > t.Cores {                      // The quick ones then take turns, and so stay for longer.
		contending = max(contending, 0.75*min(t.Cores, contendedAt))
	}
	return cost + b.small*(contention(contending, t.Cores)-1)
}

// BearsEach reports whether any one of a batch's victims could be killed, or exit, at any load.
func (t *Tolerance) BearsEach(b Batch) bool {
	return b.Longest <= t.MostForOne && b.Dearest <= max(t.MostForOne, t.MostForSpread)
}

// LongestOf returns about what the dearest victim of a batch costs, beside the others.
func (t *Tolerance) LongestOf(b Batch) float64 {
	if b.alone == 0 {
		return 0
	}
	return max(b.Longest, min(b.Longest*t.CostOf(b)/b.alone, longestEmptying.Seconds()))
}
