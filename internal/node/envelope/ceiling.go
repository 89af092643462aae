package envelope

import (
	"math"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// ceiling keeps the quota down after any step that may have been bad, until the services have had their calm. Noise hides
// whether it was, and a lucky reading would otherwise lift the quota into another, again and again.
type ceiling struct {
	next  int
	tight [calm / host.Step]struct { // The last such steps, and the quota after each.
		at    mono.Time
		cores float64
	}
}

func (c *ceiling) step(now mono.Time, l *Load) {
	if l.spareNow < l.Spare && l.BatchRan() && !l.RealTime {
		c.tight[c.next].at, c.tight[c.next].cores = now, quota(l)
		c.next = (c.next + 1) % len(c.tight)
	}
}

// at returns the most cores that batch may have.
func (c *ceiling) at(now mono.Time) float64 {
	most := math.Inf(1)
	for _, t := range c.tight {
		if t.at != 0 && now.Sub(t.at) < calm {
			most = min(most, t.cores)
		}
	}
	return most
}
