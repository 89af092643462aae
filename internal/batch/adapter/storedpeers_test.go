package adapter

import (
	"errors"
	"os"
	"testing"
	"time"

	"sublet.example/sublet/internal/base/knownbug"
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
	bound := news
	bound.boundTo = "0"
	for _, id := range []uid{"succeeds and is deleted", "is killed"} {
		first.core.seenLent(first.now, id, facts{}, bound)
	}
	next.core.groups.recallPeers(next.now, first.core.groups.storedPeers(first.now))
	next.core.seenLent(next.now, "replacement", facts{}, news)
	var broken error
	if next.pass(2 * replaceWithin); next.core.pods["replacement"].stage == unprepared {
		broken = errors.New("the replacement still waits")
	}
	knownbug.Shows(t, "peer-goes-between-adapters", "still waits", broken)
}
