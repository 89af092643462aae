package console

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/ops/describe"
	"sublet.example/sublet/internal/ops/explain"
	qpb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// selection is one value of the parameter "show", and the states that it stands for. The first of a list is the default.
type selection[S any] struct {
	name   string
	states []S
}

var (
	unfinishedJobs = []qpb.JobState{qpb.JobState_JOB_STATE_WAITING, qpb.JobState_JOB_STATE_QUEUED, qpb.JobState_JOB_STATE_RUNNING}
	jobSelections  = []selection[qpb.JobState]{
		{"all", nil},
		{"unfinished", unfinishedJobs},
		{"succeeded", []qpb.JobState{qpb.JobState_JOB_STATE_SUCCEEDED}},
		{"failed", []qpb.JobState{qpb.JobState_JOB_STATE_FAILED}},
		{"cancelled", []qpb.JobState{qpb.JobState_JOB_STATE_CANCELLED}},
	}
	taskSelections = []selection[qpb.TaskState]{
		{"all", nil},
		{"queued", []qpb.TaskState{qpb.TaskState_TASK_STATE_QUEUED}},
		{"running", []qpb.TaskState{qpb.TaskState_TASK_STATE_STARTING, qpb.TaskState_TASK_STATE_RUNNING}},
		{"succeeded", []qpb.TaskState{qpb.TaskState_TASK_STATE_SUCCEEDED}},
		{"failed", []qpb.TaskState{qpb.TaskState_TASK_STATE_FAILED}},
		{"cancelled", []qpb.TaskState{qpb.TaskState_TASK_STATE_CANCELLED}},
	}
)

// choose returns which of some names a parameter has, or 0 if it is empty, and a link to each.
func choose(page string, q url.Values, key string, names ...string) (int, []choice, error) {
	chosen := slices.Index(names, cmp.Or(q.Get(key), names[0]))
	if chosen < 0 {
		return 0, nil, invalid(key + ": must be one of " + strings.Join(names, ", "))
	}
	links := make([]choice, len(names))
	for i, name := range names {
		links[i] = choice{strings.ToUpper(name[:1]) + name[1:], relink(page, q, key, name), i == chosen}
	}
	return chosen, links, nil
}

// rowsWanted is the part of a request that a list of jobs and one of tasks share.
type rowsWanted[S any] struct {
	states []S
	from   uint64
	views  []choice
}

func wanted[S any](page string, q url.Values, selections []selection[S]) (w rowsWanted[S], err error) {
	chosen, views, err := choose(page, q, "show", apipb.Each(selections, func(s selection[S]) string { return s.name })...)
	if err != nil {
		return w, err
	}
	from, err := number("after", cmp.Or(q.Get("after"), "0"))
	return rowsWanted[S]{selections[chosen].states, from, views}, err
}

func number(key, text string) (uint64, error) {
	n, err := strconv.ParseUint(strings.TrimSpace(text), 10, 64)
	if err != nil {
		return 0, invalid(fmt.Sprintf("%s: %.60q is not a number", key, text))
	}
	return n, nil
}

func nextNumber(page string, q url.Values, next uint64) string {
	if next == 0 {
		return ""
	}
	return nextLink(page, q, fmt.Sprint(next))
}

// job is a job, for a template.
type job struct{ *qpb.Job }

func (j job) Word() string {
	return strings.ToLower(strings.TrimPrefix(j.GetState().String(), "JOB_STATE_"))
}
func (j job) Link() string { return link("job", "id", fmt.Sprint(j.GetId())) }
func (j job) Done() uint32 { return j.GetSucceeded() + j.GetFailed() + j.GetCancelled() }

// Expected says when it should end.
func (j job) Expected() string { return describe.Estimate(j.GetEstimate()) }

// Progress divides its tasks by state.
func (j job) Progress() []segment {
	return stack(float64(j.GetTasks()), explain.Number,
		share{"Succeeded", "succeeded", float64(j.GetSucceeded())}, share{"Failed", "failed", float64(j.GetFailed())},
		share{"Cancelled", "cancelled", float64(j.GetCancelled())}, share{"Running", "underway", float64(j.GetRunning())},
		share{"Queued", "idle", float64(j.GetQueued())})
}

// task is a task, for a template.
type task struct {
	*qpb.Task
	Of *qpb.Job // Nil if it was submitted by itself.
}

func (t task) Word() string {
	return strings.ToLower(strings.TrimPrefix(t.GetState().String(), "TASK_STATE_"))
}
func (t task) Index() uint32 { return describe.Index(t.Of, t.Task) }
func (t task) Link() string  { return link("task", "id", fmt.Sprint(t.GetId())) }

// LastEnd says how its last container ended, unless that was as it should.
func (t task) LastEnd() string {
	switch end := apipb.EndFrom(t.GetEnd()); {
	case end.Reason == 0 || t.GetState() == qpb.TaskState_TASK_STATE_SUCCEEDED:
		return ""
	case end.Reason == container.Exited:
		return fmt.Sprint("exit code ", end.ExitCode)
	default:
		return strings.TrimSuffix(fmt.Sprintf("%v: %s", end.Reason, end.Detail), ": ")
	}
}

func stamp(t *timestamppb.Timestamp) string {
	if t == nil {
		return ""
	}
	return explain.Moment(t.GetSeconds())
}

// took is the time from a start to an end or, without one, until now.
func took(from, to *timestamppb.Timestamp) string {
	if from == nil {
		return ""
	}
	return explain.Span(max(0, cmp.Or(to, timestamppb.Now()).AsTime().Sub(from.AsTime())).Round(time.Second))
}

