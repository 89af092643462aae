package placement

import (
	"time"

	"sublet.example/sublet/mono"
)

const (
	// behindAfter is longer than a burst of 100,000 tasks takes to place, so that such a burst is still spread thin.
	behindAfter = 2 * time.Second
	// A run has at most longestRun tasks, and takes at most runShare of the room that its node had.
	longestRun = 8
	runShare   = 0.5
)

// run gives one node several tasks in a row. Tasks that start together share their messages, which are most of what a
// start costs a broker and a node. It is only for a pool that has had both tasks and room for them all along,
// so that the rate of starts is its limit (journal/designs/control-plane-speed.md).
type run struct {
	behindSince mono.Time // When Next first found a match after it last found none.
	node        *node
	left        int
}

// matchInRuns is match, but goes on with the last node while its run lasts.
func (p *Placer[T]) matchInRuns(now mono.Time) (*lane, *node) {
	r := &p.run
	if r.left > 0 && r.node.claim == nil {
		if l := p.laneFor(r.node); l != nil {
			r.left--
			return l, r.node
		}
	}
	r.left = 0
	l, n := p.match()
	switch {
	case l == nil:
		r.behindSince = 0
	case r.behindSince == 0:
		r.behindSince = now
	case now.Sub(r.behindSince) >= behindAfter:
		r.node, r.left = n, int(min(longestRun, runShare*copies(n.plain(), l.Request)))-1
	}
	return l, n
}
