package queue

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue/queuetest"
)

func TestATaskNamesItsLastSaver(t *testing.T) {
	for _, first := range []container.End{{Reason: container.Drained, SavesCheckpoint: true}, {Reason: container.NodeLost}} {
		w, spec := newWorld(t, 0), queuetest.JobSpec()(0)
		spec.Checkpoint, spec.CheckpointAfter = "/saved", "the-submitters"
		w.settle()
		id := w.submit(spec)
		attempt := func(after container.ID, end container.End) container.ID {
			t.Helper()
			w.settleFor(10 * time.Minute)
			if len(w.running()) != 1 || w.lastSpec.CheckpointAfter != after {
				t.Fatalf("%v: %v run, after %q and not %q", first.Reason, w.running(), w.lastSpec.CheckpointAfter, after)
			}
			ran := w.running()[0]
			w.end(ran, end.Reason, 0)
			w.ends[len(w.ends)-1].End = end
			return ran
		}
		w.lend("n", 3, 1)
		saver := attempt("", first)
		attempt(saver, container.End{Reason: container.Drained}) // It was killed before its restore.
		w.lend("n", 4, 0)
		w.crash()
		w.settle()
		w.want(id, Queued, 2)
		w.lend("other", 5, 1)
		attempt(saver, container.End{Reason: container.Exited})
	}
}

func TestAFailedTaskMayRunAgainUntilItsJobIsCancelled(t *testing.T) {
	w := newStoredWorld(t, 1)
	job := w.array(1, nil)
	w.settle()
	w.exit(1, job)
	if w.save(); must(w.store.NeverRunsAgain(job)) {
		t.Error("it counts as over, though its job can be retried")
	}
	w.DropSpecs(must(w.store.Job(job)))
	if w.save(); !must(w.store.NeverRunsAgain(job)) {
		t.Error("it does not count as over, though its job is cancelled")
	}
}
