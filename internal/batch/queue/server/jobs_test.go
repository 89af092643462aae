package server

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/client"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
	queueclient "sublet.example/sublet/internal/batch/queue/client"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
)

const largeJob = 3*queue.SliceTasks + 5

func (s lone) withCore(f func(mono.Time, *queue.Core)) {
	s.Do(func(now mono.Time, _ *session.Core) { f(now, s.term.Load().core) })
}

func TestASubmitterHasOnlyItsOwnJobsAndItsTeamsTerms(t *testing.T) {
	ca, ctx := pkitest.New(t), t.Context()
	s := alone(t, ca, t.TempDir(), false)
	s.withCore(func(_ mono.Time, c *queue.Core) {
		c.SetTeams(&pb.Teams{Teams: []*v1.Team{{Name: "search", Members: []string{"ci"}, Weight: 1, MaxPriority: new(int32(5))}}})
	})
	as := func(role pki.Role, name string) queueclient.API {
		return remoteAs(ca.Credentials(role, name), s.address).Best()
	}
	ci, other, viewer := as(pki.Submitter, "ci"), as(pki.Submitter, "other"), as(pki.Viewer, "v")
	with := func(change func(*pb.SubmitJobRequest)) *pb.SubmitJobRequest {
		m := queuetest.ArrayOf(2)
		m.Key = "k"
		change(m)
		return m
	}
	same := with(func(*pb.SubmitJobRequest) {})
	job := must(ci.SubmitJob(ctx, same)).GetJob()
	if job.GetTeam() != "search" || must(ci.SubmitJob(ctx, same)).GetJob().GetId() != job.GetId() {
		t.Errorf("%v, or its key gave another", job)
	}
	code := func(_ any, err error) connect.Code { return connect.CodeOf(err) }
	urgent := with(func(m *pb.SubmitJobRequest) { m.Key, m.Spec.Priority = "", 6 })
	for what, c := range map[string][2]connect.Code{
		"a key with another job": {code(ci.SubmitJob(ctx, with(func(m *pb.SubmitJobRequest) { m.Array++ }))), connect.CodeAlreadyExists},
		"too high a priority":    {code(ci.SubmitJob(ctx, urgent)), connect.CodePermissionDenied},
		"the same for a task":    {code(ci.Submit(ctx, &pb.SubmitRequest{Tasks: []*pb.Submission{{Spec: urgent.GetSpec()}}})), connect.CodePermissionDenied},
		"another's team":         {code(other.SubmitJob(ctx, with(func(m *pb.SubmitJobRequest) { m.Team = "search" }))), connect.CodePermissionDenied},
		"another's usage":        {code(other.GetUsage(ctx, &pb.GetUsageRequest{Team: "search"})), connect.CodePermissionDenied},
		"after another's job":    {code(other.SubmitJob(ctx, with(func(m *pb.SubmitJobRequest) { m.After = []uint64{job.GetId()} }))), connect.CodeNotFound},
		"getting another's job":  {code(other.GetJob(ctx, &pb.GetJobRequest{Id: job.GetId()})), connect.CodeNotFound},
		"explaining its task":    {code(other.ExplainTask(ctx, &pb.ExplainTaskRequest{Id: job.GetId()})), connect.CodeNotFound},
		"cancelling it":          {code(other.CancelJob(ctx, &pb.CancelJobRequest{Id: job.GetId()})), connect.CodeNotFound},
		"a viewer cancelling it": {code(viewer.CancelJob(ctx, &pb.CancelJobRequest{Id: job.GetId()})), connect.CodePermissionDenied},
		"no tasks":               {code(ci.SubmitJob(ctx, queuetest.ArrayOf(0))), connect.CodeInvalidArgument},
		"too many":               {code(ci.SubmitJob(ctx, queuetest.ArrayOf(queue.MaxJobTasks+1))), connect.CodeInvalidArgument},
	} {
		if c[0] != c[1] {
			t.Errorf("%s: %v, want %v", what, c[0], c[1])
		}
	}
	all := must(viewer.ListJobs(ctx, &pb.ListJobsRequest{})).GetJobs()
	if len(must(other.ListJobs(ctx, &pb.ListJobsRequest{})).GetJobs()) > 0 || len(all) != 1 || all[0].GetQueued() != 2 {
		t.Errorf("another sees the job, or it has changed: %v", all)
	}
}

