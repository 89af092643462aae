package envelope

import (
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
)

// growUpTo is the part of the services' tolerance that containers may grow into. The rest absorbs small changes without a kill.
const growUpTo = 0.92

// room answers what else batch could hold.
type room struct {
	reclaim.Tolerance
	race  reclaim.Race
	pages []reclaim.Pages // Kept only for its memory.
}

func (e *Envelope) setRoom(t reclaim.Tolerance) {
	t.Budget, t.MostForOne, t.MostForAll = growUpTo*t.Budget, growUpTo*t.MostForOne, growUpTo*min(t.MostForAll, e.bearable())
	t.MostForSpread *= growUpTo
	t.Unrequested = max(0, t.Unrequested-e.Reserve/2)
	e.room.Tolerance = t
}

// Fits reports whether batch may grow to hold these pages, beside services that leave so much idle.
func (e *Envelope) Fits(pages []reclaim.Pages, idle grant.Bytes) bool {
	return e.room.race.Fits(pages, &e.room.Tolerance, idle)
}

// LeavesTimeForQuickOnes reports whether these pages, of which one container's have just grown, could all be freed together with
// time to spare. A container that is slow to free must not take the last of that time, or no other could grow at all.
func (e *Envelope) LeavesTimeForQuickOnes(pages []reclaim.Pages, grown int) bool {
	return pages[grown].Small <= SlowToFree || e.room.race.Emptying(pages, &e.room.Tolerance) <= growUpTo*e.room.MostEmptying
}

// SmallPagesLeft returns the small pages that many more containers could add, before all of batch would cost too much to free.
func (e *Envelope) SmallPagesLeft() grant.Bytes {
	return reclaim.SmallPagesFor(e.room.MostForAll - e.Cost)
}

// present returns the containers' pages. The slice is valid until the next call.
func (r *room) present(containers []host.Container) []reclaim.Pages {
	r.pages = r.pages[:0]
	for i := range containers {
		r.pages = append(r.pages, reclaim.PagesOf(&containers[i]))
	}
	return r.pages
}

// starts returns how many containers may start before the next reading. Each takes a little memory before it can be paused,
// out of the margin that growth leaves.
func (e *Envelope) starts() int {
	const size = LeastHigh + overshoot/2
	newborn := reclaim.Pages{Request: size}.GrownBy(size)
	most := int(min(e.Budget-e.atRisk, e.MostForAll-e.Cost) / (2 * newborn.Cost()))
	if e.Cost == 0 {
		return max(1, most)
	}
	return max(0, most)
}
