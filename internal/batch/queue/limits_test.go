package queue

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func TestWhatATaskUsedBeforeItsOwnLimitKilledItIsLost(t *testing.T) {
	for _, why := range []container.Reason{container.PastDeadline, container.OverMemory} {
		w := newWorld(t, 1)
		w.submit(queuetest.JobSpec()(0))
		w.settle()
		w.endUsing(w.running()[0], why, 137, time.Hour)
		w.settle()
		if delivered, lost := w.usageByDay(); delivered[1] != 0 || lost[1] < 0.99 {
			t.Errorf("%v: %v delivered, and %v lost", why, delivered, lost)
		}
	}
}

func TestATaskThatKeepsDyingOfASignalFailsInTheEnd(t *testing.T) {
	w := newWorld(t, 1)
	id := w.submit(queuetest.JobSpec()(0))
	for kills := range uint32(maxSignalled) {
		w.settle()
		w.want(id, Running, kills)
		w.end(w.running()[0], container.NodeFault, 137)
		w.ends[len(w.ends)-1].End.Cause = container.CauseSignal
	}
	w.settle()
	if w.want(id, Failed, maxSignalled-1); w.task(id).End.Reason != container.Exited {
		t.Errorf("%+v", w.task(id))
	}
}

func TestTheOldestTaskKeepsItsPlaceWhileThePoolsTotalIsInUse(t *testing.T) {
	w, large := newWorld(t, 8), queuetest.JobSpec()(0)
	w.total, large.Request = grant.Total(queuetest.Cores(2)), queuetest.Cores(2)
	w.submit(queuetest.JobSpec()(0))
	w.settle()
	oldest := w.submit(large)
	for range 5 {
		w.submit(queuetest.JobSpec()(0))
	}
	w.submit(large)
	w.settle()
	w.end(w.running()[0], container.Exited, 0)
	if w.settle(); w.task(oldest).State != Running || len(w.order) != 2 {
		t.Errorf("task %d is the oldest, and these ran: %v", oldest, w.order)
	}
}

func TestEqualJobsStartInOrderUnderThePoolsTotal(t *testing.T) {
	w := newWorld(t, 8)
	w.total = grant.Total(queuetest.Cores(1))
	var jobs []TaskID
	for range 8 {
		jobs = append(jobs, w.submitJob(&pb.Job{Tasks: 1}))
	}
	for i, job := range jobs {
		if w.settle(); w.task(job).State != Running {
			t.Fatalf("job %d is next, and these ran: %v", i, w.order)
		}
		w.end(w.running()[0], container.Exited, 0)
	}
}
