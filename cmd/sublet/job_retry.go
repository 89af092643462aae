package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	queueclient "sublet.example/sublet/internal/batch/queue/client"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

type jobRetryCmd struct {
	schedulerFlags

	Memory string `env:"-" placeholder:"SIZE" help:"Give the tasks that run again at least this much memory."`
	Key    string `env:"-" help:"Retry only once: a repeat with the same key changes nothing."`
	Wait   bool   `env:"-" help:"Then do as 'job wait' does."`

	Job uint64 `arg:"" help:"The job's id."`
}

func (c *jobRetryCmd) Run(ctx context.Context) error {
	memory, err := optionalBytes("--memory", c.Memory)
	if err != nil {
		return badInput(err)
	}
	remote, err := c.connect()
	if err != nil {
		return err
	}
	request := &pb.RetryJobRequest{Id: c.Job, Key: cmp.Or(c.Key, rand.Text()), MemoryBytes: memory}
	reply, err := queueclient.Add(ctx, remote, queueclient.API.RetryJob, request)
	switch {
	case errors.Is(err, queueclient.ErrMayBeAdded):
		return fmt.Errorf("retry job %d: %w, so try again with --key %s", c.Job, err, request.GetKey())
	case connect.CodeOf(err) == connect.CodeInvalidArgument:
		return badInput(fmt.Errorf("retry job %d: %w", c.Job, err))
	case err != nil:
		return fmt.Errorf("retry job %d: %w", c.Job, err)
	}
	fmt.Println(progress(reply.GetJob()))
	if len(reply.GetWaiting()) > 0 {
		fmt.Println("these jobs wait for it:", strings.Trim(fmt.Sprint(reply.GetWaiting()), "[]"))
	}
	if !c.Wait {
		return nil
	}
	return awaitSuccess(ctx, remote, c.Job)
}
