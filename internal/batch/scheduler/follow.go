package scheduler

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/mono"
)

const (
	followPoll = 200 * time.Millisecond
	busyPause  = time.Second
	// longWait is when a user is told that a task still has no room.
	longWait = 5 * time.Second
)

// Output takes what a task's containers write, one after another.
type Output interface {
	io.Writer
	Restart()     // Comes before each container's.
	Flush() error // Comes after the last.
}

// Follow copies the output of each of a task's containers to out, and returns the task once it is final. It outlasts
// any outage or overload of the scheduler. An error beside a final task means that out lacks some of its last output, or has more.
// from says which output, and where to read it. notify gets news for people.
func Follow(ctx context.Context, r *Remote, from client.Logs, id TaskID, out Output, notify func(string)) (Task, error) {
	var copying *logCopy
	var kills uint32
	tellAt := time.Now().Add(longWait)
	for {
		task, err := outlast(ctx, notify, func() (Task, error) { return r.Wait(ctx, id, followPoll) })
		if err != nil {
			copying.stop()
			return Task{}, err
		}
		if task.Kills > kills {
			kills = task.Kills
			why := "" // The next container may have ended too.
			if task.End.Reason.Disrupted() {
				why = fmt.Sprintf(" (%s)", task.End.Reason)
			}
			notify(fmt.Sprintf("task %d was killed%s, and runs again from its start", id, why))
		}
		if task.Last != "" && (copying == nil || copying.logs.ID != task.Last) {
			if copying.stop(); copying != nil {
				_ = copying.logs.Copy(ctx, out, false) // A lost node's output is lost with it.
			}
			out.Restart()
			copying, tellAt = startCopy(ctx, &client.Logs{Brokers: from.Brokers, ID: task.Last, Node: task.Node, Output: from.Output}, out), time.Time{}
		}
		if task.State.Final() {
			return task, cmp.Or(copying.finish(), out.Flush())
		}
		if !tellAt.IsZero() && time.Now().After(tellAt) {
			tellAt = time.Time{}
			notify(fmt.Sprintf("task %d is waiting for a node with room", id))
		}
	}
}

// Abandon is Cancel for a task that was being followed. It goes on until the scheduler answers.
func (r *Remote) Abandon(ctx context.Context, id TaskID, notify func(string)) (Task, error) {
	return outlast(ctx, notify, func() (Task, error) { return r.Cancel(ctx, id) })
}

// outlast repeats a call while the scheduler is away or too busy, since giving up would leave the task running with nobody watching.
func outlast(ctx context.Context, notify func(string), call func() (Task, error)) (Task, error) {
	for {
		task, err := call()
		if ctx.Err() != nil || !client.Unavailable(err) && connect.CodeOf(err) != connect.CodeResourceExhausted {
			return task, err
		}
		notify(fmt.Sprintf("still trying: %v", err))
		if err := mono.Sleep(ctx, busyPause); err != nil {
			return Task{}, err
		}
	}
}

// logCopy follows one container's output in the background, so that a slow reader can't make Follow miss the end.
type logCopy struct {
	ctx     context.Context
	logs    *client.Logs
	out     io.Writer
	cancel  context.CancelFunc
	running sync.WaitGroup
}

func startCopy(ctx context.Context, logs *client.Logs, out io.Writer) *logCopy {
	following, cancel := context.WithCancel(ctx)
	c := &logCopy{ctx: ctx, logs: logs, out: out, cancel: cancel}
	c.running.Go(func() {
		for logs.Copy(following, out, true) != nil && following.Err() == nil {
			time.Sleep(followPoll)
		}
	})
	return c
}

// stop ends the background copy. c may be nil.
func (c *logCopy) stop() {
	if c != nil {
		c.cancel()
		c.running.Wait()
	}
}

// finish copies the rest of the output of a container that has ended. c may be nil.
func (c *logCopy) finish() error {
	if c == nil {
		return nil
	}
	c.stop()
	if err := c.logs.CopyToEnd(c.ctx, c.out); err != nil {
		return err
	}
	if c.logs.Dropped > 0 {
		return fmt.Errorf("the node dropped %d bytes of output before they were read", c.logs.Dropped)
	}
	return nil
}

// Outcome describes a task for people, in one line that is safe for a terminal.
func (t *Task) Outcome() string {
	switch {
	case t.Cancelling:
		return "is being cancelled"
	case !t.State.Final():
		return "is " + t.State.String()
	case t.State == Cancelled:
		return "was cancelled"
	case t.End.Reason == container.Exited:
		return fmt.Sprintf("exited with code %d", t.End.ExitCode)
	}
	return fmt.Sprintf("failed (%s): %q", t.End.Reason, t.End.Detail)
}
