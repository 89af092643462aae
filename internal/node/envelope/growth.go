package envelope

import (
	"slices"
	"sort"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
)

// growth sets the containers' memory.high. Each is the highest that the reclaim budget allows, if all that the containers
// add is in small pages.
type growth struct {
	readings int // It counts those at which some container wanted to grow.

	// The rest are buffers for one reading.
	paused, running []int                  // These are the indexes of the containers that may grow.
	strides         []grant.Bytes          // Each container may grow by so much.
	asked           []host.ContainerLimits // The planner asked this for each container.
	limits          []host.ContainerLimits
}

// share gives out strides. Paused containers go first, the oldest first, so that they finish growing in turn.
func (g *growth) share(e *Envelope, containers []host.Container, l *host.Limits, mayGrow bool) {
	g.paused, g.running, g.strides, g.asked = g.paused[:0], g.running[:0], g.strides[:0], g.asked[:0]
	for i := range containers {
		g.asked = append(g.asked, askedFor(&containers[i], l))
		switch k := &containers[i]; {
		case !mayGrow || k.Phase >= host.Dying || k.Memory >= lower(g.asked[i].High, k.Request.Memory):
		case k.Paused:
			g.paused = append(g.paused, i)
		default:
			g.running = append(g.running, i)
		}
		g.strides = append(g.strides, 0)
	}
	if len(g.paused)+len(g.running) == 0 {
		return
	}
	pages, first := e.room.present(containers), 0
	g.readings++
	if len(g.paused) > 3 && g.readings%2 == 0 { // Every other reading begins further on, so that the young get turns too.
		first = g.readings / 2
	}
	for n := range min(len(g.paused), turns) {
		i := g.paused[(first+n)%len(g.paused)]
		g.give(e, containers, pages, []int{i}, overshoot)
		if g.strides[i] == 0 && n >= 2 && !behind(&containers[i]) { // The rest have their turns at later readings.
			break
		}
	}
	g.give(e, containers, pages, g.running, 0)
}

// behind reports whether much of a paused container is yet to be collapsed, if it is like most programs. One more stride would only
// hold that up, unless it is the last.
func behind(k *host.Container) bool {
	return k.Paused && !k.Collapsed && reclaim.PagesOf(k).Small > k.Memory/10+uncollapsed
}

// creeps reports whether a stride is too short to be worth it, for a container that has so much left to take. Each stride starts its
// collapse afresh, and it is the collapse that makes room for a longer one.
func creeps(k *host.Container, stride, left grant.Bytes) bool {
	const leastStride = 48 // The part of its memory. See journal/designs/one-rule-of-admission.md.
	return k.Paused && !k.Collapsed && stride < min(k.Memory/leastStride, left)
}

// give lets some containers take the longest stride that is allowed, and leaves the pages with that.
func (g *growth) give(e *Envelope, containers []host.Container, pages []reclaim.Pages, some []int, overshoot grant.Bytes) {
	var longest grant.Bytes
	for _, i := range some {
		longest = max(longest, pages[i].Request-pages[i].Memory)
	}
	grow := func(stride grant.Bytes) {
		for _, i := range some {
			g.strides[i] = lower(g.asked[i].High-containers[i].Memory, stride)
			pages[i] = reclaim.PagesOf(&containers[i]).GrownBy(g.strides[i] + min(stride, 1)*overshoot)
		}
	}
	fits := func(n int) bool {
		grow(strides[n])
		return e.Fits(pages, e.Node.Memory.Idle) && (len(some) != 1 || e.LeavesTimeForQuickOnes(pages, some[0]))
	}
	shortest := len(strides) - 1
	switch {
	case longest == 0 || fits(0):
	case len(some) == 1 && behind(&containers[some[0]]), !fits(shortest):
		grow(0)
	default:
		grow(strides[1+sort.Search(shortest-1, func(n int) bool {
			return strides[1+n] < longest && fits(1+n)
		})])
		if len(some) == 1 && creeps(&containers[some[0]], g.strides[some[0]], longest) {
			grow(0)
		}
	}
}

// clamp lowers each container's High to what its stride allows. Unless mayGrow is set, that is what it holds now.
func (g *growth) clamp(e *Envelope, containers []host.Container, l *host.Limits, mayGrow bool) {
	g.share(e, containers, l, mayGrow)
	g.limits = g.limits[:0]
	for i := range containers {
		k := &containers[i]
		if k.Phase >= host.Dying {
			continue
		}
		own, least := g.asked[i], LeastHigh
		if reclaim.PagesOf(k).MostlyOverhead() { // LeastHigh would be slow to free, if it went into page tables or open files.
			least = 1
		}
		own.High = lower(own.High, max(least, k.Memory, min(k.Request.Memory, k.Memory+g.strides[i])))
		g.limits = append(g.limits, own)
	}
	l.Containers, l.High = g.limits, lower(l.High, LeastHigh)
}

func askedFor(k *host.Container, l *host.Limits) host.ContainerLimits {
	if i := slices.IndexFunc(l.Containers, func(c host.ContainerLimits) bool { return c.ID == k.ID }); i >= 0 {
		return l.Containers[i]
	}
	return host.ContainerLimits{ID: k.ID, High: l.High}
}

// lower returns the lower of two values of High, where zero is no bound.
func lower(asked, most grant.Bytes) grant.Bytes {
	if asked <= 0 {
		return most
	}
	return min(asked, most)
}
