package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
	queueclient "sublet.example/sublet/internal/batch/queue/client"
	"sublet.example/sublet/internal/ops/describe"
	"sublet.example/sublet/internal/ops/explain"
	"sublet.example/sublet/internal/ops/terminal"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

type jobShowCmd struct {
	schedulerFlags
	jsonFlag

	State []string `env:"-" enum:"queued,starting,running,succeeded,failed,cancelled" help:"Only the tasks in these states: ${enum}."`
	From  uint64   `env:"-" placeholder:"TASK" help:"Begin at the task with this id."`
	Limit uint32   `env:"-" default:"20" help:"Show at most this many tasks; 0 shows all (default: ${default})."`

	Job uint64 `arg:"" help:"The job's id."`
}

func (c *jobShowCmd) Run(ctx context.Context) error {
	remote, err := c.connect()
	if err != nil {
		return err
	}
	reply, err := c.describe(ctx, remote)
	if err != nil {
		return fmt.Errorf("job %d: %w", c.Job, err)
	}
	job := reply.GetJob()
	if last := job.GetId() + uint64(job.GetTasks()) - 1; c.From != 0 && (c.From < job.GetId() || c.From > last) {
		return badInput(fmt.Errorf("--from: the ids of this job's tasks go from %d to %d", job.GetId(), last))
	}
	if c.JSON {
		return terminal.JSON(os.Stdout, reply)
	}
	counts := job.CloneVT()
	counts.Estimate = nil // It has a line of its own.
	story := explain.Story{Headline: progress(counts), Facts: slices.Concat(
		originFacts(job.GetName(), job), describe.Terms(job), describe.Spec(reply.GetSpec()), describe.Usage(job.GetUsage()))}
	if err := printAttempts(os.Stdout, story, job, reply.GetTasks(), reply.GetSuggestedMemoryBytes()); err != nil {
		return err
	}
	if reply.GetNext() != 0 {
		notify(fmt.Sprintf("there may be more tasks: go on with --from %d, or choose some with --state", reply.GetNext()))
	}
	return nil
}

// describe joins pages until it has enough tasks.
func (c *jobShowCmd) describe(ctx context.Context, remote *queueclient.Remote) (*pb.DescribeJobResponse, error) {
	request := &pb.DescribeJobRequest{Id: c.Job, From: c.From}
	for _, state := range c.State {
		request.States = append(request.States, pb.TaskState(pb.TaskState_value["TASK_STATE_"+strings.ToUpper(state)]))
	}
	var tasks []*pb.TaskHistory
	for wanted := int(cmp.Or(c.Limit, queue.MaxJobTasks)); ; {
		request.PageSize = uint32(min(wanted-len(tasks), queue.MaxDescribed))
		reply, err := ask(ctx, remote, queueclient.API.DescribeJob, request)
		if err != nil {
			return nil, err
		}
		tasks, request.From = append(tasks, reply.GetTasks()...), reply.GetNext()
		if reply.GetNext() == 0 || len(tasks) >= wanted {
			reply.Tasks = tasks
			return reply, nil
		}
	}
}

type taskShowCmd struct {
	schedulerFlags
	jsonFlag

	Task uint64 `arg:"" help:"The task's id. That of a job is also its first task's."`
}

func (c *taskShowCmd) Run(ctx context.Context) error {
	remote, err := c.connect()
	if err != nil {
		return err
	}
	reply, err := describeTask(ctx, remote, c.Task)
	switch {
	case err != nil:
		return err
	case c.JSON:
		return terminal.JSON(os.Stdout, reply)
	}
	task := queue.TaskFrom(reply.GetTask())
	story := explain.Story{Headline: fmt.Sprintf("task %d %s", task.ID, task.Outcome())}
	if job := reply.GetJob(); job != nil {
		story.Facts = []explain.Fact{{Label: "Job", Text: fmt.Sprintf("%d, index %d", job.GetId(), describe.Index(job, reply.GetTask()))}}
	}
	story.Facts = slices.Concat(story.Facts, originFacts(reply.GetJob().GetName(), reply.GetTask()), describe.Spec(reply.GetSpec()))
	if why := reply.GetWaitDetail(); why != "" {
		story.Facts = append(story.Facts, explain.Fact{Label: "Why it waits", Text: why})
	}
	return printAttempts(os.Stdout, story, nil, []*pb.TaskHistory{{Task: reply.GetTask(), Attempts: reply.GetAttempts()}}, reply.GetSuggestedMemoryBytes())
}

