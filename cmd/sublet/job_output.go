package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"syscall"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/ops/cli"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// readers is how many tasks' output is read at once. They share readAhead.
const readers, readAhead = 16, 16 << 20

// jobOutputFlags choose the tasks whose output a command reads.
type jobOutputFlags struct {
	schedulerFlags

	Index  []uint32 `env:"-" placeholder:"N" help:"Only the tasks with these indexes."`
	Failed bool     `env:"-" help:"Only the tasks that failed."`

	Job uint64 `arg:"" help:"The job's id."`
}

// jobReader reads what the last containers of some tasks wrote. One that can't be read does not stop the others.
type jobReader struct {
	job     *pb.Job
	tasks   []queue.Task
	from    *client.Brokers
	missing atomic.Int64
	gaveUp  atomic.Bool // An outage has outlasted one read's patience, so no other waits as long.
	mayFail int         // The unfinished tasks that --failed has left out.
}

func (f *jobOutputFlags) reader(ctx context.Context) (*jobReader, error) {
	credentials, err := f.Credentials()
	if err != nil {
		return nil, badInput(err)
	}
	remote := f.remote(credentials)
	r := &jobReader{from: &remote.Logs}
	if r.job, err = getJob(ctx, remote, f.Job); err != nil {
		return nil, err
	}
	first, last := r.job.GetFirstIndex(), r.job.GetFirstIndex()+r.job.GetTasks()-1
	if len(f.Index) > 0 && (slices.Min(f.Index) < first || slices.Max(f.Index) > last) {
		return nil, badInput(fmt.Errorf("--index: this job's go from %d to %d", first, last))
	}
	var listed uint32
	err = remote.ListOf(ctx, queue.TaskID(f.Job), nil, func(t queue.Task) {
		listed++
		switch {
		case len(f.Index) > 0 && !slices.Contains(f.Index, queue.IndexOf(r.job, t.ID)):
		case !f.Failed || t.State == queue.Failed:
			r.tasks = append(r.tasks, t)
		case !t.State.Final():
			r.mayFail++
		}
	})
	if err == nil && listed < r.job.GetTasks() {
		err = fmt.Errorf("the scheduler lists only %d of the %d tasks of job %d", listed, r.job.GetTasks(), f.Job)
	}
	return r, err
}

// copy returns an error if any of the output is missing.
func (r *jobReader) copy(ctx context.Context, w io.Writer, t *queue.Task, output container.Output) error {
	logs := outputOf(r.from, t, output)
	logs.ReadAhead = readAhead / max(1, min(readers, len(r.tasks)))
	if r.gaveUp.Load() {
		logs.Patience = 0
	}
	err := copyWhole(ctx, w, logs, t.State.Final())
	if logs.Patience > 0 && client.Unavailable(err) && errors.As(err, new(*connect.Error)) {
		r.gaveUp.Store(true)
	}
	return err
}

// report returns the errors that would come again for every task, and tells of the others.
func (r *jobReader) report(ctx context.Context, t *queue.Task, err error) error {
	if err == nil {
		return nil
	}
	err = fmt.Errorf("index %d: %w", queue.IndexOf(r.job, t.ID), err)
	_, local := errors.AsType[*os.PathError](err)
	if local && !errors.Is(err, syscall.ENAMETOOLONG) || ctx.Err() != nil || connect.CodeOf(err) == connect.CodePermissionDenied {
		return err
	}
	cli.Report(err)
	r.missing.Add(1)
	return nil
}

func (r *jobReader) outcome() error {
	if n := r.missing.Load(); n > 0 {
		return fmt.Errorf("%d of the outputs could not be read whole", n)
	}
	return nil
}

// hasRun is false too for a task that has ended with a container whose command never began.
func hasRun(t *queue.Task) bool {
	return t.Last != "" && (!t.State.Final() || t.End.Reason != container.FailedToStart && t.End.Cause != container.CauseNeverBegan)
}

// unrun fails if any of the tasks will never have output.
func (r *jobReader) unrun() error {
	n := 0
	for i := range r.tasks {
		if r.tasks[i].State.Final() && !hasRun(&r.tasks[i]) {
			n++
		}
	}
	if n > 0 {
		return fmt.Errorf("%d ended without having run; see 'sublet task list --job %d'", n, r.job.GetId())
	}
	return nil
}

type jobLogsCmd struct {
	jobOutputFlags

	Stderr bool `env:"-" help:"Show standard error in place of standard output."`
	Prefix bool `env:"-" help:"Start each line with its task's index."`
}

func (c *jobLogsCmd) Run(ctx context.Context) error {
	r, err := c.reader(ctx)
	if err != nil {
		return err
	}
	if !queue.JobIsFinal(r.job) {
		notify("this is the output so far; " + progress(r.job))
	}
	unrun := r.unrun()
	if err := c.show(ctx, r, interruptible{ctx, os.Stdout}); err != nil {
		return err
	}
	return errors.Join(r.outcome(), unrun)
}

// show writes the tasks' output in order. It reads the start of the next few meanwhile, and holds no more than that.
func (c *jobLogsCmd) show(ctx context.Context, r *jobReader, out io.Writer) error {
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(readers)
	last := make(chan struct{})
	close(last)
	for i := 0; i < len(r.tasks) && ctx.Err() == nil; i++ {
		t := &r.tasks[i]
		if t.Last == "" {
			continue
		}
		w, shown := &inTurn{ctx: ctx, turn: last, out: out}, make(chan struct{})
		if c.Prefix {
			w.prefix = fmt.Sprintf("%d: ", queue.IndexOf(r.job, t.ID))
		}
		last = shown
		reading.Go(func() error {
			unread := r.report(ctx, t, r.copy(ctx, w, t, container.Output{Stderr: c.Stderr}))
			if unread != nil {
				return unread
			}
			if err := w.finish(); err != nil {
				return err
			}
			close(shown)
			return nil
		})
	}
	stopped := context.Cause(ctx) // Wait ends ctx too.
	err := reading.Wait()
	return cmp.Or(err, stopped)
}

// inTurn writes one task's output once that of the tasks before it is out.
type inTurn struct {
	ctx     context.Context
	turn    <-chan struct{}
	out     io.Writer
	prefix  string // For each line.
	midLine bool
}

func (w *inTurn) await() error {
	select {
	case <-w.turn:
		return nil
	case <-w.ctx.Done():
		return context.Cause(w.ctx)
	}
}

func (w *inTurn) Write(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	if err := w.await(); err != nil {
		return 0, err
	}
	if w.prefix == "" {
		return w.out.Write(data)
	}
	var lines []byte
	for line := range bytes.Lines(data) {
		if !w.midLine {
			lines = append(lines, w.prefix...)
		}
		lines, w.midLine = append(lines, line...), !bytes.HasSuffix(line, []byte("\n"))
	}
	_, err := w.out.Write(lines)
	return len(data), err
}

// finish returns in its turn, and ends the last line if lines have a prefix.
func (w *inTurn) finish() error {
	if !w.midLine {
		return w.await()
	}
	_, err := w.Write([]byte("\n"))
	return err
}
