package main

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"sublet.example/sublet/internal/scheduler"
	"sublet.example/sublet/internal/settings"
	"sublet.example/sublet/internal/terminal"
)

type taskCmd struct {
	List   taskListCmd   `cmd:"" help:"List the scheduler's tasks."`
	Cancel taskCancelCmd `cmd:"" help:"End tasks for good."`
}

type taskListCmd struct {
	settings.Certs
	queueFlags

	All bool `short:"a" help:"Show the tasks that have finished too."`

	Tasks []uint64 `arg:"" optional:"" name:"task" help:"Show only these, finished or not."`
}

func (c *taskListCmd) Run(ctx context.Context) error {
	credentials, err := c.Credentials()
	if err != nil {
		return badInput(err)
	}
	table := terminal.NewTable("TASK", "KILLS", "NODE", "CONTAINER", "STATE")
	err = c.list(ctx, c.remote(credentials), func(t scheduler.Task) {
		state := t.State.String()
		if t.State == scheduler.Failed || t.Cancelling {
			state = t.Outcome()
		}
		table.Row(t.ID, t.Kills, cmp.Or(t.Node, "-"), cmp.Or(t.Container, t.Last, "-"), state)
	})
	if err != nil {
		return err
	}
	return table.Print(os.Stdout)
}

func (c *taskListCmd) list(ctx context.Context, remote *scheduler.Remote, each func(scheduler.Task)) error {
	switch {
	case len(c.Tasks) > 0:
	case c.All:
		return remote.List(ctx, nil, each)
	default:
		return remote.List(ctx, []scheduler.State{scheduler.Queued, scheduler.Starting, scheduler.Running}, each)
	}
	for _, id := range c.Tasks {
		task, err := remote.Wait(ctx, scheduler.TaskID(id), 0)
		if err != nil {
			return err
		}
		each(task)
	}
	return nil
}

type taskCancelCmd struct {
	settings.Certs
	queueFlags

	Tasks []uint64 `arg:"" name:"task" help:"The tasks' numbers."`
}

func (c *taskCancelCmd) Run(ctx context.Context) error {
	credentials, err := c.Credentials()
	if err != nil {
		return badInput(err)
	}
	remote := c.remote(credentials)
	for _, id := range c.Tasks {
		task, err := remote.Cancel(ctx, scheduler.TaskID(id))
		if err != nil {
			return err
		}
		fmt.Printf("task %d %s\n", id, task.Outcome())
	}
	return nil
}
