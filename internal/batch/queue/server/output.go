package server

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/gctune"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/mono"
	v1 "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// outputService reads the output of a task's containers for its owner: from the queue, or else through the brokers, which
// know no owners, and so refuse a submitter.
type outputService struct{ scheduler *Scheduler }

func (s outputService) ReadLogs(ctx context.Context, r *v1.ReadLogsRequest) (*v1.ReadLogsResponse, error) {
	t, err := s.scheduler.leading()
	if err != nil {
		return nil, coded(err)
	}
	name, id := queue.TaskOf(container.ID(r.GetId()))
	tasks, err := t.stored(callerOf(ctx), id)
	if err == nil && (len(tasks) == 0 || name != s.scheduler.replica.head.Load().GetQueue()) {
		// An owner never changes, so only a refusal needs the word of a quorum.
		_, err = only(nil, t.freshen(ctx, nil, func(mono.Time) {}))
	}
	var reply *v1.ReadLogsResponse
	defer func() { gctune.NoteMessage(len(reply.GetData())) }()
	if err == nil {
		err = s.scheduler.replica.read(func(s *store.Store) (err error) {
			reply, err = s.ReadOutput(id, r)
			return err
		})
	}
	if _, refused := errors.AsType[*connect.Error](err); refused || reply != nil {
		return reply, err
	} else if err != nil {
		return nil, coded(err)
	}
	if len(tasks) > 0 && tasks[0].Last == container.ID(r.GetId()) {
		r.Node = tasks[0].Node
	}
	reply, err = client.Call(ctx, s.scheduler.outputs(), subletv1connect.SchedulerServiceClient.ReadLogs, r)
	if passed, ok := errors.AsType[*connect.Error](err); ok {
		return nil, connect.NewError(passed.Code(), errors.New(passed.Message())) // Without the broker's headers.
	}
	return reply, err
}
