package scheduler

import (
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/client"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/pkitest"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
)

func arrayOf(tasks uint32) *pb.SubmitJobRequest {
	return &pb.SubmitJobRequest{Spec: apipb.SpecTo(jobSpec()(0)), Array: tasks}
}

func (s lone) withCore(f func(mono.Time, *Core)) {
	s.Do(func(now mono.Time, _ *session.Core) { f(now, s.term.Load().core) })
}

func TestASubmitterHasOnlyItsOwnJobsAndItsTeamsTerms(t *testing.T) {
	ca, ctx := pkitest.New(t), t.Context()
	s := alone(t, ca, t.TempDir(), false)
	s.withCore(func(_ mono.Time, c *Core) {
		c.SetTeams(&pb.Teams{Teams: []*v1.Team{{Name: "search", Members: []string{"ci"}, Weight: 1, MaxPriority: new(int32(5))}}})
	})
	as := func(role pki.Role, name string) API { return remoteAs(ca.Credentials(role, name), s.address).Best() }
	ci, other, viewer := as(pki.Submitter, "ci"), as(pki.Submitter, "other"), as(pki.Viewer, "v")
	with := func(change func(*pb.SubmitJobRequest)) *pb.SubmitJobRequest {
		m := arrayOf(2)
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
		"no tasks":               {code(ci.SubmitJob(ctx, arrayOf(0))), connect.CodeInvalidArgument},
		"too many":               {code(ci.SubmitJob(ctx, arrayOf(MaxJobTasks+1))), connect.CodeInvalidArgument},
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
		m := arrayOf(2)
		m.Name = []string{"nightly build", "other"}[i%2]
		if id := must(s.SubmitJob(t.Context(), anyone, m)).GetId(); i%2 == 0 {
			want = slices.Insert(want, 0, id)
		}
	}
	for m, more := (&pb.ListJobsRequest{Name: "build", PageSize: 3}), true; more; more = m.GetFrom() != 0 {
		page := must(s.ListJobs(t.Context(), anyone, m))
		got, m.From = append(got, apipb.Each(page.GetJobs(), (*pb.Job).GetId)...), page.GetNext()
	}
	tasks, _, err := s.List(t.Context(), anyone, 0, 10, Filter{Job: TaskID(want[1])})
	if !slices.Equal(got, want) || err != nil || len(tasks) != 2 || tasks[1].ID != TaskID(want[1]+1) {
		t.Fatalf("%v, want %v; one's tasks are %+v, %v", got, want, tasks, err)
	}
}

func TestAJobKeepsAllOfItsTasksUntilAWeekAfterItsLast(t *testing.T) {
	s := must(openStore(t.TempDir(), slog.New(slog.DiscardHandler)))
	defer s.db.Close()
	row := &pb.JobRow{Job: &pb.Job{Id: 1, Tasks: 2}, Spec: []byte("spec"), Key: &pb.KeyRow{Key: "k"}}
	at := func(age time.Duration, jobs []*pb.JobRow, tasks ...Task) (kept bool) {
		must(s.apply(&pb.Entry{Change: must(changeTo(Changes{Jobs: jobs, Tasks: tasks}, age))}))
		_, noTask := s.get(1)
		_, noJob := s.job(1)
		if kept = noTask == nil; kept != (noJob == nil) || kept != (must(s.keyedJob(row)) == 1) {
			t.Fatalf("at %v: the task: %v; the job: %v", age, noTask, noJob)
		}
		return kept
	}
	at(0, []*pb.JobRow{row}, Task{ID: 1, Job: Job{ID: 1, Listed: true}, State: Succeeded})
	row.Spec, row.Job.State = nil, pb.JobState_JOB_STATE_SUCCEEDED
	const long = 30 * KeepFinal
	if !at(long, []*pb.JobRow{row}) || !at(long+KeepJobs-time.Minute, nil) || at(long+KeepJobs+time.Minute, nil) {
		t.Fatal("it was forgotten at the wrong time")
	}
}

// The sample has a team, some usage, a job of two tasks with parts, and a job that waits for that.
func TestTheJobsOfTheSecondReleaseOpenWhole(t *testing.T) {
	const sample = "testdata/0.2.0-jobs"
	ca, ctx, team := pkitest.New(t), t.Context(), &v1.Team{Name: "a", Weight: 2}
	parts := &pb.SubmitJobRequest{
		Key: "k", Team: "a", Spec: apipb.SpecTo(&container.Spec{Command: []string{"work"}, Args: []string{"-v"}, Request: cores(1)}),
		Tasks: []*pb.JobTask{{}, {Args: []string{"two"}, Stdin: []byte("in")}},
	}
	if *writeSample {
		if err := os.RemoveAll(sample); err != nil {
			t.Fatal(err)
		}
		s := alone(t, ca, sample, false)
		s.withCore(func(now mono.Time, c *Core) {
			c.SetTeams(&pb.Teams{Teams: []*v1.Team{team}})
			c.CountIdle(now, time.Hour, cores(3))
		})
		waiting := arrayOf(1)
		waiting.After = []uint64{must(s.SubmitJob(ctx, anyone, parts)).GetId()}
		must(s.SubmitJob(ctx, anyone, waiting))
		s.stop()
	}
	s := alone(t, ca, copyOf(t, sample), false)
	jobs := must(s.ListJobs(ctx, anyone, &pb.ListJobsRequest{})).GetJobs()
	if len(jobs) != 2 || jobs[0].GetState() != pb.JobState_JOB_STATE_WAITING || !proto.Equal(jobs[1], must(s.SubmitJob(ctx, anyone, parts))) {
		t.Fatal(jobs)
	}
	ids := []TaskID{TaskID(jobs[1].GetId()), TaskID(jobs[1].GetId() + 1)}
	s.withCore(func(_ mono.Time, c *Core) {
		specs := must(s.replica.store.specs(ids))
		if err := s.replica.store.complete(specs, c.recipes(ids)); err != nil || !proto.Equal(c.terms("a"), team) || c.placer.Waiting() != 2 ||
			!slices.Equal(specs[0].Args, []string{"-v"}) || !slices.Equal(specs[1].Args, []string{"-v", "two"}) || string(specs[1].Stdin) != "in" {
			t.Errorf("%+v, %+v, %v; %v", specs[0], specs[1], err, c.policy)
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
		job := must(client.Call(b.Context(), &r.Servers, API.SubmitJob, arrayOf(100_000))).GetJob()
		must(client.Call(b.Context(), &r.Servers, API.CancelJob, &pb.CancelJobRequest{Id: job.GetId()}))
	}
}
