package adapter

import (
	"os"
	"testing"
	"time"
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
