package adapter

import (
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/container"
)

func TestAPodWhoseBindingWasUndoneDoesNotWaitForEverForAStaleScheduler(t *testing.T) {
	overlook(t, 0, "overlooked") // Nothing shows a restore to the other, so its scheduler may only be down.
	overlook(t, 1, "overlooked", "ungated")
}

// overlook restores an etcd that lacks some ends, and checks which pods are stopped in the end.
func overlook(t *testing.T, ends uint64, stopped ...uid) {
	w, ids := newLentPool(t, 4), []uid{"asked", "bound", "overlooked", "ungated"}
	w.submit(ids...)
	for _, id := range ids {
		w.schedule(id)
		w.answerFor(id, 0)
		p := w.core.pods[id]
		w.records[p.container] = &container.Record{ID: p.container, Node: p.node, State: container.Running, Request: testSpec.Request}
	}
	w.confirmed = ends
	w.restart()
	w.introduce()
	for _, id := range ids {
		news := waitingIn("team", "", 0)
		if news.gated = id == "asked" || id == "overlooked"; id == "bound" {
			news.boundTo = "0"
		}
		w.core.seenLent(w.now, id, facts{}, news)
	}
	w.core.allSeen(w.cursor(0))
	expectStopped := func(want ...uid) {
		t.Helper()
		got := slices.DeleteFunc(slices.Clone(ids), func(id uid) bool { return !w.records[w.core.pods[id].container].Stopping })
		if !slices.Equal(got, want) {
			t.Fatalf("it stopped %v, want %v", got, want)
		}
	}

	w.pass(askedWithin - 5*time.Second)
	w.core.bind(w.now, "asked", "0", func(error) {})
	w.expectBound("asked")
	w.pass(askedWithin - 5*time.Second) // The scheduler is working its way through them.
	expectStopped()
	w.pass(10 * time.Second)
	expectStopped(stopped...)
	w.core.bind(w.now, "overlooked", "0", func(error) {})
	w.expectBound()
}
