package server

import (
	"context"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/mono"
)

// mayWriteInput lets only the certificate that submitted a task write its input. Two writers would garble it, so not even an operator may.
func (s *Scheduler) mayWriteInput(ctx context.Context, of container.ID) error {
	return s.mayReach(ctx, of, func(task *queue.Task) bool { return task.Job.Owner == OwnerOf(callerOf(ctx)) })
}

// mayReach is [Scheduler.reach] for a call that is passed on.
func (s *Scheduler) mayReach(ctx context.Context, of container.ID, also func(*queue.Task) bool) error {
	_, err := s.reach(ctx, of, also)
	return coded(err)
}

func anyTask(*queue.Task) bool { return true }

// reach is the only way to a container's input, output and files. It returns the task, if that is one that the caller may see, of a team
// that the caller has not left, and also passes a test.
func (s *Scheduler) reach(ctx context.Context, of container.ID, also func(*queue.Task) bool) (queue.Task, error) {
	t, err := s.leading()
	if err != nil {
		return queue.Task{}, err
	}
	name, id := queue.TaskOf(of)
	tasks, err := t.stored(callerOf(ctx), id)
	switch scope := scopeOf(callerOf(ctx)); {
	case err != nil:
	case len(tasks) == 0 || !also(&tasks[0]) || name != s.replica.head.Load().GetQueue():
		// An owner never changes, so only a refusal needs the word of a quorum.
		return only(nil, t.freshen(ctx, nil, func(mono.Time) {}))
	case scope != "":
		err = t.use(func(mono.Time) error { return t.core.CheckReach(scope, tasks[0].Job.Team) })
	}
	return only(tasks, err)
}
