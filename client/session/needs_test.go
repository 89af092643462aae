package session

import (
	"errors"
	"testing"

	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
)

func TestNothingIsSentToABrokerThatWouldDropAPartOfIt(t *testing.T) {
	r := openRig(t)
	old := grantOf("n", 2, 1, 8)
	old.Level = grant.Level030
	r.feed("a", api.Feed{Grants: []grant.Grant{old}})
	spec := *oneCore
	spec.StreamStdin = true
	if err := r.Allocate(r.now, "x", r.Node("n"), &spec); !errors.Is(err, ErrTooOld) {
		t.Errorf("got %v", err)
	}
	if r.allocate("plain"); len(r.sent) != 1 {
		t.Errorf("it sent %v", r.sent)
	}
}

func TestTheOneNodeThatFitsIsFoundAmongMany(t *testing.T) {
	nodes := make([]*Node, 20*mostTried)
	for i := range nodes {
		nodes[i] = &Node{Index: i, Grant: grant.Grant{Target: cores(1), Level: grant.Level(i % 4 / 3)}}
	}
	var f Finder
	for _, want := range []*Node{nodes[len(nodes)-1], nodes[3]} {
		var found *Node
		for try := 0; found == nil && try < 5; try++ {
			found = f.Find(1, nodes, Needs{Level: grant.Level040}, func(n *Node) bool { return n == want || n.Grant.Level == grant.Level030 })
		}
		if found != want {
			t.Errorf("it found %+v, want node %d", found, want.Index)
		}
	}
}