func TestJobsAreListedInPagesNewestFirst(t *testing.T) {
	s := alone(t, pkitest.New(t), t.TempDir(), false)
	var want, got []uint64
	for i := range 7 {
		m := queuetest.ArrayOf(2)
		m.Name = []string{"nightly build", "other"}[i%2]
		if id := must(s.SubmitJob(t.Context(), anyone, m)).GetId(); i%2 == 0 {
			want = slices.Insert(want, 0, id)
		}
	}
	for m, more := (&pb.ListJobsRequest{Name: "build", PageSize: 3}), true; more; more = m.GetFrom() != 0 {
		page := must(s.ListJobs(t.Context(), anyone, m))
		got, m.From = append(got, apipb.Each(page.GetJobs(), (*pb.Job).GetId)...), page.GetNext()
	}
	tasks, _, err := s.List(t.Context(), anyone, 0, 10, store.Filter{Job: queue.TaskID(want[1])})
	if !slices.Equal(got, want) || err != nil || len(tasks) != 2 || tasks[1].ID != queue.TaskID(want[1]+1) {
		t.Fatalf("%v, want %v; one's tasks are %+v, %v", got, want, tasks, err)
	}
}

// The sample has a team, some usage, a job of two tasks with parts, and a job that waits for that.
func TestTheJobsOfTheSecondReleaseOpenWhole(t *testing.T) {
	const sample = "testdata/0.2.0-jobs"
	ca, ctx, team := pkitest.New(t), t.Context(), &v1.Team{Name: "a", Weight: 2}
	parts := &pb.SubmitJobRequest{
		Key: "k", Team: "a", Spec: apipb.SpecTo(&container.Spec{Command: []string{"work"}, Args: []string{"-v"}, Request: queuetest.Cores(1)}),
		Tasks: []*pb.JobTask{{}, {Args: []string{"two"}, Stdin: []byte("in")}},
	}
	if *writeSample {
		if err := os.RemoveAll(sample); err != nil {
			t.Fatal(err)
		}
		s := alone(t, ca, sample, false)
		s.withCore(func(now mono.Time, c *queue.Core) {
			c.SetTeams(&pb.Teams{Teams: []*v1.Team{team}})
			c.CountIdle(now, time.Hour, queuetest.Cores(3))
		})
		waiting := queuetest.ArrayOf(1)
		waiting.After = []uint64{must(s.SubmitJob(ctx, anyone, parts)).GetId()}
		must(s.SubmitJob(ctx, anyone, waiting))
		s.stop()
	}
	s := alone(t, ca, copyOf(t, sample), false)
	jobs := must(s.ListJobs(ctx, anyone, &pb.ListJobsRequest{})).GetJobs()
	if len(jobs) != 2 || jobs[0].GetState() != pb.JobState_JOB_STATE_WAITING || !proto.Equal(jobs[1], must(s.SubmitJob(ctx, anyone, parts))) {
		t.Fatal(jobs)
	}
	id := queue.TaskID(jobs[1].GetId())
	s.withCore(func(_ mono.Time, c *queue.Core) {
		first, _ := c.Get(id)
		second, _ := c.Get(id + 1)
		specs := must(s.replica.store.Specs(queue.Recipe{Task: id, Job: id, HasPart: first.SpecSize > 0}, queue.Recipe{Task: id + 1, Job: id, HasPart: second.SpecSize > 0}))
		if !proto.Equal(c.Terms("a"), team) || c.Counts().InLine != 2 ||
			!slices.Equal(specs[0].Args, []string{"-v"}) || !slices.Equal(specs[1].Args, []string{"-v", "two"}) || string(specs[1].Stdin) != "in" {
			t.Errorf("%+v, %+v; %v, %+v", specs[0], specs[1], c.Terms("a"), c.Counts())
		}
	})
	if idle := must(s.Usage(ctx, anyone, &pb.GetUsageRequest{})).GetTotal().GetIdle(); idle.GetCoreHours() < 2.999 || idle.GetCoreHours() > 3.001 {
		t.Error(idle)
	}
}

