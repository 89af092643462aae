package scheduler

import (
	"time"

	"sublet.example/sublet/mono"
)

const (
	// A surge begins when surgeKills come within surgeSpan, and ends when a whole span has had fewer.
	surgeKills = 1000
	surgeSpan  = 250 * time.Millisecond
	// longestSurge is when chores go on, although the kills do too.
	longestSurge = 15 * time.Second
)

// largeChange is how many rows make a change whose buffer is not worth keeping.
const largeChange = 1 << 16

// longQueue is how many waiting tasks make up a large part of the heap.
const longQueue = 100_000

// memoryLimit returns what the process needs for a long queue, with a fair margin, or zero for a short one. Waiting tasks
// make no garbage, so it would be a waste to let the heap grow to two and a half times their size.
func (c *Core) memoryLimit() int64 {
	const least, base, perTask, perShape, perContainer, step = 640 << 20, 256 << 20, 224, 512, 2048, 16 << 20
	containers := c.inPhase[starting] + c.inPhase[running] + c.inPhase[collecting]
	if waiting := len(c.tasks) - containers; waiting < longQueue || waiting < 4*containers {
		return 0
	}
	return max(least, base+perTask*int64(len(c.tasks))+perShape*int64(c.placer.Shapes())+perContainer*int64(containers)) / step * step
}

// surge tells when containers are being killed in great numbers. In a large pool the ends then need nearly all of the
// lock's time. A collection would keep them waiting for half a second.
type surge struct {
	spanFrom mono.Time
	before   int       // The kills up to spanFrom.
	since    mono.Time // Zero while it is calm.
}

// under takes the count of all kills so far, and reports whether chores should wait.
func (s *surge) under(now mono.Time, kills int) bool {
	switch {
	case kills-s.before >= surgeKills:
		if s.spanFrom, s.before = now, kills; s.since == 0 {
			s.since = now
		}
	case now.Sub(s.spanFrom) >= surgeSpan:
		*s = surge{spanFrom: now, before: kills}
	}
	return s.since != 0 && now.Sub(s.since) < longestSurge
}
