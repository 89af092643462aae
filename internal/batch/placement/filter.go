package placement

import "sublet.example/sublet/client/session"

// Filter is a caller's own test of whether some tasks can use a node. Tasks share a lane only if they have the same *Filter.
// Its answers may change between the [Placer]'s calls. Where one turns to true, the caller must say so.
type Filter func(*session.Node) bool

func (f *Filter) allows(n *session.Node) bool { return f == nil || (*f)(n) }

// ReconsiderNode is for a node that some filter may now allow.
func (p *Placer[T]) ReconsiderNode(index int) {
	if index < len(p.nodes) {
		p.offer(p.nodes[index])
	}
}

// ReconsiderFilter is for a filter that may now allow more nodes.
func (p *Placer[T]) ReconsiderFilter(f *Filter) {
	for _, t := range p.turns {
		for i := range t.order {
			if l := t.order[i].lane; l.Filter == f {
				p.freshen(l)
			}
		}
		if t.behind.root != nil { // The lanes behind the front are found only by nodes.
			for _, n := range p.nodes {
				p.offer(n)
			}
		}
	}
}
