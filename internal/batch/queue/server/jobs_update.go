package server

import (
	"context"
	"fmt"

	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func (s jobService) UpdateJob(ctx context.Context, m *pb.UpdateJobRequest) (*pb.JobResponse, error) {
	job, err := s.scheduler.UpdateJob(ctx, callerOf(ctx), m)
	return &pb.JobResponse{Job: job, Stale: s.scheduler.stale()}, coded(err)
}

// UpdateJob changes the terms of a listed job, and returns it once that is stored. After ErrStandby or the end of ctx it may have changed.
func (s *Scheduler) UpdateJob(ctx context.Context, who pki.Identity, m *pb.UpdateJobRequest) (*pb.Job, error) {
	if err := queue.CheckUpdate(m); err != nil {
		return nil, err
	}
	if _, err := s.leading(); err != nil {
		return nil, err
	}
	if err := s.replica.checkUpdatable(); err != nil {
		return nil, err
	}
	var refusal error
	job, err := s.onJob(ctx, who, queue.TaskID(m.GetId()), func(c *queue.Core, _ mono.Time, _ queue.TaskID) { refusal = c.UpdateJob(OwnerOf(who), m) })
	if err != nil {
		return nil, err
	}
	return job, refusal
}

// storesRunTimes reports whether every scheduler can read a task's deadline, and what UpdateJob changes. That never turns false.
func (r *replica) storesRunTimes() bool { return r.head.Load().GetFormat() > store.Format3 }

func (r *replica) checkUpdatable() error {
	if !r.storesRunTimes() {
		return fmt.Errorf("%w until every scheduler is of 0.6.0 or later", queue.ErrNoUpdate)
	}
	return nil
}

// leaveOutDeadlines is for a queue whose format has none. After a takeover, each task takes its own from its spec.
func (r *replica) leaveOutDeadlines(tasks []queue.Task) {
	if r.storesRunTimes() {
		return
	}
	for i := range tasks {
		tasks[i].Deadline = 0
	}
}
