package scheduler

import (
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/grant"
)

// Placement knows no specs, so a task learns that it needs an upgraded node when it is first offered an older one. From then on
// it waits in a lane that is offered no such node, and holds up no task that can run there.

// tooOldFor reports whether a node would ignore a part of a task's spec, which is held.
func (c *Core) tooOldFor(t *task, node *session.Node) bool {
	return node.Grant.Level < grant.CurrentLevel && node.Grant.Level < c.specToRun(t).Level()
}

// shunOlder takes a task whose node was too old for it.
func (c *Core) shunOlder(t *task) {
	c.dropSpec(t) // A whole job may pass through here.
	t.shunsOlder = true
	c.divert(t)
}
