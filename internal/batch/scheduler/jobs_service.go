package scheduler

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// The errors of the calls for jobs. Nothing was changed.
var (
	ErrNoJob       = errors.New("no such job: it finished more than 7 days ago, is another submitter's, or was not submitted as a job")
	ErrJobKeyTaken = errors.New("the key names another job")
)

// jobFor returns a stored job that a caller may see, or ErrNoJob.
func (s *store) jobFor(who pki.Identity, id TaskID) (*pb.Job, error) {
	row, err := s.job(id)
	if scope := scopeOf(who); err == nil && scope != "" && scope != row.GetJob().GetOwner() {
		return nil, ErrNoJob
	}
	return row.GetJob(), err
}

// GetJob returns a listed job.
func (s *Scheduler) GetJob(ctx context.Context, who pki.Identity, id TaskID) (*pb.Job, error) {
	return s.onJob(ctx, who, id, func(*Core, mono.Time, TaskID) {})
}

// CancelJob cancels each task of a listed job, and returns it.
func (s *Scheduler) CancelJob(ctx context.Context, who pki.Identity, id TaskID) (*pb.Job, error) {
	for first := true; ; first = false {
		var busy bool
		job, err := s.onJob(ctx, who, id, func(c *Core, now mono.Time, id TaskID) {
			if first || c.open[id] != nil && c.open[id].row.GetCancelling() { // A new term has yet to take it up.
				c.CancelJob(now, id)
			}
			busy = c.Busy(id)
		})
		if err != nil || !busy {
			return job, err
		}
	}
}

// onJob runs f if the caller may see a job, and returns the job once all that it shows is stored.
func (s *Scheduler) onJob(ctx context.Context, who pki.Identity, id TaskID, f func(*Core, mono.Time, TaskID)) (job *pb.Job, _ error) {
	t, err := s.leading()
	if err != nil {
		return nil, err
	}
	load := func(s *store) (err error) {
		job, err = s.jobFor(who, id)
		return err
	}
	refusal := s.replica.read(load)
	err = t.durably(ctx, func(now mono.Time) {
		if refusal == nil {
			f(t.core, now, id)
			job = t.core.Job(id)
		}
	})
	if err = cmp.Or(err, refusal); err == nil && job == nil {
		err = s.replica.read(load)
	}
	return job, err
}

// ListJobs returns a page of jobs, newest first.
func (s *Scheduler) ListJobs(ctx context.Context, who pki.Identity, m *pb.ListJobsRequest) (*pb.ListJobsResponse, error) {
	if m.GetPageSize() > maxPage {
		return nil, badField("page_size", "must be at most %d", maxPage)
	}
	for i, state := range m.GetStates() {
		if state < pb.JobState_JOB_STATE_WAITING || state > pb.JobState_JOB_STATE_CANCELLED {
			return nil, badField(fmt.Sprintf("states[%d]", i), "is not a state")
		}
	}
	t, err := s.leading()
	if err != nil {
		return nil, err
	}
	reply := &pb.ListJobsResponse{Stale: s.stale()}
	err = s.replica.read(func(s *store) (err error) {
		reply.Jobs, reply.Next, err = s.listJobs(m, cmp.Or(int(m.GetPageSize()), defaultPage), scopeOf(who))
		return err
	})
	if err != nil {
		return nil, err
	}
	return reply, t.durably(ctx, func(mono.Time) { // Only the Core knows how many tasks are running.
		for i, stored := range reply.GetJobs() {
			if live := t.core.Job(TaskID(stored.GetId())); live.GetState() == stored.GetState() {
				reply.Jobs[i] = live
			}
		}
	})
}

// Explain returns a task, and why it waits if it does.
func (s *Scheduler) Explain(ctx context.Context, who pki.Identity, id TaskID) (*pb.ExplainTaskResponse, error) {
	t, err := s.leading()
	if err != nil {
		return nil, err
	}
	reply := &pb.ExplainTaskResponse{Stale: s.stale()}
	tasks, err := t.stored(who, id)
	if err == nil {
		err = t.freshen(ctx, tasks, func(now mono.Time) { reply.Reason, reply.Detail = t.core.Explain(now, id) })
	}
	task, err := only(tasks, err)
	if err != nil {
		return nil, err
	}
	reply.Task = task.Message()
	return reply, nil
}

// jobService is a Scheduler's API for jobs.
type jobService struct{ scheduler *Scheduler }

func (s jobService) SubmitJob(ctx context.Context, m *pb.SubmitJobRequest) (*pb.JobResponse, error) {
	job, err := s.scheduler.SubmitJob(ctx, callerOf(ctx), m)
	return &pb.JobResponse{Job: job, Stale: s.scheduler.stale()}, coded(err)
}

func (s jobService) GetJob(ctx context.Context, m *pb.GetJobRequest) (*pb.JobResponse, error) {
	job, err := s.scheduler.GetJob(ctx, callerOf(ctx), TaskID(m.GetId()))
	return &pb.JobResponse{Job: job, Stale: s.scheduler.stale()}, coded(err)
}

func (s jobService) CancelJob(ctx context.Context, m *pb.CancelJobRequest) (*pb.JobResponse, error) {
	job, err := s.scheduler.CancelJob(ctx, callerOf(ctx), TaskID(m.GetId()))
	return &pb.JobResponse{Job: job, Stale: s.scheduler.stale()}, coded(err)
}

func (s jobService) ListJobs(ctx context.Context, m *pb.ListJobsRequest) (*pb.ListJobsResponse, error) {
	reply, err := s.scheduler.ListJobs(ctx, callerOf(ctx), m)
	return reply, coded(err)
}

func (s jobService) ExplainTask(ctx context.Context, m *pb.ExplainTaskRequest) (*pb.ExplainTaskResponse, error) {
	reply, err := s.scheduler.Explain(ctx, callerOf(ctx), TaskID(m.GetId()))
	return reply, coded(err)
}

func (s jobService) GetUsage(ctx context.Context, m *pb.GetUsageRequest) (*pb.GetUsageResponse, error) {
	reply, err := s.scheduler.Usage(ctx, callerOf(ctx), m)
	if err == nil {
		reply.Stale = s.scheduler.stale()
	}
	return reply, coded(err)
}
