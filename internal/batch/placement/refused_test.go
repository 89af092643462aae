package placement

import (
	"testing"
	"time"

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

func TestARefusedTaskIsNotHeldUpByHundredsThatCannotUseItsNode(t *testing.T) {
	r, nodes := newRig(), []*session.Node{{Index: 0}, {Index: 1}}
	add := func(name string, shape Shape, refusers ...int) {
		j := &job{name: name, Shape: shape, Constraint: Constraint{Refusers: new(Refusers)}}
		for _, node := range refusers {
			j.Refusers.Add(node, 0)
		}
		r.Add(&j.Ticket, j, shape)
	}
	for range 2 * maxRefusedLanes {
		add("large", Shape{Request: size(9, 9)}, 0)
		add("refused by both", Shape{Request: size(1, 1)}, 0, 1)
	}
	add("last", Shape{Request: size(1, 1)}, 0)
	add("urgent", Shape{Request: size(1, 1), Priority: 1}, 0)
	r.want(t)
	for _, n := range nodes {
		n.Grant.Target = size(4, 4)
		r.SetNode(r.now, n.Index, RoomOn(n, n.Grant.Target))
	}
	r.want(t, "urgent")
	var later []string
	for range 6 {
		r.now = r.now.Add(time.Second)
		names, _ := r.drain()
		later = append(later, names...)
	}
	if len(later) != 1 || later[0] != "last" {
		t.Errorf("then it placed %q", later)
	}
}
