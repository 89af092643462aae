package placement

// ShunOlder keeps a team's tasks from the nodes whose room is Older, for good. They keep their places in line, and the team its turn
// on the other nodes.
func (p *Placer[T]) ShunOlder(id Team) { p.team(id).shunsOlder = true }

// ShunsOlder reports whether [Placer.ShunOlder] was called for a team.
func (p *Placer[T]) ShunsOlder(id Team) bool { return p.team(id).shunsOlder }

func (t *team) shuns(n *node) bool { return t.shunsOlder && n.Older }

func (p *Placer[T]) indexOf(n *node) *index {
	if n.Older {
		return &p.older
	}
	return &p.index
}
