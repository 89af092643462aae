package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/textfile"
	"sublet.example/sublet/internal/batch/queue"
	queueclient "sublet.example/sublet/internal/batch/queue/client"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

var errJobTooLarge = fmt.Errorf("the job's tasks and files are over %v together; split it, or have the tasks fetch their data", grant.Bytes(apipb.MaxMessage))

type jobSubmitCmd struct {
	schedulerFlags
	specFlags
	jobOptionFlags

	Array      *string  `env:"-" xor:"tasks" placeholder:"N|FIRST-LAST" help:"Run the command N times, with SUBLET_TASK_INDEX from 0 to N-1, or once for each index of a range. The default is once."`
	Tasks      *string  `env:"-" xor:"tasks" placeholder:"FILE" help:"Run a task for each line: the command with the line as its last argument, or without a command, the line in sh. - is standard input."`
	Name       string   `env:"-" help:"A name for lists."`
	File       []string `env:"-" sep:"none" placeholder:"LOCAL[:PATH]" help:"Give each task a file or a folder. {index} in LOCAL stands for the task's index."`
	Stdin      *string  `env:"-" placeholder:"LOCAL" help:"Give each task this file as its standard input; {index} works here too. - is standard input."`
	Output     []string `env:"-" sep:"none" placeholder:"PATH" help:"A file, a folder/ or a glob that each task must write, for 'job fetch'; {index} works here too."`
	Checkpoint string   `env:"-" placeholder:"PATH" help:"A folder that is saved when a task is killed, and restored for its next attempt. The nodes need a store."`
	Team       string   `env:"-" help:"For operators: the team whose share it uses."`
	Key        string   `env:"-" help:"Submit only once: the same key and job print the same id."`
	Wait       bool     `env:"-" help:"Then do as 'job wait' does."`
}

func (c *jobSubmitCmd) Run(ctx context.Context) error {
	request, err := c.request(ctx)
	if err != nil {
		return inputFailure(err, exitFailed)
	}
	remote, err := c.connect()
	if err != nil {
		return err
	}
	// An interrupt must not leave behind a job whose id nobody knows.
	reply, err := queueclient.Add(context.WithoutCancel(ctx), remote, queueclient.API.SubmitJob, request)
	switch {
	case errors.Is(err, queueclient.ErrMayBeAdded):
		return fmt.Errorf("submit: %w, so try again with --key %s", err, request.GetKey())
	case connect.CodeOf(err) == connect.CodeInvalidArgument:
		return badInput(fmt.Errorf("submit: %w", err))
	case err != nil:
		return fmt.Errorf("submit: %w", err)
	}
	if err := printID("job", reply.GetJob().GetId()); err != nil || !c.Wait {
		return err
	}
	return awaitSuccess(ctx, remote, reply.GetJob().GetId())
}

// awaitSuccess does as 'job wait' does.
func awaitSuccess(ctx context.Context, remote *queueclient.Remote, id uint64) error {
	job, err := awaitJob(ctx, remote, id)
	if err != nil {
		return err
	}
	return jobFailure(ctx, remote, job)
}

func (c *jobSubmitCmd) request(ctx context.Context) (*pb.SubmitJobRequest, error) {
	m := &pb.SubmitJobRequest{Key: cmp.Or(c.Key, rand.Text()), Name: c.Name, Team: c.Team, Array: 1}
	if err := c.addTo(m); err != nil {
		return nil, err
	}
	inputs, err := c.inputs()
	switch {
	case err != nil:
	case c.Tasks != nil:
		m.Tasks, err = readTasks(ctx, *c.Tasks)
		if m.Array = 0; len(c.Command) == 0 {
			c.Command = []string{"sh", "-c"}
		}
	case c.Array != nil:
		m.FirstIndex, m.Array, err = parseArray(*c.Array)
	}
	if err != nil {
		return nil, err
	}
	spec, err := c.spec()
	if err != nil {
		return nil, err
	}
	spec.SplitStderr, spec.Outputs, spec.Checkpoint = true, c.Output, c.Checkpoint
	spec.PackOutputs = slices.ContainsFunc(c.Output, container.IsArchive)
	if err := apipb.CheckSubmission(spec); err != nil {
		return nil, err
	}
	if err := checkFetchedApart(c.Output); err != nil {
		return nil, err
	}
	m.Spec = apipb.SpecTo(spec)
	if err := addInputs(ctx, newUploader(ctx, c.Team, c.connect), m, inputs); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(m.GetTasks(), func(task *pb.JobTask) bool {
		return len(task.GetArgs()) == 0 || len(task.GetFiles())+len(task.GetStdin()) > 0
	}) {
		m.Lines, m.Tasks = strings.Join(apipb.Each(m.GetTasks(), func(task *pb.JobTask) string { return task.GetArgs()[0] }), "\n"), nil
	}
	if proto.Size(m) > apipb.MaxMessage {
		return nil, errJobTooLarge
	}
	_, err = queue.CheckJob(m)
	return m, byFlag(err)
}

// readTasks skips blank lines, and those that start with #.
func readTasks(ctx context.Context, path string) (tasks []*pb.JobTask, _ error) {
	text, err := readInput(ctx, path, func(f *os.File) ([]byte, error) { return textfile.ReadAll(f, apipb.MaxMessage) })
	if err != nil {
		return nil, fmt.Errorf("--tasks: %w", err)
	}
	for i, line := range strings.Split(string(text), "\n") {
		if line = strings.TrimRight(line, "\r"); strings.Contains(line, "\r") {
			return nil, fmt.Errorf("--tasks: line %d of %s has a carriage return inside it: take that out, or make it a line feed", i+1, path)
		}
		if !utf8.ValidString(line) || strings.Contains(line, "\x00") {
			return nil, fmt.Errorf("--tasks: line %d of %s is not UTF-8 text", i+1, path)
		}
		if bare := strings.TrimSpace(line); bare != "" && bare[0] != '#' {
			tasks = append(tasks, &pb.JobTask{Args: []string{line}})
		}
	}
	if len(tasks) == 0 || len(tasks) > queue.MaxJobTasks {
		return nil, fmt.Errorf("--tasks: %s has %d tasks, and a job has from 1 to %d", path, len(tasks), queue.MaxJobTasks)
	}
	return tasks, nil
}
