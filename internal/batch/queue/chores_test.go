package queue

import (
	"math/rand/v2"
	"testing"

	"sublet.example/sublet/internal/batch/queue/queuetest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

const largeJob = 3*SliceTasks + 5

func (w *world) wantSmallChanges() {
	w.t.Helper()
	for _, changes := range w.disk {
		if len(changes.Tasks) > 2*SliceTasks+100 {
			w.t.Fatalf("one change has %d tasks", len(changes.Tasks))
		}
	}
}

func TestALargeJobIsAddedAndCancelledInSmallChangesAndOthersGoBetween(t *testing.T) {
	w := newWorld(t, 2)
	w.settle()
	job := w.submitJob(&pb.Job{Tasks: largeJob})
	w.save()
	other := w.submit(queuetest.JobSpec()(0))
	w.save()
	if w.step(); !w.Busy(job) || w.task(other).State == Queued || w.tasks.len() < SliceTasks {
		t.Fatalf("while the job is added (%v), another task is %v", w.Busy(job), w.task(other).State)
	}
	if w.settle(); w.Job(job).GetRunning() != 1 || w.tasks.len() != largeJob+1 {
		t.Fatalf("%v, and there are %d tasks", w.Job(job), w.tasks.len())
	}
	w.CancelJob(w.now, job)
	w.settle()
	if stored := w.storedJob(job); stored.GetCancelled() != largeJob || len(w.order) != 2 {
		t.Errorf("%v, after %d containers", stored, len(w.order))
	}
	w.wantSmallChanges()
}

func TestAJobThatACrashCutsShortRunsNothingAndFreesItsKey(t *testing.T) {
	for seed := range uint64(12) {
		w, random := newWorld(t, 2), rand.New(rand.NewPCG(seed, 0))
		row := &pb.JobRow{Job: &pb.Job{Tasks: largeJob}, Key: &pb.KeyRow{Key: "k"}}
		w.SubmitJob(w.now, row, queuetest.JobSpec()(0), nil)
		job := TaskID(row.GetJob().GetId())
		for range 1 + random.IntN(2) {
			w.save()
		}
		for range 3 {
			w.crash()
			for range random.IntN(6) {
				w.step()
				w.deliver()
				w.hear()
				w.save()
			}
		}
		w.settle()
		if stored := w.storedJob(job); stored.GetState() != pb.JobState_JOB_STATE_CANCELLED || stored.GetCancelled() != largeJob || len(w.order)+w.tasks.len()+w.heldByAll.tasks != 0 {
			t.Fatalf("seed %d: %v, with %d containers and %d tasks", seed, stored, len(w.order), w.tasks.len())
		}
		for _, changes := range w.disk {
			if len(changes.Jobs) > 0 && changes.Jobs[0].GetKey() != nil {
				t.Fatalf("seed %d: its key was stored", seed)
			}
		}
		if next := w.submit(queuetest.JobSpec()(0)); next < job+largeJob {
			t.Fatalf("seed %d: task %d has one of its ids", seed, next)
		}
	}
}

func TestANewLeaderFinishesTheCancellingOfALargeJob(t *testing.T) {
	w := newWorld(t, 2)
	job := w.submitJob(&pb.Job{Tasks: largeJob})
	w.settle()
	w.CancelJob(w.now, job)
	w.save()
	w.crash()
	if w.settle(); w.storedJob(job).GetCancelled() != largeJob || len(w.running()) != 0 {
		t.Errorf("%v, and %v run", w.storedJob(job), w.running())
	}
	w.wantSmallChanges()
}
