package server

import (
	"context"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/mono"
)

// mayWriteInput lets only the certificate that submitted a task write its input. Two writers would garble it, so not even an operator may.
func (s *Scheduler) mayWriteInput(ctx context.Context, of container.ID) error {
	t, err := s.leading()
	if err != nil {
		return coded(err)
	}
	who := callerOf(ctx)
	name, id := queue.TaskOf(of)
	tasks, err := t.stored(who, id)
	if err == nil && (len(tasks) == 0 || tasks[0].Job.Owner != OwnerOf(who) || name != s.replica.head.Load().GetQueue()) {
		// An owner never changes, so only a refusal needs the word of a quorum.
		_, err = only(nil, t.freshen(ctx, nil, func(mono.Time) {}))
	}
	return coded(err)
}
