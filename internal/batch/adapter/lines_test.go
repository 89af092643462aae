package adapter

import (
	"maps"
	"testing"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/grant"
)

func TestAPodGoesOnlyToItsArchitectureAndKeepsItsPlaceInLine(t *testing.T) {
	l := newLines()
	lend := func(index int, arch grant.Arch, pods float64) {
		l.setNode(1, &session.Node{Index: index, Grant: grant.Grant{Arch: arch, Target: testSpec.Request.Scale(pods)}})
	}
	wait := func(id uid, only grant.Arch, priority int32) {
		spec := *testSpec
		spec.Priority = priority
		l.add(&pod{uid: id, spec: &spec, only: only})
	}
	expect := func(want map[uid]int) {
		t.Helper()
		got := map[uid]int{}
		for p, node, ok := l.next(1); ok; p, node, ok = l.next(1) {
			got[p.uid] = node
		}
		if !maps.Equal(got, want) {
			t.Fatalf("the pods went to the nodes %v, want %v", got, want)
		}
	}
	wait("arm", grant.ARM64, 0)
	wait("amd", grant.AMD64, 0)
	wait("urgent", 0, 1)
	wait("any", 0, 0)
	lend(0, grant.ARM64, 1)
	expect(map[uid]int{"urgent": 0})
	lend(1, grant.UnknownArch, 9)
	expect(map[uid]int{"any": 1})
	lend(1, grant.AMD64, 1) // Its agent was upgraded.
	wait("late", 0, 0)
	expect(map[uid]int{"amd": 1})
	lend(0, grant.ARM64, 2)
	expect(map[uid]int{"arm": 0, "late": 0})
}
