package server_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/common/expfmt"

	"sublet.example/sublet/api"
	"sublet.example/sublet/client"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func TestASchedulerThatHasLostItsBrokersSaysSo(t *testing.T) {
	t.Parallel()
	c := benchtest.Start(t, benchtest.Options{Nodes: 1})
	s := start(t, c, newWitness(), t.TempDir(), client.Options{})
	spec := &container.Spec{Command: []string{"work"}, Request: grant.Resources{CPU: 4000 * grant.Core, Memory: grant.GiB}}
	ids, err := s.Submit(t.Context(), anyone, []queue.Submission{{Spec: spec}})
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

func TestAnOldFolderWhoseTasksNeverRanRaisesTheAlarmThroughARestart(t *testing.T) {
	t.Parallel()
	c, dir, old := benchtest.Start(t, benchtest.Options{Nodes: 1}), t.TempDir(), t.TempDir()
	alarms := func(s running) bool {
		text, err := testutil.CollectAndFormat(s, expfmt.TypeTextPlain, "sublet_scheduler_queue_gap")
		check(t, err)
		return strings.HasSuffix(string(text), "gap 1\n")
	}
	for i := range 2 {
		s := start(t, c, newWitness(), dir, client.Options{})
		s.SetPaused(true)
		id := submit(t, s, 1, time.Millisecond)[0]
		c.Await("the ledger to have the queue's mark", func() bool {
			var open api.Session
			s.Do(func(_ mono.Time, core *session.Core) { open, _ = core.Session() })
			opened, err := c.Ledger.Opened(t.Context(), open)
			return err == nil && opened.Mark > uint64(id)
		})
		if alarms(s) {
			t.Fatal("a whole queue raised the alarm")
		}
		if s.stop(); i == 0 {
			check(t, os.CopyFS(old, os.DirFS(dir)))
		}
	}
	for range 2 {
		s := start(t, c, newWitness(), old, client.Options{})
		s.SetPaused(true)
		c.Await("the alarm", func() bool { return alarms(s) })
		s.stop()
	}
}
