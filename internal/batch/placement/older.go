package placement

// Divert returns a task that [Placer.Next] gave with an Older node, and that has since come to shun those. It goes behind the others
// of its shape that do, which were before it in line. It keeps its place among all shapes, and its team goes back ahead of its equals.
func (p *Placer[T]) Divert(t *Ticket, task T, shape Shape) {
	p.enter(t, task, shape, false)
	p.restoreTurn(t.lane.team)
}

func (p *Placer[T]) keyOf(task T, shape Shape) laneKey {
	return laneKey{shape, p.ShunsOlder != nil && p.ShunsOlder(task)}
}

func (l *lane) shuns(n *node) bool { return l.shunsOlder && n.Older }

func (p *Placer[T]) indexOf(n *node) *index {
	if n.Older {
		return &p.older
	}
	return &p.index
}
