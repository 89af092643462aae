package queue

import (
	"fmt"
	"slices"
	"testing"

	"sublet.example/sublet/container"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// backUpQueue returns what restores the queue to its present state.
func (w *storedWorld) backUpQueue() (restore func()) {
	w.save()
	disk := slices.Clone(w.disk)
	return func() {
		w.disk, w.keepsEnds, w.store = disk, true, EmptyStore(w.t)
		for _, changes := range disk {
			commitTo(w.store, changes)
		}
		w.standby = must(w.store.Load(nil))
		w.restart()
	}
}

func TestTheRetryOfAnotherJobRevivesNoTaskThatWasCancelledByItsID(t *testing.T) {
	for _, early := range []bool{true, false} {
		w := newStoredWorld(t, 4)
		first := w.array(1, nil)
		second := w.array(3, after(first))
		if w.settle(); early {
			w.Core.Cancel(w.now, second+1)
		}
		if w.exit(1, first); !early {
			must(0, w.Dismiss(w.now, must(w.store.Get(second+1))))
		}
		w.save()
		w.failOver()
		must(0, w.retry(first))
		w.settle()
		w.exit(0, first)
		w.wantRunning(second, second+2)
		must(0, w.retry(second))
		w.settle()
		w.wantRunning(second, second+1, second+2)
	}
}

func TestARetrysKeyActsOnceHoweverManyFollowIt(t *testing.T) {
	w := newStoredWorld(t, 1)
	job := w.array(1, nil)
	retry := func(key int) {
		w.settle()
		w.exit(1, job)
		must(0, w.beginRetry(&pb.RetryJobRequest{Id: uint64(job), Key: fmt.Sprint("key-", key)}))
		for w.reviveSome() {
		}
	}
	for key := range retryKeysKept + 1 {
		retry(key)
	}
	retry(0)
	w.want(job, Failed, 0)
}

func TestARestoredQueueKnowsTheContainerOfARetryThatItLacks(t *testing.T) {
	for _, retries := range []bool{true, false} {
		w := newStoredWorld(t, 2)
		job := w.array(1, nil)
		w.settle()
		w.exit(1, job)
		restore := w.backUpQueue()
		must(0, w.retry(job))
		w.settle()
		restore()
		if w.settle(); retries {
			must(0, w.retry(job))
			w.settle()
			w.want(job, Running, 0)
			w.CancelJob(w.now, job)
		} else {
			w.DropSpecs(must(w.store.Job(job)))
		}
		if w.settle(); len(w.order) != 2 || len(w.running()) > 0 {
			t.Errorf("with a second retry %v: of %v, %v outlast the job's cancellation", retries, w.order, w.running())
		}
	}
}

func TestARestoredQueueTakesNoFailureForFinalThatARetryFollowed(t *testing.T) {
	for _, want := range []State{Running, Succeeded, Failed} {
		w := newStoredWorld(t, 2)
		job := w.array(1, nil)
		next := w.array(1, after(job))
		w.settle()
		restore := w.backUpQueue()
		for range 2 {
			w.exit(3, job)
			must(0, w.retry(job))
			w.settle()
		}
		last := w.running()[0]
		if want != Running {
			w.end(last, container.Exited, int32(oneIf(want == Failed)))
		}
		w.settle()
		before, containers := w.stateOf(next), len(w.order)
		restore()
		w.settle()
		if task := w.task(job); task.State != want || task.Last != last || w.stateOf(next) != before || len(w.order) != containers {
			t.Errorf("want it %v: %+v after %v, and the next step was %v and is %v", want, task, w.order, before, w.stateOf(next))
		}
	}
}
