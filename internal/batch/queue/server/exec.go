package server

import (
	"context"

	"sublet.example/sublet/container"
	v1 "sublet.example/sublet/proto/sublet/v1"
)

// mayExec lets in operators, and a task's submitter while that is in the task's team. The log never has the command, which may hold a secret.
func (s *Scheduler) mayExec(ctx context.Context, r *v1.ExecRequest) error {
	err := s.mayReach(ctx, container.ID(r.GetId()), anyTask)
	if err == nil && r.GetCreate() != nil {
		s.options.Logger.Info("exec", "container", r.GetId(), "by", callerOf(ctx))
	}
	return err
}
