package server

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
