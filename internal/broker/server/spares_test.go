package server

import (
	"fmt"
	"testing"

	"sublet.example/sublet/internal/link/wire"
)

type closes struct{ count *int }

func (c *closes) Close()          { *c.count++ }
func (*closes) Send(wire.Message) {}

func closing(count *int) spare { return spare{spareConn: &closes{count}} }

func TestSparesGiveWayToLinks(t *testing.T) {
	s, closed := newSpares(9), 0
	for i := range 9 {
		if kept := s.add(fmt.Sprint(i), closing(&closed)); kept != (i < 6) {
			t.Fatalf("spare %d: kept is %v", i, kept)
		}
	}
	if s.countLink(6); closed != 4 {
		t.Fatalf("6 links of 9 closed %d of 6 spares, want 4", closed)
	}
	if s.countLink(4); closed != 6 || s.add("late", closing(&closed)) {
		t.Fatalf("a full broker keeps %d spares", len(s.byNode))
	}
}

func TestANodeHasOneSpare(t *testing.T) {
	s, closed := newSpares(9), 0
	old, fresh := closing(&closed), closing(new(int))
	s.add("n", old)
	s.add("n", fresh)
	if s.remove("n", old.spareConn); closed != 1 || s.byNode["n"] != fresh {
		t.Fatalf("closed %d, and kept %v", closed, s.byNode)
	}
}
