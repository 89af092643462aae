package server

import (
	"context"
	"errors"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/gctune"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/store"
	v1 "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// outputService reads the output of a task's containers for its owner: from the queue, or else through the brokers, which
// know no owners, and so refuse a submitter.
type outputService struct{ scheduler *Scheduler }

func (s outputService) ReadLogs(ctx context.Context, r *v1.ReadLogsRequest) (*v1.ReadLogsResponse, error) {
	task, err := s.scheduler.reach(ctx, container.ID(r.GetId()), anyTask)
	var reply *v1.ReadLogsResponse
	defer func() { gctune.NoteMessage(len(reply.GetData())) }()
	if err == nil {
		err = s.scheduler.replica.read(func(s *store.Store) (err error) {
			if err := suitReadToJob(ctx, s, &task, r); err != nil {
				return err
			}
			reply, err = s.ReadOutput(task.ID, r)
			return err
		})
	}
	if _, refused := errors.AsType[*connect.Error](err); refused || reply != nil {
		return reply, err
	} else if err != nil {
		return nil, coded(err)
	}
	if task.Last == container.ID(r.GetId()) {
		r.Node = task.Node
	}
	reply, err = client.Call(ctx, s.scheduler.outputs(), subletv1connect.SchedulerServiceClient.ReadLogs, r)
	if passed, ok := errors.AsType[*connect.Error](err); ok {
		return nil, connect.NewError(passed.Code(), errors.New(passed.Message())) // Without the broker's headers.
	}
	return reply, err
}

var errCountsFromZero = errors.New("this job's indexes don't start at 0, and a command of 0.3.0 would give its results the wrong ones: upgrade it. Another Go program must set limit")

// suitReadToJob is for a job and a reader of which one is of 0.3.0.
func suitReadToJob(ctx context.Context, s *store.Store, task *queue.Task, r *v1.ReadLogsRequest) error {
	call, _ := connect.CallInfoForHandlerContext(ctx)
	oldReader := r.GetLimit() == 0 && call != nil && strings.HasPrefix(call.RequestHeader().Get("User-Agent"), "connect-go/") // Later ones always set a limit.
	oldName := r.GetFile() != "" && queue.HasPlainOutputs(task.Job.ID)
	if !task.Job.Listed || !oldReader && !oldName {
		return nil
	}
	row, err := s.Job(task.Job.ID)
	job := row.GetJob()
	if oldReader && job.GetFirstIndex() != 0 {
		return connect.NewError(connect.CodeFailedPrecondition, errCountsFromZero)
	}
	filled := slices.Index(queue.OutputsOf(job.GetOutputs(), uint64(queue.IndexOf(job, task.ID))), r.GetFile())
	if oldName && filled >= 0 && !slices.Contains(job.GetOutputs(), r.GetFile()) {
		r.File = job.GetOutputs()[filled]
	}
	return err
}
