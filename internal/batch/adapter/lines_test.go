package adapter

import (
	"maps"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

func TestAPodGoesOnlyToItsArchitectureAndKeepsItsPlaceInLine(t *testing.T) {
	l := newLines()
	lend := func(index int, arch grant.Arch, pods float64) { // An architecture changes only with a new link.
		l.setNode(1, &session.Node{Index: index, Grant: grant.Grant{Arch: arch, Version: grant.Version{Epoch: grant.Epoch(arch)}, Target: testSpec.Request.Scale(pods)}})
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

// bookedWorld counts each allocation against its node, as a session does.
type bookedWorld struct{ *world }

func (w bookedWorld) Allocate(now mono.Time, id container.ID, n *session.Node, spec *container.Spec) error {
	n.Grant.Allocated = n.Grant.Allocated.Add(spec.Request)
	w.core.changed(now, n)
	return w.world.Allocate(now, id, n, spec)
}

func TestRoomIsKeptForAHigherPodWhileItsSpecIsBuiltAgain(t *testing.T) {
	w := bookedWorld{newWorld(t, 0)}
	w.core.allSeen(w.cursor(0))
	w.core.ready(w.now, w)
	var due bool // The core has asked for the spec that can't be built.
	w.core.touch = func(id uid) { due = due || id == "stuck" }
	urgent := *testSpec
	urgent.Priority = 1
	prepare := func(spec *container.Spec, ids ...uid) {
		for _, id := range ids {
			w.core.seen(w.now, id, facts{bound: true, priority: spec.Priority})
			w.core.prepared(w.now, id, spec, 0)
			w.core.ready(w.now, w)
		}
	}
	news := func(after time.Duration) {
		w.now = w.now.Add(after)
		w.core.changed(w.now, &w.node)
		for w.core.ready(w.now, w); due; w.core.ready(w.now, w) { // As the worker does, and only when it is asked.
			if due = false; w.core.pods["stuck"].stage == unprepared {
				w.core.tried("stuck")
			}
		}
	}
	expect := func(want ...uid) {
		t.Helper()
		var got []uid
		for _, id := range w.unsent {
			name, _ := podOf(id)
			got = append(got, name)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("it started %v, want %v", got, want)
		}
	}
	prepare(&urgent, "high1", "high2", "stuck")
	w.now, w.node.Grant.Target = w.now.Add(specLife+time.Millisecond), testSpec.Request.Scale(3)
	prepare(testSpec, "low")
	news(0)
	news(remarkAfter - specLife) // Their first reminders come now.
	prepare(&urgent, "high2", "high1")
	expect("high2", "high1")
	news(specLife) // One whose spec can't be built holds no room for long.
	prepare(testSpec, "low")
	expect("high2", "high1", "low")
}

func TestAPodThatLostItsTurnToAMissingSecretSaysAgainThatItWaitsForRoom(t *testing.T) {
	w := inLine(t)
	pass := func(lent grant.Resources) {
		w.now, w.node.Grant.Target = w.now.Add(time.Minute), lent
		w.core.changed(w.now, &w.node)
		w.core.ready(w.now, w)
	}
	pass(testSpec.Request)
	pass(grant.Resources{})
	var shown fate
	w.core.touch = func(id uid) { shown, _ = w.core.fateOf(id) }
	w.core.prepared(w.now, "a", testSpec, 0)
	if pass(grant.Resources{}); shown.stage != queued || !shown.overdue {
		t.Errorf("its status was last made from %+v", shown)
	}
}

// cappedWorld is a pool whose total has room for one pod.
type cappedWorld struct{ *world }

func (w cappedWorld) Admits(request grant.Resources) bool {
	return len(w.unsent) == 0 && request.Fits(testSpec.Request)
}

func TestThePoolsTotalIsKeptForAPodWhileItsSpecIsBuiltAgain(t *testing.T) {
	w := cappedWorld{inLine(t)}
	w.now = w.now.Add(time.Minute)
	lesser := *testSpec
	lesser.Priority = -1
	w.core.seen(w.now, "low", facts{bound: true})
	w.core.prepared(w.now, "low", &lesser, 0)
	w.core.changed(w.now, &w.node)
	w.core.ready(w.now, w)
	w.core.prepared(w.now, "a", testSpec, 0)
	if w.core.ready(w.now, w); len(w.unsent) != 1 || w.core.pods["a"].stage != starting {
		t.Errorf("it started %v", w.unsent)
	}
}
