package placement

import (
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

// Recall is how far back [Placer.LastLent] sees.
const Recall = 10 * time.Minute

// falls is what a node's target has fallen from, in the last two spans of Recall in which it fell.
type falls struct {
	began mono.Time // The first span, which is the newer.
	spans [2]fall
}

type fall struct {
	most grant.Resources
	last mono.Time
}

func (f *falls) add(now mono.Time, from grant.Resources) {
	if now.Sub(f.began) >= Recall {
		*f = falls{began: now, spans: [2]fall{1: f.spans[0]}}
	}
	f.spans[0] = fall{f.spans[0].most.Max(from), now}
}

// LastLent returns when a node last lent enough for a request. It errs only toward later. It may return zero if that
// was over Recall ago.
func (p *Placer[T]) LastLent(now mono.Time, node int, request grant.Resources) mono.Time {
	if node >= len(p.nodes) {
		return 0
	}
	n := p.nodes[node]
	if request.Fits(n.Target) {
		return now
	}
	for _, span := range n.falls.spans {
		if request.Fits(span.most) {
			return span.last
		}
	}
	return 0
}
