package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/client"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/entries"
	"sublet.example/sublet/internal/base/textfile"
	"sublet.example/sublet/internal/batch/scheduler"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
)

// indexMark, in the name of a local file, stands for each task's index.
const indexMark = "{index}"

var errJobTooLarge = fmt.Errorf("the job's tasks and files are over %v together; split it, or have the tasks fetch their data", grant.Bytes(apipb.MaxMessage))

type jobSubmitCmd struct {
	schedulerFlags
	specFlags

	Array      *uint32  `env:"-" xor:"tasks" placeholder:"N" help:"Run the command N times, with SUBLET_TASK_INDEX from 0 to N-1. The default is once."`
	Tasks      string   `env:"-" xor:"tasks" placeholder:"FILE" help:"Run a task for each line: the command with the line as its last argument, or without a command, the line in sh. - is standard input."`
	Name       string   `env:"-" help:"A name for lists."`
	File       []string `env:"-" sep:"none" placeholder:"LOCAL[:PATH]" help:"Give each task a file. {index} in LOCAL stands for the task's index."`
	Stdin      string   `env:"-" placeholder:"LOCAL" help:"Give each task this file as its standard input; {index} works here too. - is standard input."`
	Output     []string `env:"-" sep:"none" placeholder:"PATH" help:"A file that each task writes, for 'job fetch'."`
	Checkpoint string   `env:"-" placeholder:"PATH" help:"A folder that is saved when a task is killed, and restored for its next attempt. The nodes need a store."`
	Retries    uint32   `env:"-" help:"Run a task up to this many more times if it exits with a code other than 0."`
	After      []uint64 `env:"-" placeholder:"JOB" help:"Start once these jobs have succeeded. If one does not, this one is cancelled."`
	Team       string   `env:"-" help:"For operators: the team whose share it uses."`
	Key        string   `env:"-" help:"Submit only once: the same key and job print the same id."`
	Wait       bool     `env:"-" help:"Then do as 'job wait' does."`
}

func (c *jobSubmitCmd) Run(ctx context.Context) error {
	request, err := c.request()
	if err != nil {
		return badInput(err)
	}
	remote, err := c.connect()
	if err != nil {
		return err
	}
	// An interrupt must not leave behind a job whose id nobody knows.
	reply, err := ask(context.WithoutCancel(ctx), remote, scheduler.API.SubmitJob, request)
	if client.Unavailable(err) {
		return fmt.Errorf("submit: %w; the job may have been added, so try again with --key %s", err, request.GetKey())
	} else if err != nil {
		return fmt.Errorf("submit: %w", err)
	}
	if fmt.Println(reply.GetJob().GetId()); !c.Wait {
		return nil
	}
	job, err := awaitJob(ctx, remote, reply.GetJob().GetId())
	if err != nil {
		return err
	}
	return jobFailure(ctx, remote, job)
}

func (c *jobSubmitCmd) request() (*pb.SubmitJobRequest, error) {
	m := &pb.SubmitJobRequest{Key: cmp.Or(c.Key, rand.Text()), Name: c.Name, Retries: c.Retries, After: c.After, Team: c.Team, Array: 1}
	var err error
	switch {
	case c.Tasks == "-" && c.Stdin == "-":
		err = errors.New("only one of --tasks and --stdin can be standard input")
	case c.Tasks != "":
		m.Tasks, err = readTasks(c.Tasks)
		if m.Array = 0; len(c.Command) == 0 {
			c.Command = []string{"sh", "-c"}
		}
	case c.Array != nil:
		if m.Array = *c.Array; m.GetArray() == 0 || m.GetArray() > scheduler.MaxJobTasks {
			err = fmt.Errorf("--array: must be from 1 to %d", scheduler.MaxJobTasks)
		}
	}
	if err != nil {
		return nil, err
	}
	spec, err := c.spec()
	if err != nil {
		return nil, err
	}
	spec.SplitStderr, spec.Outputs, spec.Checkpoint = true, c.Output, c.Checkpoint
	m.Spec = apipb.SpecTo(spec)
	if err := c.addInputs(m); err != nil {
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
	return m, scheduler.CheckJob(m)
}

// readTasks skips blank lines, and those that start with #.
func readTasks(path string) (tasks []*pb.JobTask, _ error) {
	f, err := openInput(path)
	if err != nil {
		return nil, fmt.Errorf("--tasks: %w", err)
	}
	defer f.Close()
	text, err := textfile.ReadAll(f, apipb.MaxMessage)
	if err != nil {
		return nil, fmt.Errorf("--tasks: %w", err)
	}
	for i, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)), "\n") {
		if !utf8.ValidString(line) || strings.Contains(line, "\x00") {
			return nil, fmt.Errorf("--tasks: line %d of %s is not UTF-8 text", i+1, path)
		}
		if bare := strings.TrimSpace(line); bare != "" && bare[0] != '#' {
			tasks = append(tasks, &pb.JobTask{Args: []string{line}})
		}
	}
	if len(tasks) == 0 || len(tasks) > scheduler.MaxJobTasks {
		return nil, fmt.Errorf("--tasks: %s has %d tasks, and a job has from 1 to %d", path, len(tasks), scheduler.MaxJobTasks)
	}
	return tasks, nil
}

