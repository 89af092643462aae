package server

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/pki/pkitest"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

var writeThirdSample = flag.Bool("write-third-sample", false, "write testdata/0.3.0")

func TestAQueueOfTheThirdReleaseOpensWhole(t *testing.T) {
	const sample = "testdata/0.3.0"
	ca, marks := pkitest.New(t), &pb.Progress{GapMicros: time.Second.Microseconds(), Vouched: 7}
	endOf := func(c *queue.Core, id queue.TaskID, session string) *container.Record {
		return &container.Record{ID: container.ID(queue.AppendContainerID(nil, c.Name(), id, session, 1)), State: container.Ended, End: container.End{Reason: container.NodeLost}}
	}
	if *writeThirdSample {
		dir, request := t.TempDir(), queuetest.ArrayOf(0)
		s := alone(t, ca, dir, false)
		request.Spec.Stdin, request.Tasks = []byte("shared"), []*pb.JobTask{{EmptyStdin: true}}
		id := queue.TaskID(must(s.SubmitJob(t.Context(), anyone, request)).GetId())
		s.withCore(func(now mono.Time, c *queue.Core) {
			c.Ended(now, endOf(c, id, "a"))
			c.Ended(now, endOf(c, id, "b"))
			marks.NextTask = uint64(c.NextID())
			c.Replay(must(queue.DecodeMark(marks)))
		})
		must(s.Get(t.Context(), anyone, id))
		s.stop()
		must(0, errors.Join(os.RemoveAll(sample), os.CopyFS(sample, os.DirFS(dir))))
	}
	s := alone(t, ca, inUse(t, sample), false)
	id := queue.TaskID(must(s.ListJobs(t.Context(), anyone, new(pb.ListJobsRequest))).GetJobs()[0].GetId())
	spec := must(s.replica.store.Specs(queue.Recipe{Task: id, Job: id, HasPart: true}))[0]
	s.withCore(func(now mono.Time, c *queue.Core) {
		c.Ended(now, endOf(c, id, "a"))
		got := must(queue.EncodeChange(queue.Changes{Mark: c.Mark()}, 0)).GetProgress()
		if task, _ := c.Get(id); task.Kills != 2 || got.GetGapMicros() != marks.GetGapMicros() || got.GetVouched() != marks.GetVouched() ||
			got.GetSession() != 0 || len(spec.Stdin) > 0 {
			t.Errorf("%+v, with %v and the input %q", task, got, spec.Stdin)
		}
	})
}

var writeFifthSample = flag.Bool("write-fifth-sample", false, "write testdata/0.5.0")

func TestAQueueOfTheFifthReleaseOpensWhole(t *testing.T) {
	const sample, retries = "testdata/0.5.0", 20
	ca := pkitest.New(t)
	if *writeFifthSample {
		dir := t.TempDir()
		s := alone(t, ca, dir, false)
		id := must(s.SubmitJob(t.Context(), anyone, queuetest.ArrayOf(1))).GetId()
		for key := range retries {
			must(s.RetryJob(t.Context(), anyone, &pb.RetryJobRequest{Id: id, Key: fmt.Sprint("key-", key)}))
			must(s.Cancel(t.Context(), anyone, queue.TaskID(id)))
		}
		s.stop()
		must(0, errors.Join(os.RemoveAll(sample), os.CopyFS(sample, os.DirFS(dir))))
	}
	s := alone(t, ca, copyOf(t, sample), false)
	id := must(s.ListJobs(t.Context(), anyone, new(pb.ListJobsRequest))).GetJobs()[0].GetId()
	must(s.RetryJob(t.Context(), anyone, &pb.RetryJobRequest{Id: id, Key: "key-0"}))
	if task, head := must(s.Get(t.Context(), anyone, queue.TaskID(id))), s.replica.head.Load(); task.State != queue.Cancelled || task.Dismissible() || head.GetFormat() <= store.Format2 {
		t.Errorf("%+v, in %v", task, head)
	}
}
