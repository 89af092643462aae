package server

import (
	"context"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func TestAWaitingCallReturnsAtItsOwnNews(t *testing.T) {
	ca := pkitest.New(t)
	s := alone(t, ca, t.TempDir(), false)
	ctx, cancel := context.WithTimeout(t.Context(), maxWait*3/4) // So no call returns by its own timeout.
	defer cancel()
	api := remoteAs(ca.Credentials(pki.Submitter, "ci"), s.address).Best()
	id := must(api.SubmitJob(ctx, queuetest.ArrayOf(1))).GetJob().GetId()
	awaitWaiters := func(want int) {
		t.Helper()
		for n := -1; n != want; {
			if mono.Sleep(ctx, time.Millisecond) != nil {
				t.Fatalf("%d calls wait, and not %d", n, want)
			}
			s.withCore(func(mono.Time, *queue.Core) { n = len(s.term.Load().waiters[queue.TaskID(id)]) })
		}
	}
	tasks, jobs := make(chan *pb.Task, 1), make(chan *pb.Job, 1)
	go func() {
		reply, _ := api.Wait(ctx, &pb.WaitRequest{Id: id, KnownContainer: new("")})
		tasks <- reply.GetTask()
	}()
	go func() {
		reply, _ := api.GetJob(ctx, &pb.GetJobRequest{Id: id, Wait: durationpb.New(maxWait)})
		jobs <- reply.GetJob()
	}()
	awaitWaiters(2)
	if _, err := api.Wait(ctx, &pb.WaitRequest{Id: id, KnownContainer: new("another")}); err != nil {
		t.Errorf("a caller that is out of date got %v", err)
	}

	s.withCore(func(mono.Time, *queue.Core) {
		s.term.Load().wakeWaiters(&queue.Changes{Tasks: []queue.Task{{ID: queue.TaskID(id), State: queue.Running, Attempts: queue.Attempts{Last: "c"}}}})
	})
	if task := <-tasks; task.GetId() != id {
		t.Errorf("at a start, the task's caller got %v", task)
	}
	awaitWaiters(1)

	must(api.CancelJob(ctx, &pb.CancelJobRequest{Id: id}))
	if job := <-jobs; job.GetState() != pb.JobState_JOB_STATE_CANCELLED {
		t.Errorf("at the end, the job's caller got %v", job)
	}
	awaitWaiters(0)
}
