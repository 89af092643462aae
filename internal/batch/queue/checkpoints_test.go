package queue

import (
	"errors"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/batch/queue/queuetest"
)

func TestATaskNamesItsLastSaverAndStaysOffOlderNodesAfterIt(t *testing.T) {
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
		w.lend("n", 2, 1, true)
		attempt("", container.End{Reason: container.NodeLost}) // On an older node, whose save needs no naming.
		w.settleFor(10 * time.Minute)
		w.lend("n", 3, 1, false)
		saver := attempt("", first)
		attempt(saver, container.End{Reason: container.Drained}) // It was killed before its restore.
		w.lend("n", 4, 0, false)
		w.crash()
		w.settle()
		w.lend("old", 5, 1, true)
		w.settleFor(10 * time.Minute)
		w.want(id, Queued, 3)
		w.lend("old", 6, 1, false)
		attempt(saver, container.End{Reason: container.Exited})
	}
}

func TestATaskThatWasTakenBackRunsOnANodeThatWentBack(t *testing.T) {
	w, spec := newWorld(t, 0), queuetest.JobSpec()(0)
	spec.Checkpoint = "/saved"
	w.settle()
	id := w.submit(spec)
	w.lend("n", 2, 1, false)
	w.lend("n", 3, 0, false)
	w.end(w.running()[0], container.Drained, 0)
	w.ends[len(w.ends)-1].End.SavesCheckpoint = true
	w.settle()
	w.lend("n", 4, 1, true)
	var broken error
	if w.settleFor(10 * time.Minute); w.task(id).State != Running {
		_, why := w.Explain(w.now, id)
		broken = errors.New(why)
	}
	knownbug.Shows(t, "task-taken-back-waits", "older than this scheduler", broken)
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
