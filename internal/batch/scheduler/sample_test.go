package scheduler

import (
	"errors"
	"flag"
	"os"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/pki/pkitest"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

var writeThirdSample = flag.Bool("write-third-sample", false, "write testdata/0.3.0")

func TestAQueueOfTheThirdReleaseOpensWhole(t *testing.T) {
	const sample = "testdata/0.3.0"
	ca, marks := pkitest.New(t), restores{gap: time.Second, vouched: 7}
	endOf := func(c *Core, id TaskID, session string) *container.Record {
		return &container.Record{ID: container.ID(appendID(nil, c.queue, id, session, 1)), State: container.Ended, End: container.End{Reason: container.NodeLost}}
	}
	if *writeThirdSample {
		dir, request := t.TempDir(), arrayOf(0)
		s := alone(t, ca, dir, false)
		request.Spec.Stdin, request.Tasks = []byte("shared"), []*pb.JobTask{{EmptyStdin: true}}
		id := TaskID(must(s.SubmitJob(t.Context(), anyone, request)).GetId())
		s.withCore(func(now mono.Time, c *Core) {
			c.Ended(now, endOf(c, id, "a"))
			c.Ended(now, endOf(c, id, "b"))
			c.restores = marks
		})
		must(s.Get(t.Context(), anyone, id))
		s.stop()
		must(0, errors.Join(os.RemoveAll(sample), os.CopyFS(sample, os.DirFS(dir))))
	}
	s := alone(t, ca, copyOf(t, sample), false)
	id := TaskID(must(s.ListJobs(t.Context(), anyone, new(pb.ListJobsRequest))).GetJobs()[0].GetId())
	spec := must(s.replica.store.wholeSpecs([]TaskID{id}, []recipe{{id, true}}))[0]
	s.withCore(func(now mono.Time, c *Core) {
		c.Ended(now, endOf(c, id, "a"))
		if task, _ := c.Get(id); task.Kills != 2 || c.restores != marks || len(spec.Stdin) > 0 {
			t.Errorf("%+v, with %+v and the input %q", task, c.restores, spec.Stdin)
		}
	})
}
