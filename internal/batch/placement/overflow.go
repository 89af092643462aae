package placement

import (
	"cmp"
	"math/bits"

	"sublet.example/sublet/grant"
)

// overflow holds the lanes that are behind the front of the line, however many there are. It finds the first of them
// that fits some room without looking at the rest.
//
// It is a treap, ordered along a Z curve through the lanes' requests, so that a subtree holds requests of about one
// size. Each subtree knows its first lane in line and its least request, and a search skips it if either rules it out.
// Equal requests are in the order of the line, so they come and go along two paths that stay in the CPU's cache.
type overflow struct {
	root   *branch
	serial uint64
}

// branch is a lane in the overflow, and the subtree below it. It fills two cache lines, and holds all that a search needs.
type branch struct {
	below [2]*branch
	least grant.Resources // Of the subtree, for each resource.
	first place           // Of the subtree.
	own   place
	rank  uint64 // Unique, and as good as random. The higher is nearer to the root.
}

func (o *overflow) insert(l *lane) {
	o.serial++
	rank := o.serial * 0x9e3779b97f4a7c15
	l.branch = &branch{least: l.Request, first: l.place(), own: l.place(), rank: (rank ^ rank>>32) * 0xbf58476d1ce4e5b9}
	o.root = o.root.with(l.branch)
}

func (o *overflow) remove(l *lane) { o.root, l.branch = o.root.without(l.branch), nil }

// firstIn returns the first lane in line that fits some room, on a node if that is not nil, or nil.
func (o *overflow) firstIn(room grant.Resources, on *node) *lane {
	if found := o.root.search(room, on, nil); found != nil {
		return found.lane
	}
	return nil
}

// ahead reports whether p is before another place, which may be nil.
func (p *place) ahead(other *place) bool { return other == nil || comparePlaces(*p, *other) < 0 }

func (t *branch) search(room grant.Resources, on *node, best *place) *place {
	switch {
	case t == nil || !t.least.Fits(room) || !t.first.ahead(best):
		return best
	case t.first.fits(room, on):
		return &t.first
	case t.own.fits(room, on) && t.own.ahead(best):
		best = &t.own
	}
	return t.below[1].search(room, on, t.below[0].search(room, on, best))
}

func (t *branch) each(visit func(*branch)) {
	if t != nil {
		t.below[0].each(visit)
		visit(t)
		t.below[1].each(visit)
	}
}

// side returns on which side of t a branch belongs. The resource whose highest differing bit is higher decides.
func (t *branch) side(b *branch) int {
	ours, theirs := t.own.request, b.own.request
	order := cmp.Compare(theirs.CPU, ours.CPU)
	if bits.Len64(uint64(ours.Memory^theirs.Memory)/uint64(grant.MiB)) > bits.Len64(uint64(ours.CPU^theirs.CPU)) {
		order = cmp.Compare(theirs.Memory, ours.Memory)
	}
	if order == 0 { // In the order of rank itself, ties would form a chain.
		order = cmp.Or(comparePlaces(b.own, t.own), cmp.Compare(bits.Reverse64(b.rank), bits.Reverse64(t.rank)))
	}
	return max(0, order)
}

func (t *branch) with(b *branch) *branch {
	if t == nil {
		return b
	}
	side := t.side(b)
	child := t.below[side].with(b)
	if child.rank < t.rank {
		t.below[side] = child
		t.count(child)
		return t
	}
	t.below[side] = child.below[1-side]
	child.below[1-side] = t.summed()
	return child.summed()
}

func (t *branch) without(b *branch) *branch {
	if t == b {
		return join(t.below[0], t.below[1])
	}
	side := t.side(b)
	t.below[side] = t.below[side].without(b)
	return t.summed()
}

func join(low, high *branch) *branch {
	switch {
	case low == nil:
		return high
	case high == nil:
		return low
	case low.rank > high.rank:
		low.below[1] = join(low.below[1], high)
		return low.summed()
	}
	high.below[0] = join(low, high.below[0])
	return high.summed()
}

// summed works out afresh what t knows of its subtree, and returns t.
func (t *branch) summed() *branch {
	t.first, t.least = t.own, t.own.request
	for _, child := range t.below {
		if child != nil {
			t.count(child)
		}
	}
	return t
}

func (t *branch) count(child *branch) {
	if t.least = t.least.Min(child.least); child.first.ahead(&t.first) {
		t.first = child.first
	}
}
