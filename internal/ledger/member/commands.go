package member

import (
	"slices"

	"sublet.example/sublet/api"
	"sublet.example/sublet/internal/ledger"
)

// maxCommanded bounds the closures that commands remembers.
const maxCommanded = 1 << 16

// commands is when each closure was last asked to be set and to be lifted, even if that changed nothing. A leader tells from it
// that a change was held up on its way. It is no part of the ledger, and to forget it only makes a broker plan again.
type commands struct {
	since  api.Stamp // It has every command after this.
	newest api.Stamp // Of any command, also one for the policy's source.
	last   map[ledger.ClosureKey]commanded
}

type commanded struct{ set, lifted api.Stamp }

func (c *commands) note(change *ledger.SetPolicy, now api.Stamp) {
	if len(c.last) > maxCommanded {
		*c = commands{since: now}
	}
	c.newest = now
	if c.last == nil {
		c.last = map[ledger.ClosureKey]commanded{}
	}
	for _, closure := range change.Close {
		c.last[closure.ClosureKey] = commanded{now, c.last[closure.ClosureKey].lifted}
	}
	for _, key := range change.Lift {
		c.last[key] = commanded{c.last[key].set, now}
	}
}

// anyAfter reports whether any command may have come after a time.
func (c *commands) anyAfter(s api.Stamp) bool { return c.since.After(s) || c.newest.After(s) }

// undoneBy reports whether a change may undo a command that came after it was planned.
func (c *commands) undoneBy(change *ledger.SetPolicy, plannedAt api.Stamp) bool {
	reopened := func(closure ledger.Closure) bool {
		last := c.last[closure.ClosureKey]
		return last.lifted.After(plannedAt) || closure.DrainBy != 0 && last.set.After(plannedAt) // A drain replaces a deadline.
	}
	closed := func(key ledger.ClosureKey) bool { return c.last[key].set.After(plannedAt) }
	return c.since.After(plannedAt) || slices.ContainsFunc(change.Close, reopened) || slices.ContainsFunc(change.Lift, closed)
}
