package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"sublet.example/sublet/internal/batch/queue"
	queueclient "sublet.example/sublet/internal/batch/queue/client"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

type jobUpdateCmd struct {
	schedulerFlags

	Priority *int32         `env:"-" placeholder:"N" help:"Its new priority. Higher goes first, and is reclaimed last."`
	Deadline *time.Duration `env:"-" placeholder:"DURATION" help:"Kill each task that starts from now on after running for this long. 0 means no limit."`
	FinishBy *string        `env:"-" placeholder:"WHEN" help:"When it should be done, as for 'job submit', or 'none'."`

	Job uint64 `arg:"" help:"The job's id."`
}

func (c *jobUpdateCmd) request() (*pb.UpdateJobRequest, error) {
	if c.Priority == nil && c.Deadline == nil && c.FinishBy == nil {
		return nil, errors.New("give --priority, --deadline or --finish-by")
	}
	m := &pb.UpdateJobRequest{Id: c.Job, Priority: c.Priority, ClearFinishBy: c.FinishBy != nil && *c.FinishBy == "none"}
	if c.Deadline != nil {
		m.Deadline = durationpb.New(*c.Deadline)
	}
	if c.FinishBy != nil && !m.GetClearFinishBy() {
		at, err := parseFinishBy(*c.FinishBy, time.Now())
		if err != nil {
			return nil, err
		}
		m.FinishBy = timestamppb.New(at)
	}
	return m, byFlag(queue.CheckUpdate(m))
}

func (c *jobUpdateCmd) Run(ctx context.Context) error {
	request, err := c.request()
	if err != nil {
		return badInput(err)
	}
	remote, err := c.connect()
	if err != nil {
		return err
	}
	reply, err := ask(ctx, remote, queueclient.API.UpdateJob, request)
	if err != nil {
		return fmt.Errorf("update job %d: %w", c.Job, err)
	}
	fmt.Println(progress(reply.GetJob()))
	return nil
}
