package scheduler

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/mono"
	v1 "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// outputService reads the output of a task's containers for its owner. The brokers know no owners, so they refuse a submitter.
type outputService struct {
	scheduler *Scheduler
	brokers   *client.Brokers
}

func (s outputService) ReadLogs(ctx context.Context, r *v1.ReadLogsRequest) (*v1.ReadLogsResponse, error) {
	t, err := s.scheduler.leading()
	if err != nil {
		return nil, coded(err)
	}
	queue, id := TaskOf(container.ID(r.GetId()))
	tasks, err := t.stored(callerOf(ctx), id)
	if err == nil && (len(tasks) == 0 || queue != s.scheduler.replica.head.Load().GetQueue()) {
		// An owner never changes, so only a refusal needs the word of a quorum.
		_, err = only(nil, t.freshen(ctx, nil, func(mono.Time) {}))
	}
	if err != nil {
		return nil, coded(err)
	}
	reply, err := client.Call(ctx, s.brokers, subletv1connect.SchedulerServiceClient.ReadLogs, r)
	if passed, ok := errors.AsType[*connect.Error](err); ok {
		return nil, connect.NewError(passed.Code(), errors.New(passed.Message())) // Without the broker's headers.
	}
	return reply, err
}
