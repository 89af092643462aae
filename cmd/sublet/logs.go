package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/config"
	"sublet.example/sublet/internal/batch/scheduler"
	"sublet.example/sublet/internal/pki"
)

type logsCmd struct {
	config.Cluster
	queueFlags

	Follow    bool   `short:"f" help:"Go on until it ends."`
	Container bool   `env:"-" help:"Take ID as a container's, although it is a number."`
	Stderr    bool   `env:"-" help:"Show the standard error that a job's task keeps apart."`
	ID        string `arg:"" help:"A task's number, or a container's id."`
}

func (c *logsCmd) Run(ctx context.Context) error {
	if err := apipb.CheckID("ID", container.ID(c.ID)); err != nil {
		return badInput(err)
	}
	credentials, err := c.Credentials()
	if err != nil {
		return badInput(err)
	}
	logs := client.Logs{Brokers: c.outputs(credentials, c.Brokers), ID: container.ID(c.ID), Output: container.Output{Stderr: c.Stderr}}
	ended := false
	if number, err := strconv.ParseUint(c.ID, 10, 64); err == nil && !c.Container {
		remote, id := c.remote(credentials), scheduler.TaskID(number)
		logs.Brokers = client.NewBrokers(c.Scheduler, credentials.ClientTLSFor(pki.Scheduler), nil) // The queue may have the only copy.
		task, err := remote.Wait(ctx, id, 0)
		if err == nil && c.Follow {
			ctx, stop := context.WithCancelCause(ctx)
			defer stop(nil)
			task, err = followTask(ctx, remote, logs.Brokers, id, logs.Output, &attempts{file: os.Stdout, failed: stop})
		}
		if err == nil && task.Last == "" {
			err = fmt.Errorf("task %d has not run: it %s", id, task.Outcome())
		}
		if err != nil || c.Follow {
			return err
		}
		logs.ID, ended = task.Last, task.State.Final()
	}
	if ended {
		err = logs.CopyToEnd(ctx, os.Stdout)
	} else {
		err = logs.Copy(ctx, os.Stdout, c.Follow)
	}
	if logs.Dropped > 0 {
		err = errors.Join(err, fmt.Errorf("the node has dropped %d bytes of this output", logs.Dropped))
	}
	return err
}
