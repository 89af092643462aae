package server

import (
	"context"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
	v1 "sublet.example/sublet/proto/sublet/v1"
)

// mayExec lets in operators, and a task's submitter while that is in the task's team. The log never has the command, which may hold a secret.
func (s *Scheduler) mayExec(ctx context.Context, r *v1.ExecRequest) error {
	var team string
	err := s.mayReach(ctx, container.ID(r.GetId()), func(task *queue.Task) bool {
		team = task.Job.Team
		return true
	})
	if err == nil {
		_, _, err = dataService{scheduler: s}.actFor(ctx, team)
		err = coded(err)
	}
	if err == nil && r.GetCreate() != nil {
		s.options.Logger.Info("exec", "container", r.GetId(), "by", callerOf(ctx))
	}
	return err
}
