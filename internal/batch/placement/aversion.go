package placement

import "slices"

// Aversion is the nodes that a task is never offered. It waits in line all the same, in a lane of the tasks that share it.
type Aversion struct {
	Older bool    // Those whose room is Older.
	Nodes NodeSet // Optional.
}

// NodeSet is some nodes. It must be comparable, and may change between the Placer's calls.
type NodeSet interface{ Has(node int) bool }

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
	if p.AversionOf == nil {
		return laneKey{Shape: shape}
	}
	return laneKey{shape, p.AversionOf(task)}
}

func (a *Aversion) shuns(n *node) bool {
	return a.Older && n.Older || a.Nodes != nil && a.Nodes.Has(n.index)
}

// passOver takes a lane's shunned nodes out of some that the index gave. Those stay the roomiest, so with none left it
// tries every node.
func (p *Placer[T]) passOver(l *lane, found []*node) []*node {
	if len(found) == 0 {
		return nil
	}
	if found = slices.DeleteFunc(found, l.shuns); len(found) > 0 {
		return found
	}
	for _, n := range p.nodes {
		if n.claim == nil && l.Request.Fits(n.Free) && !l.shuns(n) {
			return append(found, n)
		}
	}
	return nil
}

func (p *Placer[T]) indexOf(n *node) *index {
	if n.Older {
		return &p.older
	}
	return &p.index
}
