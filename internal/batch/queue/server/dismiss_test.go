package server

import (
	"testing"
	"time"

	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/queuetest"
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
