package server

import (
	"sync"
	"testing"
	"time"

	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/pki/pkitest"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func TestACancelHoldsThoughItsJobIsRevivedInTheSameChange(t *testing.T) {
	s := alone(t, pkitest.New(t), t.TempDir(), false)
	retry := &pb.RetryJobRequest{Id: must(s.SubmitJob(t.Context(), anyone, queuetest.ArrayOf(1))).GetId()}
	id, term := queue.TaskID(retry.GetId()), s.term.Load()
	must(s.Cancel(t.Context(), anyone, id))
	var stored *queue.StoredJob
	must(0, s.replica.read(func(s *store.Store) (err error) {
		stored, err = queue.ReadRetry(s, retry)
		return err
	}))

	const head = 100 * time.Millisecond // Of each call over the next. The cancel must hold in any order.
	var calls sync.WaitGroup
	s.replica.applying.Lock() // So the last two wait together, behind the first.
	calls.Go(func() { s.add("", queuetest.JobSpec()(0)) })
	time.Sleep(head)
	calls.Go(func() { must(s.CancelJob(t.Context(), anyone, id)) })
	time.Sleep(head)
	must(0, term.durably(t.Context(), func(mono.Time) {
		must(0, term.core.RetryJob(stored, retry, ""))
		s.replica.applying.Unlock()
	}))
	calls.Wait()
	if job := must(s.GetJob(t.Context(), anyone, id)); job.GetState() != pb.JobState_JOB_STATE_CANCELLED {
		t.Errorf("it is %v", job.GetState())
	}
}
