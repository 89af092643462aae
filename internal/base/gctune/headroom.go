package gctune

import (
	"runtime/metrics"
	"slices"
	"time"
)

const (
	// A process that keeps making much garbage gets the room for collectEvery of it, up to busyPercent of what is live.
	collectEvery = 2 * time.Second
	busyPercent  = 400
	// busyAfter is how many seconds that must last. A surge, or a storm of handshakes, is over sooner, and so adds nothing to the peak.
	busyAfter = 8
)

// followGarbage never returns. A collection costs the same however much it frees, so at three times the garbage a fixed
// percentage would cost three times the CPU.
func followGarbage() {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	var h headroom
	for range time.Tick(time.Second) {
		metrics.Read(samples)
		wanted := h.percent(samples[0].Value.Uint64(), samples[1].Value.Uint64())
		adjust(func() { setting.forGarbage = wanted })
	}
}

type headroom struct {
	allocated uint64
	perSecond [busyAfter]uint64
	seconds   int
}

// percent takes a reading for each second.
func (h *headroom) percent(allocated, live uint64) int {
	h.perSecond[h.seconds%busyAfter] = allocated - h.allocated
	h.allocated, h.seconds = allocated, h.seconds+1
	room := slices.Min(h.perSecond[:]) * uint64(collectEvery/time.Second)
	return int(min(busyPercent, 100*room/max(1, live)))
}
