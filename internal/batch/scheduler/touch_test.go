package scheduler_test

import (
	"testing"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/scheduler"
	"sublet.example/sublet/internal/lab/kit/benchtest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func TestASchedulerThatHasLostItsBrokersSaysSo(t *testing.T) {
	t.Parallel()
	c := benchtest.Start(t, benchtest.Options{Nodes: 1})
	s := start(t, c, newWitness(), t.TempDir(), client.Options{})
	spec := &container.Spec{Command: []string{"work"}, Request: grant.Resources{CPU: 4000 * grant.Core, Memory: grant.GiB}}
	ids, err := s.Submit(t.Context(), anyone, []scheduler.Submission{{Spec: spec}})
	check(t, err)
	says := func(why pb.WaitReason, stale bool) func() bool {
		return func() bool {
			task, err := s.Explain(t.Context(), anyone, ids[0])
			check(t, err)
			jobs, err := s.ListJobs(t.Context(), anyone, new(pb.ListJobsRequest))
			return err == nil && task.GetReason() == why && (jobs.GetStale() != "") == stale && (s.Ready() != nil) == stale
		}
	}
	c.Await("the scheduler to be in touch", says(pb.WaitReason_WAIT_REASON_FITS_NO_NODE, false))
	for broker := range c.Brokers {
		c.Stop(broker)
	}
	c.Await("it to say that it is not", says(pb.WaitReason_WAIT_REASON_NO_SESSION, true))
}
