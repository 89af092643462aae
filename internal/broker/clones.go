package broker

import (
	"maps"
	"slices"
	"time"

	"sublet.example/sublet/mono"
)

// cloneShownFor is how long a refused machine is reported after its last try. An agent tries every few seconds.
const cloneShownFor = 20 * time.Second

// refusals is when the ledger turned away another machine that claimed the name of one of this broker's nodes.
type refusals struct{ first, last mono.Time }

func (c *Core) noteClone(now mono.Time, l *Link) {
	r, known := c.clones[l.hello.Node]
	if !known {
		r.first = now
	}
	r.last = now
	c.clones[l.hello.Node] = r
}

func (c *Core) forgetClones(now mono.Time) {
	maps.DeleteFunc(c.clones, func(_ string, r refusals) bool { return now.Sub(r.last) > cloneShownFor })
}

// Cloned returns the sorted names of this broker's nodes that a second machine keeps claiming. A machine that has rebooted is refused
// too while its old link lasts, but that link has said nothing since.
func (c *Core) Cloned() (names []string) {
	for name, r := range c.clones {
		if l := c.byNode[name]; l != nil && l.heardAt > r.first && r.last > r.first {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
