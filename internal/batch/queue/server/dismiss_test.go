package server

import (
	"context"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/pki/pkitest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func TestCancellingATaskThatWentWithItsJobKeepsItFromAnothersRetry(t *testing.T) {
	s, step := alone(t, pkitest.New(t), t.TempDir(), false), queuetest.ArrayOf(2)
	first := must(s.SubmitJob(t.Context(), anyone, queuetest.ArrayOf(1))).GetId()
	step.After = []uint64{first}
	second := queue.TaskID(must(s.SubmitJob(t.Context(), anyone, step)).GetId())
	must(s.Cancel(t.Context(), anyone, queue.TaskID(first)))
	must(s.Wait(t.Context(), anyone, second, time.Minute))
	must(s.Cancel(t.Context(), anyone, second))
	must(s.RetryJob(t.Context(), anyone, &pb.RetryJobRequest{Id: first}))
	if job := must(s.GetJob(t.Context(), anyone, second)); job.GetCancelled() != 1 || job.GetQueued() != 1 {
		t.Errorf("%v", job)
	}
}

// In the sample, 0.4.0 has cancelled the first of a step's two tasks by its id, and then abandoned the step as the job before it was cancelled.
func TestACancelOfTheLastReleaseOutlastsAFirstLeaderThatDiesAtOnce(t *testing.T) {
	ca, dir := pkitest.New(t), copyOf(t, "testdata/0.4.0-abandoned")
	s := alone(t, ca, dir, false, func(s *Scheduler) {
		first := s.term.Load()
		first.finalJobs.Lock() // It gets no further than its first changes.
		context.AfterFunc(first.ctx, first.finalJobs.Unlock)
	})
	s.add("", queuetest.JobSpec()(0))
	jobs := must(s.ListJobs(t.Context(), anyone, new(pb.ListJobsRequest))).GetJobs()
	step := jobs[slices.IndexFunc(jobs, func(m *pb.Job) bool { return m.GetCancelledBy() != 0 })]
	s.stop()

	retried := make(chan error)
	s = alone(t, ca, dir, false, func(s *Scheduler) {
		go func() {
			_, err := s.RetryJob(t.Context(), anyone, &pb.RetryJobRequest{Id: step.GetCancelledBy()})
			retried <- err
		}()
		time.Sleep(50 * time.Millisecond) // So that the retry is likely to be the first thing in the term.
	})
	must(0, <-retried)
	if job := must(s.GetJob(t.Context(), anyone, queue.TaskID(step.GetId()))); job.GetCancelled() != 1 || job.GetQueued() != 1 {
		t.Errorf("%v", job)
	}
	if format := s.replica.head.Load().GetFormat(); format != store.Format {
		t.Errorf("it still has format %d", format)
	}
}
