package scheduler

import (
	"math/rand/v2"
	"strings"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/placement"
	"sublet.example/sublet/internal/pki/pkitest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

const largeJob = 3*sliceTasks + 5

func (w *world) wantSmallChanges() {
	w.t.Helper()
	for _, changes := range w.disk {
		if len(changes.Tasks) > 2*sliceTasks+100 {
			w.t.Fatalf("one change has %d tasks", len(changes.Tasks))
		}
	}
}

func TestALargeJobIsAddedAndCancelledInSmallChangesAndOthersGoBetween(t *testing.T) {
	w := newWorld(t, 2)
	w.settle()
	job := w.submitJob(&pb.Job{Tasks: largeJob})
	w.save()
	other := w.submit(jobSpec()(0))
	w.save()
	if w.step(); !w.Busy(job) || w.task(other).State == Queued || len(w.tasks) < sliceTasks {
		t.Fatalf("while the job is added (%v), another task is %v", w.Busy(job), w.task(other).State)
	}
	if w.settle(); w.Job(job).GetRunning() != 1 || len(w.tasks) != largeJob+1 {
		t.Fatalf("%v, and there are %d tasks", w.Job(job), len(w.tasks))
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
		w.SubmitJob(w.now, row, placement.ShapeOf(jobSpec()(0)), nil)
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
		if stored := w.storedJob(job); stored.GetState() != pb.JobState_JOB_STATE_CANCELLED || stored.GetCancelled() != largeJob || len(w.order)+len(w.tasks)+w.missing != 0 {
			t.Fatalf("seed %d: %v, with %d containers and %d tasks", seed, stored, len(w.order), len(w.tasks))
		}
		for _, changes := range w.disk {
			if len(changes.Jobs) > 0 && changes.Jobs[0].GetKey() != nil {
				t.Fatalf("seed %d: its key was stored", seed)
			}
		}
		if next := w.submit(jobSpec()(0)); next < job+largeJob {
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

func TestALargeJobIsWholeOnceItsCallReturns(t *testing.T) {
	ca, dir, ctx := pkitest.New(t), t.TempDir(), t.Context()
	s, request := alone(t, ca, dir, false), arrayOf(0)
	request.Key, request.Lines = "k", strings.Repeat("line\n", largeJob-1)+"last"
	job := TaskID(must(s.SubmitJob(ctx, anyone, request)).GetId())
	s.stop()

	s = alone(t, ca, dir, false)
	var specs []*container.Spec
	must(0, s.replica.read(func(s *store) (err error) {
		specs, err = s.wholeSpecs([]TaskID{job + largeJob - 1}, []recipe{{job, true}})
		return err
	}))
	if again := must(s.SubmitJob(ctx, anyone, request)); TaskID(again.GetId()) != job || s.Counts().ByState[Queued] != largeJob || specs[0].Args[1] != "last" {
		t.Fatalf("%v, with %+v and a last task of %v", again, s.Counts(), specs[0].Args)
	}
	must(s.CancelJob(ctx, anyone, job))
	if first := must(s.Get(ctx, anyone, job)); !first.Cancelling && first.State != Cancelled {
		t.Errorf("its first task is %+v", first)
	}
}
