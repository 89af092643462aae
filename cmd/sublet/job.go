package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/base/config"
	"sublet.example/sublet/internal/batch/queue"
	queueclient "sublet.example/sublet/internal/batch/queue/client"
	"sublet.example/sublet/internal/ops/describe"
	"sublet.example/sublet/internal/ops/terminal"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

const (
	// jobPoll is how often progress is read. The end of a job shows at once.
	jobPoll = 500 * time.Millisecond
	// progressEvery spaces the lines of progress that go to a file, where each stays.
	progressEvery = 10 * time.Second
	// failuresShown bounds the failed tasks that are named at the end of a wait.
	failuresShown = 10
)

type jobCmd struct {
	Submit jobSubmitCmd `cmd:"" help:"Add an array or a file of tasks, and print the job's id."`
	Wait   jobWaitCmd   `cmd:"" help:"Show progress until jobs are over. Exit with 1 unless every task succeeded."`
	List   jobListCmd   `cmd:"" help:"List jobs, newest first."`
	Show   jobShowCmd   `cmd:"" help:"Show a job's spec, what it has used, and its tasks' attempts."`
	Logs   jobLogsCmd   `cmd:"" help:"Show the output of a job's tasks, in order of index."`
	Fetch  jobFetchCmd  `cmd:"" help:"Save the output and the named files of a job's tasks in a folder."`
	Update jobUpdateCmd `cmd:"" help:"Change the priority, the deadline or the finish-by time of a job that has not ended."`
	Retry  jobRetryCmd  `cmd:"" help:"Run a job's failed tasks again, and revive the jobs that were cancelled because of it."`
	Cancel jobCancelCmd `cmd:"" help:"End jobs for good."`
}

// schedulerFlags are the flags of a command that needs only the scheduler. Its other flags are tagged env:"-".
type schedulerFlags struct {
	config.Certs
	queueFlags
}

func (f *schedulerFlags) connect() (*queueclient.Remote, error) {
	credentials, err := f.Credentials()
	if err != nil {
		return nil, badInput(err)
	}
	remote, told := f.remote(credentials), false
	remote.Stale = func(why string) {
		if why != "" && !told {
			notify("this may be out of date: " + why)
		}
		told = why != ""
	}
	return remote, nil
}

// ask makes a call that is safe to repeat.
func ask[Request, Reply any](
	ctx context.Context, r *queueclient.Remote, method func(queueclient.API, context.Context, *Request) (*Reply, error), request *Request,
) (*Reply, error) {
	reply, err := client.Call(ctx, &r.Servers, method, request)
	if connect.CodeOf(err) == connect.CodeInvalidArgument {
		return nil, badInput(err)
	}
	if dated, ok := any(reply).(interface{ GetStale() string }); ok && err == nil && r.Stale != nil {
		r.Stale(dated.GetStale())
	}
	return reply, err
}

func getJob(ctx context.Context, r *queueclient.Remote, id uint64) (*pb.Job, error) {
	return waitForJob(ctx, r, id, 0)
}

// waitForJob returns a job as soon as it is final, or as it is after wait.
func waitForJob(ctx context.Context, r *queueclient.Remote, id uint64, wait time.Duration) (*pb.Job, error) {
	reply, err := ask(ctx, r, queueclient.API.GetJob, &pb.GetJobRequest{Id: id, Wait: durationpb.New(wait)})
	if err != nil {
		return nil, fmt.Errorf("job %d: %w", id, err)
	}
	return reply.GetJob(), nil
}

const jobStatePrefix = "JOB_STATE_"

func jobState(job *pb.Job) string {
	return strings.ToLower(strings.TrimPrefix(job.GetState().String(), jobStatePrefix))
}

