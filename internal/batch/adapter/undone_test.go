package adapter

import (
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/container"
)

func TestAPodWhoseBindingWasUndoneDoesNotWaitForEverForAStaleScheduler(t *testing.T) {
	overlook(t, 0, "overlooked", "ungated")
	overlook(t, 1, "overlooked", "ungated")
}

// The scheduler takes the pod for bound, and so never asks.
func TestAnUngatedPodDoesNotWaitForEverAfterARestoreThatLacksNoEnd(t *testing.T) {
	w := afterARestore(t, 0, "ungated")
	w.pass(10 * askedWithin)
	if p := w.core.pods["ungated"]; !w.records[p.container].Stopping && !w.planOf("ungated").bind {
		t.Error("it is not bound, and keeps its admission")
	}
}

// A session that has yet to notice the restore lifts the gate too, and leaves the next one no sign.
func TestAPodDoesNotWaitForEverIfAnEarlierSessionLiftedItsRestoredGate(t *testing.T) {
	w := newLentPool(t, 1)
	w.submit("a")
	w.schedule("a")
	w.answerFor("a", 0)
	p := w.core.pods["a"]
	admission := &container.Record{ID: p.container, Node: p.node, State: container.Running, Request: testSpec.Request}
	w.records[p.container] = admission
	w.update("a", func(f *lentFacts) { f.boundTo = "0" })

	news := waitingIn("team", "", 0)
	w.core.seenLent(w.now, "a", facts{}, news)
	news.gated = !w.planOf("a").ungate
	w.restart()
	w.introduce()
	w.core.seenLent(w.now, "a", facts{}, news)
	w.core.allSeen(w.cursor(0))
	if w.pass(askedWithin + time.Second); !admission.Stopping {
		t.Error("it is not bound, and keeps its admission")
	}
}

// afterARestore admits pods, and restores an etcd that lacks some ends. Each pod's name says how it is there.
func afterARestore(t *testing.T, ends uint64, ids ...uid) *lentPool {
	w := newLentPool(t, 4)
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
	return w
}

// overlook checks which pods are stopped in the end.
func overlook(t *testing.T, ends uint64, stopped ...uid) {
	ids := []uid{"asked", "bound", "overlooked", "ungated"}
	w := afterARestore(t, ends, ids...)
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
