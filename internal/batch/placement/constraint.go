package placement

import (
	"slices"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

// Constraint says which nodes a task can use, whatever room they have. The zero value allows all.
//
// A task whose constraint the [Placer] knows waits in a lane of those that share it, and is offered no other node. Each
// such lane costs the placements that must pass it, so a caller may also keep a part to itself, and use [Constraint.Find].
type Constraint struct {
	session.Needs
	Refusers *Refusers // Optional. They may change between the Placer's calls.
	Filter   *Filter   // Optional.
	// Pages is the small pages that the task is expected to hold, if that is known. It waits for a node with room for them.
	Pages grant.Bytes
	// Peak is the most memory that it is then expected to use. Zero stands for its whole request.
	Peak  grant.Bytes
	Doubt Doubt // With any, a node that would otherwise stay empty may try the task now and then.
}

// Allows reports whether a task can use a node.
func (c Constraint) Allows(n *session.Node) bool {
	return n.Meets(c.Needs) && !c.Refusers.Has(n) && c.Filter.allows(n)
}

// Find returns a node that is allowed and has room for a request, or nil. Among many it may take several calls to find one.
func (c Constraint) Find(
	now mono.Time, finder *session.Finder, nodes []*session.Node, request grant.Resources, room func(*session.Node) grant.Resources,
) *session.Node {
	return finder.Find(now, nodes, c.Needs, func(n *session.Node) bool { return request.Fits(room(n)) && c.Allows(n) })
}

// Refusers is the nodes that don't allow a task's image, user or network. Each decides by its own settings, and one that
// has linked again may have others, so a refusal lasts as long as its link. The zero value is empty.
type Refusers struct{ links map[int]grant.Epoch }

// Add takes the refusal of the node at some index, on one of its links.
func (r *Refusers) Add(node int, link grant.Epoch) {
	if r.links == nil {
		r.links = map[int]grant.Epoch{}
	}
	r.links[node] = link
}

// Has reports whether a node has refused on its present link. r may be nil.
func (r *Refusers) Has(n *session.Node) bool {
	if r == nil {
		return false
	}
	link, refused := r.links[n.Index]
	return refused && link == n.Grant.Version.Epoch
}

// Len returns how many nodes have ever refused.
func (r *Refusers) Len() int { return len(r.links) }

// Lend reports whether any of them lends enough for a request. nodes is all, by index.
func (r *Refusers) Lend(nodes []*session.Node, request grant.Resources) bool {
	for index := range r.links {
		if r.Has(nodes[index]) && request.Fits(nodes[index].Grant.Target) {
			return true
		}
	}
	return false
}

// shuns reports whether a lane's tasks can't use a node.
func (l *lane) shuns(n *node) bool {
	return l.Constraint != Constraint{} && n.Node != nil && !l.Allows(n.Node)
}

// Divert returns a task that [Placer.Next] gave with a node that it has since come to shun. It keeps its place among all shapes,
// and its team goes back ahead of its equals.
func (p *Placer[T]) Divert(t *Ticket, task T, shape Shape) {
	if l := p.team(shape.Team).lanes[p.keyOf(task, shape)]; l != nil && l.head != nil && t.number < l.head.number {
		p.PutBack(t, task, shape)
		return
	}
	p.enter(t, task, shape, false) // Those in its new lane were diverted before it.
	p.restoreTurn(t.lane.team)
}

func (p *Placer[T]) keyOf(task T, shape Shape) laneKey {
	key := laneKey{Shape: shape, rank: RankOf(shape.Priority, 0)}
	if p.ConstraintOf != nil {
		key.Constraint = p.ConstraintOf(task)
	}
	if p.Backfill != nil {
		key.class = p.Backfill.Class(task)
	}
	if p.DueOf != nil {
		key.rank = RankOf(shape.Priority, p.DueOf(task))
	}
	return key
}

// passOver takes a lane's shunned nodes out of some that the index gave. Those stay the roomiest, so with none left it
// tries every node.
func (p *Placer[T]) passOver(l *lane, found []*node) []*node {
	if len(found) == 0 {
		return nil
	}
	if found = slices.DeleteFunc(found, func(n *node) bool { return !l.mayUse(n) }); len(found) > 0 {
		return found
	}
	for _, n := range p.nodes {
		if n.claim == nil && l.Request.Fits(n.Free) && l.mayUse(n) {
			return append(found, n)
		}
	}
	return nil
}
