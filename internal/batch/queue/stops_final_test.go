package queue

import (
	"errors"
	"testing"

	"sublet.example/sublet/container"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// repeatCancels does the driver's part.
func (w *storedWorld) repeatCancels() {
	for w.HasFinalCancels() {
		w.RepeatCancels(w.now, must(ReadCancelled(w.store, w.FinalCancels())))
		w.save()
	}
}

func (w *storedWorld) wantNoRetry(job TaskID) {
	w.t.Helper()
	if err := w.retry(job); !errors.Is(err, ErrNoRetry) || must(w.store.Job(job)).GetKeepsSpecs() {
		w.t.Fatalf("a retry of job %d gave %v: %v", job, err, must(w.store.Job(job)))
	}
}

func TestARestoredQueueCancelsForGoodAJobWhoseTasksAllHadContainers(t *testing.T) {
	for _, options := range []func(*pb.SubmitJobRequest){nil, together} {
		w := newStoredWorld(t, 2)
		job := w.array(2, options)
		w.settle()
		restore := w.backUpQueue()
		w.CancelJob(w.now, job)
		w.settle()
		restore()
		w.settle()
		w.wantNoRetry(job)
	}
}

func TestAfterARestoreTheRetryOfAnEarlierJobRevivesNoCancelledStep(t *testing.T) {
	for name, story := range map[string]struct{ openInBackup, abandonedFirst, stillStopping, failOver bool }{
		"final in the backup": {},
		"open in the backup":  {openInBackup: true},
		"still stopping":      {stillStopping: true},
		"open and stopping":   {openInBackup: true, stillStopping: true},
		"being cancelled":     {openInBackup: true, abandonedFirst: true, stillStopping: true},
		"under a new leader":  {failOver: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newStoredWorld(t, 8)
			first := w.array(2, nil)
			whole, part := w.array(2, after(first)), w.array(2, after(first))
			w.settle()
			w.exit(1, first)
			restore := w.backUpQueue()
			if w.exit(0, first+1); !story.openInBackup {
				restore = w.backUpQueue()
			}
			must(0, w.retry(first))
			w.settle()
			w.exit(0, first)
			w.exit(1, part+1)
			w.slowStops = story.stillStopping
			w.CancelJob(w.now, whole)
			w.Core.Cancel(w.now, part)
			w.settle()
			stopping := w.running()
			if restore(); story.abandonedFirst { // As when the old ends take several changes.
				w.abandon(w.now, part, first)
			}
			if w.settleFor(2 * mendWithin); story.failOver {
				w.failOver()
				w.settle()
			}
			endStopping := func() {
				for _, id := range stopping {
					w.end(id, container.Stopped, 143)
				}
				stopping = nil
				w.settle()
			}
			if story.openInBackup { // The retry would wait for them.
				endStopping()
			}
			must(0, w.retry(first))
			endStopping()
			w.exit(0, first)
			w.wantRunning(part + 1)
			w.wantNoRetry(whole)
			must(0, w.retry(part))
			w.settle()
			w.wantRunning(part, part+1)
			w.wantOneState()
		})
	}
}

// cancelRevivedStep backs the queue up after a job has failed. It then has that succeed, and cancels the next step's task as it runs.
func (w *storedWorld) cancelRevivedStep() (first, step TaskID, restore func()) {
	first = w.array(1, nil)
	step = w.array(1, after(first))
	w.settle()
	w.exit(1, first)
	restore = w.backUpQueue()
	must(0, w.retry(first))
	w.settle()
	w.exit(0, first)
	w.Core.Cancel(w.now, step)
	w.settle()
	return first, step, restore
}

func TestARestoredQueueRepeatsNoCancelOfAFinalTaskThatRanAgain(t *testing.T) {
	for _, ended := range []bool{false, true} {
		w := newStoredWorld(t, 2)
		first, step, restore := w.cancelRevivedStep()
		must(0, w.retry(step))
		if w.settle(); ended {
			w.exit(0, step)
		}
		restore()
		w.settle()
		must(0, w.retry(first))
		w.settle()
		w.exit(0, first)
		w.wantRunning(step)
	}
}

func TestNothingIsRevivedUntilTheCancelsOfFinalTasksAreRepeated(t *testing.T) {
	w := newStoredWorld(t, 2)
	first, step, restore := w.cancelRevivedStep()
	restore()
	m := &pb.RetryJobRequest{Id: uint64(first)}
	must(0, w.beginRetry(m)) // No broker has answered yet.
	w.settle()
	for range 3 {
		w.reviveSome()
	}
	w.wantState(Cancelled, step)
	m.Id = uint64(step)
	if err := w.RetryJob(must(ReadRetry(w.store, m)), m, ""); !errors.Is(err, ErrUnsettled) {
		t.Fatalf("a retry gave %v", err)
	}
	for w.repeatCancels(); w.reviveSome(); {
	}
	w.settle()
	w.exit(0, first)
	w.wantState(Cancelled, step)
}
