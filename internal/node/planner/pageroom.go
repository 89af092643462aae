package planner

import (
	"math/bits"
	"slices"
	"sort"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/headroom"
	"sublet.example/sublet/internal/node/reclaim"
)

const (
	// leastRoom stands for no room, since zero means that a node does not say.
	leastRoom = grant.MiB
	// sweptHuge is the share of its memory that is huge once a program of the kind TurnsHuge has been collapsed.
	sweptHuge = 0.8
	// touchCost is the core-seconds that a GiB takes to fault in, and usualSweep those that it takes to collapse on most machines.
	touchCost, usualSweep = 0.6, 0.8
	// launch is the part of a container's pause in which nothing is collapsed.
	launch = time.Second
)

// sizer is the rule of admission. It gives both the room that a node shows and the room that it then keeps for a newcomer,
// so a container that was sent to its kind's room is let grow.
type sizer struct {
	*envelope.Envelope
	// longestPause is the most that a container may be paused in all, while services are calm. With more it would not get its third of that minute.
	longestPause time.Duration
	pace         float64 // The GiB that a container touches and has collapsed in a second,
	sweepable    float64 // and within the longest pause.
}

// newSizer takes the core-seconds that collapsing a GiB costs on this machine, and the share of a core that ushers get a thread.
func newSizer(e *envelope.Envelope, sweepCost, ushered float64) sizer {
	const margin = 0.9
	speed := max(ushered, headroom.PerThread(1-e.Load.Usual.ShareOf(e.Node.Tolerance.Cores)))
	longest := max(3*roomWait/2, time.Minute-time.Duration(float64(time.Minute/3)/(margin*speed))).Round(time.Second)
	pace := speed / (touchCost + sweepCost)
	return sizer{e, longest, pace, pace * (longest - launch).Seconds()}
}

// reservation returns the dearest pages that a container holds on the way to its request. That is at its last stride, which it takes
// in small pages. The more time it has, the shorter its strides can be. share is what turns huge of its memory, if it is of the kind StaysSmall.
func (s sizer) reservation(p reclaim.Pages, kind grant.PageKind, share float64) reclaim.Pages {
	request, sweepable := p.Request.GiB(), max(s.sweepable, 1e-3)
	switch kind {
	case grant.BornHuge: // A large one has the time to be collapsed on its way.
		return p.Filled(max(0.91, grant.UsualHuge-max(1.0/192, 0.25/request, 0.05/sweepable)))
	case grant.TurnsHuge:
		share = sweptHuge
	default:
	}
	last := min(max(request/sweepable/8, 1.0/32), 1.0/8)
	return p.Filled(share * min(1-last, sweepable/request))
}

// fits reports whether batch may hold these pages, of which one container's have just grown.
func (s sizer) fits(pages []reclaim.Pages, grown int, idle grant.Bytes) bool {
	return s.Fits(pages, idle) && s.LeavesTimeForQuickOnes(pages, grown)
}

// room moves a room that was shown earlier, to what one more container would find beside these pages.
func (s sizer) room(shown grant.PageRoom, others []reclaim.Pages, idle grant.Bytes) grant.PageRoom {
	pages := slices.Concat(others, []reclaim.Pages{{}})
	var priority int32
	for _, p := range others {
		priority = max(priority, p.Priority)
	}
	largest := func(kind grant.PageKind) grant.Bytes {
		return bisect(shown.For(kind), 2*s.Node.Memory.Idle, func(request grant.Bytes) bool {
			pages[len(others)] = s.reservation(reclaim.Pages{Request: request, Priority: priority}, kind, 0)
			return s.fits(pages, len(others), idle)
		})
	}
	small := largest(grant.StaysSmall)
	return grant.PageRoom{Small: small, Swept: largest(grant.TurnsHuge), Huge: max(small, largest(grant.BornHuge))}
}

// unclaimable returns how much more could be requested by containers that no surge would need, in coarse steps.
func (s sizer) unclaimable(pages []reclaim.Pages) grant.Bytes {
	const grain = 32 * grant.GiB
	left := s.Node.Tolerance.Unrequested
	for i := range pages {
		left -= pages[i].Request
	}
	return min(left, s.SmallPagesLeft()) / grain * grain
}

// sizes are the rooms that a node may show: the multiples of 32 MiB that have five significant bits. A scheduler rounds needs up to the same.
var sizes = func() (all []grant.Bytes) {
	const grain = 32 * grant.MiB
	for size := grain; size < 1<<16*grant.GiB; size += max(grain, 1<<(bits.Len64(uint64(size))-5)) {
		all = append(all, size)
	}
	return all
}()

// bisect returns about the largest size that fits, up to a bound. Each change is sent to the scheduler, so the size that is
// shown rises only by two steps or more.
func bisect(shown, bound grant.Bytes, fits func(grant.Bytes) bool) grant.Bytes {
	misfits := func(i int) bool { return i >= len(sizes) || i >= 0 && (sizes[i] > bound || !fits(sizes[i])) }
	at, found := slices.BinarySearch(sizes, shown)
	if !found {
		at--
	}
	if misfits(at) {
		at = sort.Search(at, misfits) - 1
	} else if !misfits(at + 2) {
		at += 2 + sort.Search(len(sizes)-at-3, func(n int) bool { return misfits(at + 3 + n) })
	}
	if at < 0 {
		return leastRoom
	}
	return sizes[at]
}