func openInput(path string) (*os.File, error) {
	if path == "-" {
		return os.Stdin, nil
	}
	return os.Open(path)
}

// addInputs puts the files that all tasks share in the job's spec, and the others in each task.
func (c *jobSubmitCmd) addInputs(m *pb.SubmitJobRequest) error {
	var inputs, own []input
	for _, flag := range c.File {
		local, path := flag, ""
		if colon := strings.LastIndexByte(flag, ':'); colon >= 0 { // So that LOCAL may hold one too.
			local, path = flag[:colon], flag[colon+1:]
		}
		inputs = append(inputs, input{local, cmp.Or(path, filepath.Base(local))})
	}
	if c.Stdin != "" {
		inputs = append(inputs, input{local: c.Stdin})
	}
	for i, in := range inputs {
		if slices.ContainsFunc(inputs[:i], func(other input) bool { return other.path == in.path }) {
			return fmt.Errorf("--file: two files would both be %s; name one with LOCAL:PATH", in.path)
		}
		if strings.Contains(in.local, indexMark) {
			own = append(own, in)
		} else if err := in.readInto(&m.Spec.Files, &m.Spec.Stdin); err != nil {
			return err
		}
	}
	if len(own) > 0 && int(m.GetArray())+len(m.GetTasks()) > entries.MaxList {
		return fmt.Errorf("a job whose tasks have files of their own has at most %d", entries.MaxList)
	}
	for ; len(own) > 0 && m.GetArray() > 0; m.Array-- {
		m.Tasks = append(m.Tasks, new(pb.JobTask))
	}
	size := 0
	for i, task := range m.GetTasks() {
		for _, in := range own {
			at := strconv.Itoa(i)
			in.local, in.path = strings.ReplaceAll(in.local, indexMark, at), strings.ReplaceAll(in.path, indexMark, at)
			if err := in.readInto(&task.Files, &task.Stdin); err != nil {
				return err
			}
		}
		if size += proto.Size(task); size > apipb.MaxMessage {
			return errJobTooLarge
		}
	}
	return nil
}

// input is a local file, and where a task gets it. Without a path it is the task's standard input.
type input struct{ local, path string }

func (in input) readInto(files *[]*v1.File, stdin *[]byte) error {
	f, err := openInput(in.local)
	if err != nil {
		return err
	}
	defer f.Close()
	info, unknown := f.Stat()
	content, err := io.ReadAll(io.LimitReader(f, apipb.MaxSpecBytes+1))
	switch err = cmp.Or(err, unknown); {
	case err != nil:
		return err
	case len(content) > apipb.MaxSpecBytes:
		return fmt.Errorf("%s is over %v, which is the most for all of a task's input; have the task fetch it", in.local, grant.Bytes(apipb.MaxSpecBytes))
	case in.path == "":
		*stdin = content
	default:
		*files = append(*files, &v1.File{Path: in.path, Content: content, Mode: 0o644 | uint32(info.Mode().Perm()&0o111)})
	}
	return nil
}
