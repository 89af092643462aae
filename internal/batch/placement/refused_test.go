package placement

import (
	"testing"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/grant"
)

func TestAPlacementPassesFewOfManyRefusedTasksWhichAllRunElsewhere(t *testing.T) {
	const tasks = 20_000
	r, shape := newRig(), Shape{Request: size(1, 1)}
	lend := func(index int) {
		room := size(tasks, tasks)
		r.SetNode(r.now, index, RoomOn(&session.Node{Index: index, Grant: grant.Grant{Target: room}}, room))
	}
	lend(0)
	for range tasks {
		j := &job{Shape: shape, Constraint: Constraint{Refusers: new(Refusers)}}
		j.Refusers.Add(0, 0)
		r.Add(&j.Ticket, j, shape)
	}
	var lanes func(*branch) int
	lanes = func(b *branch) int {
		if b == nil {
			return 0
		}
		return 1 + lanes(b.below[0]) + lanes(b.below[1])
	}
	if passed := len(r.team(0).order) + lanes(r.team(0).behind.root); passed > maxRefusedLanes {
		t.Errorf("each placement there passes %d lanes", passed)
	}
	r.add("allowed", shape)
	r.want(t, "allowed")
	lend(1)
	if _, nodes := r.drain(); len(nodes) != tasks {
		t.Errorf("%d went to the other node", len(nodes))
	}
}
