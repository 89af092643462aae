package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"

	"connectrpc.com/connect"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/config"
	"sublet.example/sublet/internal/batch/queue"
	queueclient "sublet.example/sublet/internal/batch/queue/client"
)

type logsCmd struct {
	config.Cluster
	queueFlags

	Follow    bool   `short:"f" help:"Go on until it ends."`
	Container bool   `env:"-" help:"Take ID as a container's, although it is a number."`
	Stderr    bool   `env:"-" help:"Show only its standard error, on standard output."`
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
	remote := c.remote(credentials)
	number, notANumber := strconv.ParseUint(c.ID, 10, 64)
	if notANumber == nil && !c.Container {
		return c.ofTask(ctx, remote, queue.TaskID(number))
	}
	logs := &client.Logs{Brokers: liveOutputs(credentials, remote, c.Brokers), ID: container.ID(c.ID), Output: container.Output{Stderr: c.Stderr}}
	err = logs.Copy(ctx, interruptible{ctx, os.Stdout}, false) // A wrong address, or a node that is gone, shows at once.
	if err == nil && c.Follow {
		logs.Patience, logs.Waiting = client.RestartPatience, notifyWaiting
		err = logs.Copy(ctx, interruptible{ctx, os.Stdout}, true)
	}
	return errors.Join(err, dropped(logs))
}

func (c *logsCmd) ofTask(ctx context.Context, remote *queueclient.Remote, id queue.TaskID) error {
	from := &remote.Logs // The queue may have the only copy.
	task, err := remote.Wait(ctx, id, 0)
	if err != nil {
		return err
	}
	// A task of run shows both streams, as run would. A job's shows one, as 'job logs' does.
	both := false
	if !c.Stderr {
		_, err := getJob(ctx, remote, uint64(task.Job.ID))
		if both = connect.CodeOf(err) == connect.CodeNotFound; err != nil && !both {
			return err
		}
	}
	if c.Follow {
		ctx, stop := context.WithCancelCause(ctx)
		defer stop(nil)
		to := attachToOwnStreams(from, both, stop)
		to.Streams[0].From.Stderr = c.Stderr
		task, err = followTask(ctx, remote, id, to)
	}
	switch {
	case err == nil && !hasRun(&task):
		return fmt.Errorf("task %d has not run: it %s", id, task.Outcome())
	case err != nil || c.Follow:
		return err
	}
	err = copyWhole(ctx, interruptible{ctx, os.Stdout}, outputOf(from, &task, container.Output{Stderr: c.Stderr}), task.State.Final())
	if err != nil || !both {
		return err
	}
	return copyWhole(ctx, interruptible{ctx, os.Stderr}, outputOf(from, &task, container.Output{Stderr: true}), task.State.Final())
}
