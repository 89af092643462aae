package server

import (
	"cmp"
	"context"

	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

const defaultDescribed = 20

func (s jobService) DescribeJob(ctx context.Context, m *pb.DescribeJobRequest) (*pb.DescribeJobResponse, error) {
	reply, err := s.scheduler.DescribeJob(ctx, callerOf(ctx), m)
	return reply, coded(err)
}

func (s jobService) DescribeTask(ctx context.Context, m *pb.DescribeTaskRequest) (*pb.DescribeTaskResponse, error) {
	reply, err := s.scheduler.DescribeTask(ctx, callerOf(ctx), queue.TaskID(m.GetId()))
	return reply, coded(err)
}

// DescribeJob returns a listed job with its spec, and a page of its tasks with their attempts.
func (s *Scheduler) DescribeJob(ctx context.Context, who pki.Identity, m *pb.DescribeJobRequest) (*pb.DescribeJobResponse, error) {
	if m.GetPageSize() > queue.MaxDescribed {
		return nil, invalid("page_size", "must be at most %d", queue.MaxDescribed)
	}
	filter, err := filterOf(m.GetId(), m.GetStates())
	if err != nil {
		return nil, err
	}
	job, err := s.GetJob(ctx, who, filter.Job)
	if err != nil {
		return nil, err
	}
	tasks, next, err := s.List(ctx, who, queue.TaskID(m.GetFrom()), cmp.Or(int(m.GetPageSize()), defaultDescribed), filter)
	if err != nil {
		return nil, err
	}
	reply := &pb.DescribeJobResponse{Job: job, Next: uint64(next), SuggestedMemoryBytes: int64(queue.SuggestMemory(job.GetUsage())), Stale: s.stale()}
	reply.Spec, err = s.specFor(who, func(stored *store.Store) (*pb.RedactedSpec, error) { return stored.JobSpec(filter.Job) })
	if err != nil {
		return nil, err
	}
	queue.ShowTerms(reply.GetSpec(), job)
	reply.Tasks, err = s.histories(ctx, tasks...)
	return reply, err
}

// DescribeTask returns a task with its spec and its attempts.
func (s *Scheduler) DescribeTask(ctx context.Context, who pki.Identity, id queue.TaskID) (*pb.DescribeTaskResponse, error) {
	task, err := s.Get(ctx, who, id)
	if err != nil {
		return nil, err
	}
	spec, err := s.specFor(who, func(stored *store.Store) (*pb.RedactedSpec, error) { return stored.TaskSpec(&task) })
	if err != nil {
		return nil, err
	}
	histories, err := s.histories(ctx, task)
	if err != nil {
		return nil, err
	}
	attempts := histories[0].GetAttempts()
	reply := &pb.DescribeTaskResponse{
		Task: histories[0].GetTask(), Spec: spec, Attempts: attempts, SuggestedMemoryBytes: int64(queue.SuggestMemory(queue.SumAttempts(attempts))), Stale: s.stale(),
	}
	if task.State == queue.Queued {
		why, err := s.Explain(ctx, who, id)
		if err != nil {
			return nil, err
		}
		reply.WaitDetail = why.GetDetail()
	}
	if task.Job.Listed {
		reply.Job, err = s.GetJob(ctx, who, task.Job.ID)
		queue.ShowTerms(spec, reply.GetJob())
	}
	return reply, err
}

// specFor reads a spec as a caller may see it. A command line may hold a secret, as output may, so a viewer sees neither.
func (s *Scheduler) specFor(who pki.Identity, read func(*store.Store) (*pb.RedactedSpec, error)) (spec *pb.RedactedSpec, _ error) {
	err := s.replica.read(func(stored *store.Store) (err error) {
		spec, err = read(stored)
		return err
	})
	if err == nil && who.Role == pki.Viewer {
		spec.Fields.Command, spec.Fields.Args = nil, nil
		spec.Missing = cmp.Or(spec.GetMissing(), "a viewer's certificate does not show the command")
	}
	return spec, err
}

// histories takes tasks whose states are stored, so that every attempt that those count is stored too.
func (s *Scheduler) histories(ctx context.Context, tasks ...queue.Task) ([]*pb.TaskHistory, error) {
	histories := make([]*pb.TaskHistory, len(tasks))
	var all []*pb.Attempt
	err := s.replica.read(func(stored *store.Store) error {
		for i := range tasks {
			earlier, err := stored.Attempts(tasks[i].ID)
			if err != nil {
				return err
			}
			histories[i] = &pb.TaskHistory{Task: tasks[i].Message(), Attempts: tasks[i].History(earlier)}
			all = append(all, histories[i].GetAttempts()...)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for _, attempt := range all {
		attempt.Container.Pool = s.options.Client.Pool
	}
	s.live.fill(ctx, all)
	return histories, nil
}
