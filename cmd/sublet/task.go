package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"text/tabwriter"

	"sublet.example/sublet/internal/scheduler"
	"sublet.example/sublet/internal/settings"
)

type taskCmd struct {
	List   taskListCmd   `cmd:"" help:"List the scheduler's tasks."`
	Cancel taskCancelCmd `cmd:"" help:"End tasks for good."`
}

type taskListCmd struct {
	settings.Certs
	queueFlags

	All bool `short:"a" help:"Show the tasks that have finished too."`
}

func (c *taskListCmd) Run(ctx context.Context) error {
	credentials, err := c.Credentials()
	if err != nil {
		return badInput(err)
	}
	var states []scheduler.State
	if !c.All {
		states = []scheduler.State{scheduler.Queued, scheduler.Starting, scheduler.Running}
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "TASK\tKILLS\tNODE\tCONTAINER\tSTATE")
	err = c.remote(credentials).List(ctx, states, func(t scheduler.Task) {
		state := t.State.String()
		if t.State == scheduler.Failed || t.Cancelling {
			state = t.Outcome()
		}
		fmt.Fprintf(table, "%d\t%d\t%s\t%s\t%s\n", t.ID, t.Kills, cmp.Or(t.Node, "-"), cmp.Or(t.Container, t.Last, "-"), state)
	})
	if err != nil {
		return err
	}
	return table.Flush()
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