func BenchmarkSubmitAndCancel100000(b *testing.B) {
	ca := pkitest.New(b)
	r := remoteAs(ca.Credentials(pki.Operator, "op"), alone(b, ca, b.TempDir(), false).address)
	for b.Loop() {
		job := must(client.Call(b.Context(), &r.Servers, queueclient.API.SubmitJob, queuetest.ArrayOf(100_000))).GetJob()
		must(client.Call(b.Context(), &r.Servers, queueclient.API.CancelJob, &pb.CancelJobRequest{Id: job.GetId()}))
	}
}

func TestALargeJobIsWholeOnceItsCallReturns(t *testing.T) {
	ca, dir, ctx := pkitest.New(t), t.TempDir(), t.Context()
	s, request := alone(t, ca, dir, false), queuetest.ArrayOf(0)
	request.Key, request.Lines = "k", strings.Repeat("line\n", largeJob-1)+"last"
	job := queue.TaskID(must(s.SubmitJob(ctx, anyone, request)).GetId())
	s.stop()

	s = alone(t, ca, dir, false)
	var specs []*container.Spec
	must(0, s.replica.read(func(s *store.Store) (err error) {
		specs, err = s.Specs(queue.Recipe{Task: job + largeJob - 1, Job: job, HasPart: true})
		return err
	}))
	if again := must(s.SubmitJob(ctx, anyone, request)); queue.TaskID(again.GetId()) != job || s.Counts().ByState[queue.Queued] != largeJob || specs[0].Args[1] != "last" {
		t.Fatalf("%v, with %+v and a last task of %v", again, s.Counts(), specs[0].Args)
	}
	must(s.CancelJob(ctx, anyone, job))
	if first := must(s.Get(ctx, anyone, job)); !first.Cancelling && first.State != queue.Cancelled {
		t.Errorf("its first task is %+v", first)
	}
}

func TestALargeJobThatIsCancelledAsItIsAddedKeepsItsKey(t *testing.T) {
	s, ctx := alone(t, pkitest.New(t), t.TempDir(), false), t.Context()
	first := must(s.SubmitJob(ctx, anyone, queuetest.ArrayOf(1))).GetId()
	must(s.CancelJob(ctx, anyone, queue.TaskID(first)))
	request := queuetest.ArrayOf(largeJob)
	request.Key, request.After = "k", []uint64{first}
	if a, b := must(s.SubmitJob(ctx, anyone, request)), must(s.SubmitJob(ctx, anyone, request)); a.GetId() != b.GetId() || !queue.JobIsFinal(b) {
		t.Errorf("one key gave %v and %v", a, b)
	}
}

func TestATasksEmptyInputReplacesItsJobs(t *testing.T) {
	s, request := alone(t, pkitest.New(t), t.TempDir(), false), queuetest.ArrayOf(0)
	request.Spec.Stdin, request.Tasks = []byte("shared"), []*pb.JobTask{{}, {EmptyStdin: true}, {Stdin: []byte("own")}}
	job := queue.TaskID(must(s.SubmitJob(t.Context(), anyone, request)).GetId())
	for i, want := range []string{"shared", "", "own"} {
		spec := must(s.replica.store.Specs(queue.Recipe{Task: job + queue.TaskID(i), Job: job, HasPart: true}))[0]
		if string(spec.Stdin) != want || len(spec.Labels) != 1 {
			t.Errorf("task %d reads %q, and has the labels %v", i, spec.Stdin, spec.Labels)
		}
	}
}

func TestASubmitterHasNoPriorityAboveZeroUnlessThePolicyGivesIt(t *testing.T) {
	ca, request := pkitest.New(t), queuetest.ArrayOf(1)
	s := alone(t, ca, t.TempDir(), false)
	request.Spec.Priority = 1
	_, err := remoteAs(ca.Credentials(pki.Submitter, "ann"), s.address).Best().SubmitJob(t.Context(), request)
	if connect.CodeOf(err) != connect.CodePermissionDenied || !strings.Contains(err.Error(), "max_priority") {
		t.Errorf("a submitter: %v", err)
	}
	must(remoteAs(ca.Credentials(pki.Operator, "op"), s.address).Best().SubmitJob(t.Context(), request))
}
