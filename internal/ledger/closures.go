package ledger

import (
	"cmp"
	"maps"
	"slices"
)

// MaxCordons bounds the nodes that are cordoned or drained. It never holds up the other kinds of closure.
const MaxCordons = 250_000

// ClosureKind says what a Closure closes, and how.
type ClosureKind uint8

// The kinds, in the order of a list. Their numbers are stored.
const (
	FleetStop ClosureKind = iota + 1
	PoolStop
	PoolCordon
	NodeCordon // A drain, if it has a deadline.
	// ServicePause ends at its DrainBy. Only brokers and nodes heed it. None is set before [Format6].
	ServicePause
)

// ClosureKey names a Closure.
type ClosureKey struct {
	Kind ClosureKind
	Name string // Of the pool, the node or the service.
}

// Closure is a stop switch, a cordon, a drain or a pause that an operator's command has set.
type Closure struct {
	ClosureKey
	DrainBy        int64 // In Unix seconds, as is UnixTime. Zero for a plain cordon.
	UnixTime       int64 // When it was set.
	Reason, Author string
}

func (k ClosureKey) compare(o ClosureKey) int {
	return cmp.Or(cmp.Compare(k.Kind, o.Kind), cmp.Compare(k.Name, o.Name))
}

func searchClosures(sorted []Closure, k ClosureKey) (at int, found bool) {
	return slices.BinarySearchFunc(sorted, k, func(c Closure, k ClosureKey) int { return c.compare(k) })
}

// withClosures returns a new list, or reports that it would be the same. A closure that is already there stands, with
// its time, unless the new one is a drain or a pause.
func withClosures(old, set []Closure, lift []ClosureKey) (next []Closure, changed bool) {
	edits := map[ClosureKey]*Closure{} // Nil lifts.
	for i := range set {
		c := &set[i]
		was := edits[c.ClosureKey]
		if at, found := searchClosures(old, c.ClosureKey); was == nil && found {
			was = &old[at]
		}
		if was == nil || c.DrainBy != 0 && (c.DrainBy != was.DrainBy || c.Reason != was.Reason) {
			edits[c.ClosureKey] = c
		}
	}
	for _, k := range lift {
		if _, found := searchClosures(old, k); found {
			edits[k] = nil
		} else {
			delete(edits, k)
		}
	}
	if len(edits) == 0 {
		return old, false
	}
	for _, k := range slices.SortedFunc(maps.Keys(edits), ClosureKey.compare) {
		at, found := searchClosures(old, k)
		if next, old = append(next, old[:at]...), old[at:]; found {
			old = old[1:]
		}
		if c := edits[k]; c != nil {
			next = append(next, *c)
		}
	}
	return append(next, old...), true
}

// isClosed reports whether a command has closed a node to new work. Its broker may not have heard of that yet.
func (l *Ledger) isClosed(pool, node string) bool {
	if len(l.closures) == 0 || l.head.Format < Format5 {
		return false
	}
	return slices.ContainsFunc([]ClosureKey{{FleetStop, ""}, {PoolStop, pool}, {PoolCordon, pool}, {NodeCordon, node}}, func(k ClosureKey) bool {
		_, found := searchClosures(l.closures, k)
		return found
	})
}

func countCordons(sorted []Closure) int {
	first, _ := searchClosures(sorted, ClosureKey{Kind: NodeCordon})
	end, _ := searchClosures(sorted, ClosureKey{Kind: ServicePause})
	return end - first
}

// Closures returns up to limit closures from a key on, and how many there are in all. The page must not be changed.
func (l *Ledger) Closures(from ClosureKey, limit int) (page []Closure, total int) {
	at, _ := searchClosures(l.closures, from)
	page = l.closures[at:]
	return page[:min(len(page), limit)], len(l.closures)
}
