package scheduler

import "sublet.example/sublet/client/session"

// shunsOlder reports whether a node is too old for a team's task whose spec is held. The placer then offers that team no such node
// again: its other tasks are most likely the same, and would all lose their places in line. See nodeFor for those of no team.
func (c *Core) shunsOlder(t *task, node *session.Node) bool {
	if !node.Grant.BeforeV03 {
		return false
	}
	spec := c.specToRun(t)
	shuns := spec.Team != "" && spec.NeedsV03()
	if shuns {
		c.placer.ShunOlder(t.shape.Team)
	}
	return shuns
}