type jobList struct {
	list[job]
	Findings []explain.Finding
}

func (p *JobPages) jobs(r *http.Request) (view, error) {
	q, v := filters(r), view{Title: "Jobs", Tab: "jobs", Every: refresh}
	w, err := wanted("jobs", q, jobSelections)
	v.Form = form{Filter: q, Views: w.views}
	if err != nil {
		return v, err
	}
	rows, next, err := fill(w.from, pageRows, func(from uint64, size uint32) ([]job, uint64, error) {
		reply, err := client.Call(r.Context(), &p.schedulers, Scheduler.ListJobs, &qpb.ListJobsRequest{
			States: w.states, Team: q.Get("team"), Name: q.Get("name"), IgnoreCase: true, From: from, PageSize: size,
		})
		v.Stale = cmp.Or(v.Stale, reply.GetStale())
		return apipb.Each(reply.GetJobs(), func(j *qpb.Job) job { return job{j} }), reply.GetNext(), err
	})
	v.Body = jobList{list[job]{Rows: rows, Filter: q, Next: nextNumber("jobs", q, next)}, p.replicas.latest(r.Context())}
	return v, err
}

type jobPage struct {
	list[task]
	Job      job
	Views    []choice
	Facts    []explain.Fact
	Advice   string
	Waiting  string // Why the first of its queued tasks is.
	JobsOnly bool
}

func (p *JobPages) job(r *http.Request) (view, error) {
	ctx, q := r.Context(), r.URL.Query()
	v := view{Title: "Job " + q.Get("id"), Tab: "jobs"}
	id, badID := number("id", q.Get("id"))
	w, err := wanted("job", q, taskSelections)
	if err := cmp.Or(badID, err); err != nil {
		return v, err
	}
	reply, err := client.Call(ctx, &p.schedulers, Scheduler.GetJob, &qpb.GetJobRequest{Id: id})
	if connect.CodeOf(err) == connect.CodeNotFound { // It may be one of a job's tasks.
		if found, _ := client.Call(ctx, &p.schedulers, Scheduler.Get, &qpb.GetRequest{Id: id}); found.GetTask().GetJob() != 0 {
			w.from, id = cmp.Or(w.from, id), found.GetTask().GetJob()
			q.Set("id", fmt.Sprint(id))
			all, _ := wanted("job", q, taskSelections) // It has been checked.
			v.Title, w.views = fmt.Sprint("Job ", id), all.views
			reply, err = client.Call(ctx, &p.schedulers, Scheduler.GetJob, &qpb.GetJobRequest{Id: id})
		}
	}
	if err != nil {
		return v, err
	}
	m := reply.GetJob()
	// A page that begins past the last task has only the spec, and asks no node.
	more, err := client.Call(ctx, &p.schedulers, Scheduler.DescribeJob, &qpb.DescribeJobRequest{Id: id, From: id + uint64(m.GetTasks())})
	if err != nil {
		return v, err
	}
	page := jobPage{Job: job{m}, Views: w.views, JobsOnly: p.jobsOnly, Advice: describe.MemoryAdvice(more.GetSuggestedMemoryBytes())}
	page.Facts = slices.Concat(describe.Terms(m), describe.Spec(more.GetSpec()), describe.Usage(m.GetUsage()))
	rows, next, err := p.tasks(ctx, m, w)
	page.list = list[task]{Rows: rows, Next: nextNumber("job", q, next)}
	if err == nil {
		page.Waiting, err = p.whyWaiting(ctx, m)
	}
	v.Every = refresh // A job that has finished can be retried.
	v.Body, v.Stale = page, reply.GetStale()
	return v, err
}

func (p *JobPages) tasks(ctx context.Context, of *qpb.Job, w rowsWanted[qpb.TaskState]) ([]task, uint64, error) {
	return fill(w.from, pageRows, func(from uint64, size uint32) ([]task, uint64, error) {
		reply, err := client.Call(ctx, &p.schedulers, Scheduler.List, &qpb.ListRequest{Job: of.GetId(), States: w.states, From: from, PageSize: size})
		return apipb.Each(reply.GetTasks(), func(t *qpb.Task) task { return task{t, of} }), reply.GetNext(), err
	})
}

// whyWaiting asks about the job's last task, which starts last. Only if that is not queued does it look for another.
func (p *JobPages) whyWaiting(ctx context.Context, job *qpb.Job) (string, error) {
	if job.GetQueued() == 0 {
		return "", nil
	}
	why, err := p.whyQueued(ctx, job, job.GetId()+uint64(job.GetTasks())-1)
	if why != "" || err != nil {
		return why, err
	}
	queued, _, err := p.tasks(ctx, job, rowsWanted[qpb.TaskState]{states: []qpb.TaskState{qpb.TaskState_TASK_STATE_QUEUED}})
	if err != nil || len(queued) == 0 {
		return "", err
	}
	return p.whyQueued(ctx, job, queued[0].GetId())
}

func (p *JobPages) whyQueued(ctx context.Context, job *qpb.Job, id uint64) (string, error) {
	reply, err := client.Call(ctx, &p.schedulers, Scheduler.ExplainTask, &qpb.ExplainTaskRequest{Id: id})
	if connect.CodeOf(err) == connect.CodeNotFound { // A large job is still being added.
		return "", nil
	}
	if reply.GetReason() == qpb.WaitReason_WAIT_REASON_UNSPECIFIED {
		return "", err
	}
	return fmt.Sprintf("Task %d: %s", describe.Index(job, reply.GetTask()), reply.GetDetail()), nil
}
