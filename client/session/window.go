package session

import (
	"cmp"
	"math"
	"time"

	"sublet.example/sublet/mono"
)

const (
	// minWindow keeps a burst's answers prompt.
	minWindow = 800
	// A large pool's least window has a request for so many nodes. Some of its machines are always slow, and their late
	// answers would otherwise hold it at minWindow, which fills only half of 250,000 nodes.
	nodesPerRequest = 100
	// maxWindow allows 160,000 requests a second with answers in 100 ms.
	maxWindow = 16_000
	wideSpan  = 250 * time.Millisecond
	// An answer is late if it took queueingAllowed longer than its broker's quickest.
	queueingAllowed = 55 * time.Millisecond
	// The window shrinks when over one answer in lateOneIn is late.
	lateOneIn = 20
	// quickestFor is how long a broker's quickest answer is remembered, at least. Its path may change.
	quickestFor = 10 * time.Second
)

// congestion sizes the window as TCP Vegas does: by the time that answers spend in queues, and not by their distance
// (journal/designs/adaptive-window.md). The zero value is the smallest window.
type congestion struct {
	extra int  // Beyond minWindow.
	far   bool // Even the quickest answers take longer than wideSpan.

	// The present period lasts windowSpan, and then until a request that was made in it is answered.
	from          mono.Time
	answers, late int
	limiting      bool // The window held the scheduler back.
}

func (g *congestion) wholeWindow() int { return minWindow + g.extra }

// span is how long a request counts against the window. A wide window must count late ones too, or it would not close as a queue builds.
// Where no answer could come in that time, a longer span would only lower the pace.
func (g *congestion) span() time.Duration {
	if g.extra > 0 && !g.far {
		return wideSpan
	}
	return windowSpan
}

// observe takes the answer to a request that was sent once.
func (g *congestion) observe(now, sent mono.Time, quickest time.Duration, nodes int) {
	g.from, g.answers = cmp.Or(g.from, now), g.answers+1
	if now.Sub(sent) > quickest+queueingAllowed {
		g.late++
	}
	if now.Sub(g.from) < windowSpan || sent < g.from {
		return
	}
	size := g.wholeWindow()
	switch {
	case g.late*lateOneIn > g.answers:
		size -= size / 8
	case g.limiting:
		size += size / 8
	default: // A window that is not used proves nothing, and the next burst would fill it at once.
		size -= size / 16
	}
	*g = congestion{extra: min(max(size, minWindow, nodes/nodesPerRequest), maxWindow) - minWindow, far: quickest > wideSpan, from: now}
}

// quickest is the least time that a broker has lately taken to answer.
type quickest struct {
	present, previous time.Duration
	until             mono.Time
}

func (q *quickest) add(now mono.Time, took time.Duration) time.Duration {
	if now >= q.until {
		if now >= q.until.Add(quickestFor) || q.until == 0 {
			q.present = math.MaxInt64
		}
		*q = quickest{present: took, previous: q.present, until: now.Add(quickestFor)}
	}
	q.present = min(q.present, took)
	return min(q.present, q.previous)
}
