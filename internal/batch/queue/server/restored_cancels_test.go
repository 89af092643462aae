package server_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/lab/kit/benchtest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func TestARestoredQueueRepeatsTheCancelOfAJobThatItHasAsFinal(t *testing.T) {
	t.Parallel()
	ctx, c, dir, old := t.Context(), benchtest.Start(t, benchtest.Options{Nodes: 1}), t.TempDir(), t.TempDir()
	var s running
	run := func(dir string) {
		s = start(t, c, newWitness(), dir, client.Options{})
		c.Await("the pool", func() bool { return s.Ready() == nil })
	}
	run(dir)
	spec := &container.Spec{Command: []string{"work"}, Args: []string{"--run-ms=3600000"}, Request: grant.Resources{CPU: grant.Core, Memory: grant.GiB}}
	job, err := s.SubmitJob(ctx, anyone, &pb.SubmitJobRequest{Array: 1, Spec: apipb.SpecTo(spec)})
	check(t, err)
	id := queue.TaskID(job.GetId())
	await := func(state queue.State) {
		c.Await("its task to be "+state.String(), func() bool {
			task, err := s.Wait(ctx, anyone, id, 0)
			return err == nil && task.State == state
		})
	}
	_, err = s.Cancel(ctx, anyone, id)
	check(t, err)
	await(queue.Cancelled)
	s.stop()
	check(t, os.CopyFS(old, os.DirFS(dir)))

	run(dir)
	_, err = s.RetryJob(ctx, anyone, &pb.RetryJobRequest{Id: job.GetId()})
	check(t, err)
	await(queue.Running)
	_, err = s.CancelJob(ctx, anyone, id)
	check(t, err)
	await(queue.Cancelled)
	s.stop()

	run(old)
	id = submit(t, s, 1, time.Millisecond)[0] // It runs only once the old ends are read.
	await(queue.Succeeded)
	if _, err := s.RetryJob(ctx, anyone, &pb.RetryJobRequest{Id: job.GetId()}); !errors.Is(err, queue.ErrNoRetry) {
		t.Errorf("a retry gave %v", err)
	}
}
