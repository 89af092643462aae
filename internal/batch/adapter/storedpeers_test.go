package adapter

import (
	"os"
	"testing"
	"time"

	"k8s.io/apimachinery/pkg/types"
)

func TestTheStoredSampleOfFinishedPeersStillCounts(t *testing.T) {
	sample, err := os.ReadFile("testdata/finished-peers-v1")
	if err != nil {
		t.Fatal(err)
	}
	w, news := newLentPool(t, 9), waitingIn("team", "g", 2)
	w.core.groups.recallPeers(w.now, string(sample))
	news.controller = controller{uid: "workflow"}
	w.core.seenLent(w.now, "last", facts{}, news)
	w.pass(0)
	w.expectUngated("last")
	if again := w.core.groups.storedPeers(w.now); again != string(sample) {
		t.Errorf("it is stored again as %q", again)
	}
	w.core.gone(w.now, "last")
	if later := w.core.groups.storedPeers(w.now.Add(replaceWithin + time.Second)); later != "" {
		t.Errorf("long after the group's end, %q is still stored", later)
	}
}

func TestAGroupDoesNotWaitForAPeerThatWentAfterTheLastRenewal(t *testing.T) {
	first, next, news := newLentPool(t, 9), newLentPool(t, 9), waitingIn("team", "g", 2)
	news.controller = controller{uid: "workflow"}
	ids := []uid{"succeeds and is deleted", "is killed"}
	for _, id := range ids {
		first.core.seenLent(first.now, id, facts{}, news)
	}
	first.pass(0)
	for _, id := range ids {
		first.schedule(id)
		first.answerFor(id, 0)
		first.update(id, func(f *lentFacts) { f.boundTo = "0" })
	}
	next.core.groups.recallPeers(next.now, first.core.groups.storedPeers(first.now))
	next.core.seenLent(next.now, "replacement", facts{}, news)
	if next.pass(replaceWithin / 2); next.core.pods["replacement"].stage != unprepared {
		t.Error("the controller had no time to replace both")
	}
	if next.pass(replaceWithin); next.core.pods["replacement"].stage == unprepared {
		t.Error("the replacement still waits")
	}
}

func TestAPeerIsStoredBeforeItIsBound(t *testing.T) {
	w, next, news := newLentPool(t, 9), newLentPool(t, 9), waitingIn("team", "g", 2)
	for _, id := range []uid{"a", "b"} {
		news.controller = controller{types.UID(id), string(id)}
		w.core.seenLent(w.now, id, facts{}, news)
	}
	w.pass(0)
	for _, id := range []uid{"a", "b"} {
		w.schedule(id)
		w.answerFor(id, 0)
	}
	w.expectBound()
	next.core.groups.recallPeers(next.now, w.core.groups.storedPeers(w.now))
	w.core.peersKept(w.now)
	w.expectBound("a", "b")
	if jobs := next.core.groups.peersOf(origin{"team/g", news.controller}).jobs; !jobs.Has("a") {
		t.Errorf("a successor knows only of the Jobs %v", jobs)
	}
}
