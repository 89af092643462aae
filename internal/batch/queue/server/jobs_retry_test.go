package server

import (
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func TestARetryRevivesOnlyItsCallersJobsAndNoneThatWasCancelledForGood(t *testing.T) {
	ca, ctx := pkitest.New(t), t.Context()
	s := alone(t, ca, t.TempDir(), false, new(nodeOutput).serve)
	owner := remoteAs(ca.Credentials(pki.Submitter, "owner"), s.address).Best()
	first := must(owner.SubmitJob(ctx, queuetest.ArrayOf(1))).GetJob().GetId()
	next, large := queuetest.ArrayOf(1), queuetest.ArrayOf(largeJob)
	next.After, large.After = []uint64{first}, []uint64{first}
	revived, unwanted := must(owner.SubmitJob(ctx, large)).GetJob().GetId(), must(owner.SubmitJob(ctx, next)).GetJob().GetId()
	operators := must(s.SubmitJob(ctx, anyone, next)).GetId()
	s.end(queue.TaskID(first), container.FailedToStart)
	for _, id := range []uint64{revived, unwanted, operators} {
		must(s.WaitForJob(ctx, anyone, queue.TaskID(id), time.Minute))
	}
	must(owner.CancelJob(ctx, &pb.CancelJobRequest{Id: unwanted}))

	code := func(role pki.Role, name string, m *pb.RetryJobRequest) connect.Code {
		_, err := remoteAs(ca.Credentials(role, name), s.address).Best().RetryJob(ctx, m)
		return connect.CodeOf(err)
	}
	for what, c := range map[string][2]connect.Code{
		"another's job":   {code(pki.Submitter, "other", &pb.RetryJobRequest{Id: first}), connect.CodeNotFound},
		"by a viewer":     {code(pki.Viewer, "v", &pb.RetryJobRequest{Id: first}), connect.CodePermissionDenied},
		"no job":          {code(pki.Submitter, "owner", &pb.RetryJobRequest{Id: 7}), connect.CodeNotFound},
		"a cancelled job": {code(pki.Submitter, "owner", &pb.RetryJobRequest{Id: unwanted}), connect.CodeFailedPrecondition},
		"a bad key":       {code(pki.Submitter, "owner", &pb.RetryJobRequest{Id: first, Key: "a b"}), connect.CodeInvalidArgument},
		"bad memory":      {code(pki.Submitter, "owner", &pb.RetryJobRequest{Id: first, MemoryBytes: -1}), connect.CodeInvalidArgument},
	} {
		if c[0] != c[1] {
			t.Errorf("%s: %v, want %v", what, c[0], c[1])
		}
	}
	for range 2 {
		reply := must(owner.RetryJob(ctx, &pb.RetryJobRequest{Id: first, Key: "k"}))
		if job := reply.GetJob(); job.GetQueued() != 1 || job.GetReruns() != 1 || !slices.Equal(reply.GetWaiting(), []uint64{revived}) {
			t.Errorf("%v; want only %d to wait", reply, revived)
		}
		if job := must(s.GetJob(ctx, anyone, queue.TaskID(revived))); job.GetQueued() != largeJob || job.GetState() != pb.JobState_JOB_STATE_WAITING {
			t.Errorf("when the call returns, the next job is %v", job)
		}
	}
	must(0, s.replica.read(func(s *store.Store) error {
		if spec := must(s.Specs(queue.Recipe{Job: queue.TaskID(unwanted)}))[0]; spec != nil {
			t.Error("the cancelled job's spec is still stored")
		}
		return nil
	}))
}
