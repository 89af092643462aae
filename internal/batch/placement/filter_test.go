package placement

import (
	"testing"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/grant"
)

func TestATaskWaitsUntilItsFilterAllowsANode(t *testing.T) {
	for name, reconsider := range map[string]func(*Placer[int], *Filter){
		"the node":   func(p *Placer[int], _ *Filter) { p.ReconsiderNode(1) },
		"the filter": (*Placer[int]).ReconsiderFilter,
	} {
		allowed, request := -1, grant.Resources{CPU: grant.Core, Memory: grant.GiB}
		filter := Filter(func(n *session.Node) bool { return n.Index == allowed })
		p := New[int]()
		p.ConstraintOf = func(int) Constraint { return Constraint{Filter: &filter} }
		for index := range 3 {
			p.SetNode(1, index, RoomOn(&session.Node{Index: index, Grant: grant.Grant{Target: request}}, request))
		}
		p.Add(new(Ticket), 7, Shape{Request: request})
		if _, node, ok := p.Next(1); ok {
			t.Fatalf("it went to node %d, which its filter does not allow", node)
		}
		allowed = 1
		reconsider(p, &filter)
		if _, node, ok := p.Next(1); !ok || node != 1 {
			t.Errorf("after %s was reconsidered, it got node %d: %t", name, node, ok)
		}
	}
}