func describeTask(ctx context.Context, remote *queueclient.Remote, id uint64) (*pb.DescribeTaskResponse, error) {
	reply, err := ask(ctx, remote, queueclient.API.DescribeTask, &pb.DescribeTaskRequest{Id: id})
	if err != nil {
		return nil, fmt.Errorf("task %d: %w", id, err)
	}
	return reply, nil
}

// submission is what a job and a task both say of where they came from.
type submission interface {
	GetTeam() string
	GetOwner() string
	GetSubmittedAt() *timestamppb.Timestamp
	GetFinishedAt() *timestamppb.Timestamp
}

func originFacts(name string, s submission) []explain.Fact {
	return slices.DeleteFunc([]explain.Fact{
		{Label: "Name", Text: name},
		{Label: "Team", Text: s.GetTeam()},
		{Label: "Owner", Text: s.GetOwner()},
		{Label: "Submitted", Text: queue.TimeOf(s.GetSubmittedAt()).String()},
		{Label: "Finished", Text: queue.TimeOf(s.GetFinishedAt()).String()},
	}, func(f explain.Fact) bool { return f.Text == "" || f.Text == "-" })
}

// printAttempts follows a story with a row for each attempt. With a job, each row names its task.
func printAttempts(out *os.File, story explain.Story, job *pb.Job, tasks []*pb.TaskHistory, suggestedMemory int64) error {
	table, rows := terminal.NewTable(), 0
	row := func(index, task any, cells ...any) {
		if job != nil {
			cells = slices.Insert(cells, 0, index, task)
		}
		table.Row(cells...)
		rows++
	}
	row("INDEX", "TASK", "ATTEMPT", "NODE", "STARTED", "TOOK", "CPU", "SQUEEZED", "PEAK MEMORY", "END")
	notes, ports, listening := terminal.NewTable(), terminal.NewTable("INDEX", "PORT", "ADDRESS"), false
	for _, history := range tasks {
		task := history.GetTask()
		for _, m := range history.GetAttempts() {
			a := describe.AttemptOf(m, time.Now())
			row(describe.Index(job, task), task.GetId(), a.Number, cmp.Or(a.Node, "-"), queue.TimeOf(m.GetStartedAt()),
				cmp.Or(a.Took, "-"), cmp.Or(a.CPU, "-"), cmp.Or(a.Squeezed, "-"), cmp.Or(a.PeakMemory, "-"), a.Outcome)
			notes.Row(fmt.Sprint("Attempt ", a.Number), a.ID, a.Note)
			addresses := m.GetLive().GetAddresses()
			for _, name := range slices.Sorted(maps.Keys(addresses)) {
				ports.Row(describe.Index(job, task), name, addresses[name])
				listening = true
			}
		}
		if state := queue.State(task.GetState()); job != nil && (state == queue.Queued || len(history.GetAttempts()) == 0) {
			row(describe.Index(job, task), task.GetId(), "-", "-", "-", "-", "-", "-", "-", state)
		}
	}
	var sections []*terminal.Table
	if rows > 1 {
		sections = append(sections, table)
	}
	if rows > 1 && job == nil {
		sections = append(sections, notes)
	} else if listening {
		sections = append(sections, ports)
	}
	if advice := describe.MemoryAdvice(suggestedMemory); advice != "" {
		sections = append(sections, terminal.NewTable(advice))
	}
	if err := terminal.Story(out, story); err != nil {
		return err
	}
	return terminal.Sections(out, sections...)
}

// explainAttempt explains a container from its task's attempts. Brokers know no owners, so only the scheduler can answer a submitter.
func explainAttempt(ctx context.Context, remote *queueclient.Remote, id string, asJSON bool) error {
	_, task := queue.TaskOf(container.ID(id))
	if task == 0 {
		return badInput(fmt.Errorf("%.80q is not the id of a task's container; 'sublet task show TASK' lists those", id))
	}
	reply, err := describeTask(ctx, remote, uint64(task))
	if err != nil {
		return err
	}
	found := slices.IndexFunc(reply.GetAttempts(), func(a *pb.Attempt) bool { return a.GetContainer().GetId() == id })
	switch {
	case found < 0:
		return fmt.Errorf("%s is not among the attempts that are kept of its task; 'sublet task show %d' lists those", id, task)
	case asJSON:
		return terminal.JSON(os.Stdout, reply.GetAttempts()[found].GetContainer())
	}
	return terminal.Story(os.Stdout, describe.AttemptOf(reply.GetAttempts()[found], time.Now()).Story())
}