func progress(job *pb.Job) string {
	parts := []string{fmt.Sprintf("job %d %s: %d of %d succeeded", job.GetId(), jobState(job), job.GetSucceeded(), job.GetTasks())}
	for _, part := range []struct {
		tasks uint32
		state string
	}{{job.GetFailed(), "failed"}, {job.GetCancelled(), "cancelled"}, {job.GetRunning(), "running"}, {job.GetQueued(), "queued"}} {
		if part.tasks > 0 {
			parts = append(parts, fmt.Sprint(part.tasks, " ", part.state))
		}
	}
	if job.GetCancelledBy() != 0 {
		parts = append(parts, fmt.Sprintf("because job %d did not succeed", job.GetCancelledBy()))
	}
	if due := job.GetEstimate().GetDue(); due != nil {
		parts = append(parts, fmt.Sprint("due at ", queue.TimeOf(due)))
	}
	if e := job.GetEstimate(); e.GetDue() != nil || e.GetFinish() != nil && !e.GetLowerBound() {
		return strings.Join(parts, ", ") + "; estimate: " + describe.Estimate(e)
	}
	return strings.Join(parts, ", ")
}

type jobWaitCmd struct {
	schedulerFlags
	jsonFlag

	Timeout time.Duration `env:"-" help:"Give up after this long, and exit with 124. The jobs go on."`

	Jobs []uint64 `arg:"" name:"job" help:"The jobs' ids."`
}

// exitTimedOut is the code of timeout(1).
const exitTimedOut = 124

func (c *jobWaitCmd) Run(ctx context.Context) error {
	remote, err := c.connect()
	if err != nil {
		return err
	}
	if c.Timeout != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.Timeout)
		defer cancel()
	}
	var failures []error
	for _, id := range c.Jobs {
		job, err := awaitJob(ctx, remote, id)
		if err == nil && c.JSON {
			err = terminal.JSON(os.Stdout, job)
		}
		if err != nil {
			return err
		}
		failures = append(failures, jobFailure(ctx, remote, job))
	}
	return errors.Join(failures...)
}

// awaitJob shows a job's progress, and returns it once it is final. Once it has seen the job, it outlasts any outage.
func awaitJob(ctx context.Context, remote *queueclient.Remote, id uint64) (*pb.Job, error) {
	var shown string
	var shownAt time.Time
	inPlace := terminal.Is(os.Stderr)
	show := func(line string, last bool) {
		switch {
		case inPlace:
			if fmt.Fprint(os.Stderr, "\r\x1b[K", line); last {
				fmt.Fprintln(os.Stderr)
			}
		case line != shown && (last || time.Since(shownAt) >= progressEvery):
			fmt.Fprintln(os.Stderr, line)
		default:
			return
		}
		shown, shownAt = line, time.Now()
	}
	for wait := time.Duration(0); ctx.Err() == nil; wait = jobPoll {
		asked := time.Now()
		switch job, err := waitForJob(ctx, remote, id, wait); {
		case err == nil:
			if show(progress(job), queue.JobIsFinal(job)); queue.JobIsFinal(job) {
				return job, nil
			}
		case ctx.Err() != nil:
		case shown != "" && (client.Unavailable(err) || connect.CodeOf(err) == connect.CodeResourceExhausted):
			show(fmt.Sprintf("job %d: no scheduler answers; still trying", id), false)
		default:
			return nil, err
		}
		_ = mono.Sleep(ctx, wait-time.Since(asked)) // A call that fails has not waited.
	}
	show(shown, true)
	code := exitInterrupted
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		code = exitTimedOut
	}
	return nil, exitError{Code: code, Err: fmt.Errorf("stopped waiting for job %d, which goes on", id)}
}

// jobFailure returns nil if a final job succeeded, and otherwise names the first tasks that failed.
func jobFailure(ctx context.Context, remote *queueclient.Remote, job *pb.Job) error {
	switch job.GetState() {
	case pb.JobState_JOB_STATE_SUCCEEDED:
		return nil
	case pb.JobState_JOB_STATE_CANCELLED:
		return fmt.Errorf("job %d was cancelled", job.GetId())
	default:
	}
	lines := []error{fmt.Errorf("job %d failed; see 'sublet job logs %[1]d --failed --stderr'", job.GetId())}
	err := remote.ListOf(ctx, queue.TaskID(job.GetId()), []queue.State{queue.Failed}, func(t queue.Task) {
		if len(lines) <= failuresShown {
			lines = append(lines, fmt.Errorf("  index %d (task %d) %s", queue.IndexOf(job, t.ID), t.ID, t.Outcome()))
		}
	})
	return errors.Join(append(lines, err)...)
}

