package queue

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/batch/retry"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func TestATasksSignalsAreCountedThroughTakeovers(t *testing.T) {
	w := newStoredWorld(t, 1)
	id := w.submit(queuetest.JobSpec()(0))
	for range maxSignalled {
		w.settle()
		w.restart()
		w.settle()
		w.end(w.running()[0], container.NodeFault, 137)
		w.ends[len(w.ends)-1].End.Cause = container.CauseSignal
	}
	w.settle()
	w.want(id, Failed, maxSignalled-1)
}

func TestATasksDroppedOutputIsCountedThroughTakeovers(t *testing.T) {
	w := newStoredWorld(t, 1)
	id := w.submitJob(&pb.Job{Tasks: 1})
	for range maxDropped {
		w.settle()
		w.restart()
		w.settle()
		w.exitWithNoStore(w.running()[0], 0)
		w.settle()
		w.Dropped(w.now, w.nextExit(), errAway)
	}
	w.settle()
	w.want(id, Failed, maxDropped-1)
}

func TestATasksBackOffGrowsThroughTakeovers(t *testing.T) {
	w := newStoredWorld(t, 1)
	w.submit(queuetest.JobSpec()(0))
	for range 3 {
		w.settle()
		w.restart()
		w.settle()
		w.end(w.running()[0], container.ReclaimedMemory, 0) // Unless this Core started it, it is not known to be early.
		if w.settle(); len(w.running()) > 0 {
			w.end(w.running()[0], container.ReclaimedMemory, 0)
		}
	}
	if w.settleFor(retry.FirstBackoff + time.Second); len(w.running()) != 0 {
		t.Errorf("after %d kills it waits no longer than after two", len(w.order)-1)
	}
}