type jobListCmd struct {
	schedulerFlags
	jsonFlag

	State []string      `env:"-" enum:"waiting,queued,running,succeeded,failed,cancelled" help:"Only those in these states: ${enum}."`
	Team  string        `env:"-" help:"Only this team's."`
	Owner string        `env:"-" placeholder:"NAME" help:"Only those that this certificate submitted."`
	Name  string        `env:"-" placeholder:"TEXT" help:"Only those whose name holds this."`
	Since time.Duration `env:"-" help:"Only those submitted within this long, such as 24h."`
	Limit uint32        `env:"-" default:"100" help:"Show at most this many; 0 shows all (default: ${default})."`

	Jobs []uint64 `arg:"" optional:"" name:"job" help:"Show these, whatever the filters."`
}

func (c *jobListCmd) Run(ctx context.Context) error {
	remote, err := c.connect()
	if err != nil {
		return err
	}
	jobs, err := c.jobs(ctx, remote)
	if err != nil {
		return err
	}
	if c.JSON {
		return terminal.JSONList(os.Stdout, "jobs", jobs, nil)
	}
	table := terminal.NewTable("JOB", "NAME", "TEAM", "STATE", "TASKS", "QUEUED", "RUNNING", "SUCCEEDED", "FAILED", "CANCELLED", "SUBMITTED", "STARTED", "FINISHED", "FINISH-BY", "ESTIMATE")
	for _, j := range jobs {
		table.Row(j.GetId(), cmp.Or(j.GetName(), "-"), j.GetTeam(), jobState(j), j.GetTasks(), j.GetQueued(), j.GetRunning(), j.GetSucceeded(),
			j.GetFailed(), j.GetCancelled(), queue.TimeOf(j.GetSubmittedAt()), queue.TimeOf(j.GetStartedAt()), queue.TimeOf(j.GetFinishedAt()),
			queue.TimeOf(j.GetFinishBy()), estimateCell(j))
	}
	return table.Print(os.Stdout)
}

func (c *jobListCmd) jobs(ctx context.Context, remote *queueclient.Remote) (jobs []*pb.Job, _ error) {
	for _, id := range c.Jobs {
		job, err := getJob(ctx, remote, id)
		if err != nil {
			return nil, err
		}
		jobs = append(jobs, job)
	}
	request := &pb.ListJobsRequest{Team: c.Team, Owner: c.Owner, Name: c.Name}
	if c.Since != 0 {
		request.Since = timestamppb.New(time.Now().Add(-c.Since))
	}
	for _, state := range c.State {
		request.States = append(request.States, pb.JobState(pb.JobState_value[jobStatePrefix+strings.ToUpper(state)]))
	}
	for more := len(c.Jobs) == 0; more; more = request.GetFrom() != 0 {
		reply, err := ask(ctx, remote, queueclient.API.ListJobs, request)
		if err != nil {
			return nil, fmt.Errorf("list jobs: %w", err)
		}
		if jobs, request.From = append(jobs, reply.GetJobs()...), reply.GetNext(); c.Limit != 0 && len(jobs) > int(c.Limit) {
			notify(fmt.Sprintf("these are the newest %d; --limit 0 shows all", c.Limit))
			return jobs[:c.Limit], nil
		}
	}
	return jobs, nil
}

type jobCancelCmd struct {
	schedulerFlags

	Jobs []uint64 `arg:"" name:"job" help:"The jobs' ids."`
}

func (c *jobCancelCmd) Run(ctx context.Context) error {
	remote, err := c.connect()
	if err != nil {
		return err
	}
	var failures []error
	for _, id := range c.Jobs {
		switch reply, err := ask(ctx, remote, queueclient.API.CancelJob, &pb.CancelJobRequest{Id: id}); {
		case err != nil:
			failures = append(failures, fmt.Errorf("cancel job %d: %w", id, err))
		case queue.JobIsFinal(reply.GetJob()):
			fmt.Println(progress(reply.GetJob()))
		default:
			fmt.Printf("job %d is being cancelled: %d of its tasks are still stopping\n", id, reply.GetJob().GetRunning()+reply.GetJob().GetQueued())
		}
	}
	return errors.Join(failures...)
}
