package server

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// jobFor returns a stored job that a caller may see, or ErrNoJob.
func jobFor(s *store.Store, who pki.Identity, id queue.TaskID) (*pb.Job, error) {
	row, err := s.Job(id)
	if scope := scopeOf(who); err == nil && scope != "" && scope != row.GetJob().GetOwner() {
		return nil, queue.ErrNoJob
	}
	return row.GetJob(), err
}

// GetJob returns a listed job.
func (s *Scheduler) GetJob(ctx context.Context, who pki.Identity, id queue.TaskID) (*pb.Job, error) {
	return s.onJob(ctx, who, id, func(*queue.Core, mono.Time, queue.TaskID) {})
}

// CancelJob cancels each task of a listed job, and returns it.
func (s *Scheduler) CancelJob(ctx context.Context, who pki.Identity, id queue.TaskID) (*pb.Job, error) {
	for taken := false; ; {
		var busy bool
		job, err := s.onJob(ctx, who, id, func(c *queue.Core, now mono.Time, id queue.TaskID) {
			if !taken || c.BeingCancelled(id) { // A new term has yet to take it up.
				taken = c.Job(id) != nil
				c.CancelJob(now, id)
			}
			busy = c.Busy(id)
		})
		if err == nil && queue.JobIsFinal(job) {
			err = s.cancelForGood(ctx, who, id)
		}
		if revived := !taken && !queue.JobIsFinal(job); err != nil || !busy && !revived {
			return job, err
		}
	}
}

// onJob runs f if the caller may see a job, and returns the job once all that it shows is stored.
func (s *Scheduler) onJob(ctx context.Context, who pki.Identity, id queue.TaskID, f func(*queue.Core, mono.Time, queue.TaskID)) (job *pb.Job, _ error) {
	t, err := s.leading()
	if err != nil {
		return nil, err
	}
	load := func(s *store.Store) (err error) {
		job, err = jobFor(s, who, id)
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
	if err == nil {
		t.addEstimates(job)
	}
	return job, err
}

// ListJobs returns a page of jobs, newest first.
func (s *Scheduler) ListJobs(ctx context.Context, who pki.Identity, m *pb.ListJobsRequest) (*pb.ListJobsResponse, error) {
	if m.GetPageSize() > queue.MaxPage {
		return nil, &apipb.FieldError{Field: "page_size", Problem: fmt.Sprint("must be at most ", queue.MaxPage)}
	}
	for i, state := range m.GetStates() {
		if state < pb.JobState_JOB_STATE_WAITING || state > pb.JobState_JOB_STATE_CANCELLED {
			return nil, &apipb.FieldError{Field: fmt.Sprintf("states[%d]", i), Problem: "is not a state"}
		}
	}
	t, err := s.leading()
	if err != nil {
		return nil, err
	}
	reply := &pb.ListJobsResponse{Stale: s.stale()}
	err = s.replica.read(func(s *store.Store) (err error) {
		reply.Jobs, reply.Next, err = s.ListJobs(m, cmp.Or(int(m.GetPageSize()), defaultPage), scopeOf(who))
		return err
	})
	if err != nil {
		return nil, err
	}
	err = t.durably(ctx, func(mono.Time) { // Only the Core knows how many tasks are running.
		for i, stored := range reply.GetJobs() {
			if live := t.core.Job(queue.TaskID(stored.GetId())); live.GetState() == stored.GetState() {
				reply.Jobs[i] = live
			}
		}
	})
	t.addEstimates(reply.GetJobs()...)
	return reply, err
}

// Explain returns a task, and why it waits if it does.
func (s *Scheduler) Explain(ctx context.Context, who pki.Identity, id queue.TaskID) (*pb.ExplainTaskResponse, error) {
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
	wait := m.GetWait().AsDuration()
	if wait < 0 || wait > maxWait {
		return nil, invalid("wait", "must be from 0 to %v", maxWait)
	}
	job, err := s.scheduler.WaitForJob(ctx, callerOf(ctx), queue.TaskID(m.GetId()), wait)
	return &pb.JobResponse{Job: job, Stale: s.scheduler.stale(), Waited: wait > 0}, coded(err)
}

func (s jobService) CancelJob(ctx context.Context, m *pb.CancelJobRequest) (*pb.JobResponse, error) {
	job, err := s.scheduler.CancelJob(ctx, callerOf(ctx), queue.TaskID(m.GetId()))
	return &pb.JobResponse{Job: job, Stale: s.scheduler.stale()}, coded(err)
}

func (s jobService) ListJobs(ctx context.Context, m *pb.ListJobsRequest) (*pb.ListJobsResponse, error) {
	reply, err := s.scheduler.ListJobs(ctx, callerOf(ctx), m)
	return reply, coded(err)
}

func (s jobService) ExplainTask(ctx context.Context, m *pb.ExplainTaskRequest) (*pb.ExplainTaskResponse, error) {
	reply, err := s.scheduler.Explain(ctx, callerOf(ctx), queue.TaskID(m.GetId()))
	return reply, coded(err)
}

func (s jobService) GetUsage(ctx context.Context, m *pb.GetUsageRequest) (*pb.GetUsageResponse, error) {
	reply, err := s.scheduler.Usage(ctx, callerOf(ctx), m)
	if err == nil {
		reply.Stale, reply.Pool = s.scheduler.stale(), s.scheduler.options.Client.Pool
	}
	return reply, coded(err)
}

// Usage sums up what the containers that have ended took.
func (s *Scheduler) Usage(ctx context.Context, who pki.Identity, m *pb.GetUsageRequest) (reply *pb.GetUsageResponse, _ error) {
	t, err := s.leading()
	if err != nil {
		return nil, err
	}
	team := m.GetTeam()
	var refusal error
	err = t.durably(ctx, func(mono.Time) {
		if scopeOf(who) != "" {
			team, refusal = t.core.ActingTeam(OwnerOf(who), team)
		}
	})
	if err := cmp.Or(err, refusal); err != nil {
		return nil, err
	}
	err = s.replica.read(func(s *store.Store) (err error) {
		if m.GetLast() != nil {
			reply, err = s.LatestUsage(m, team, time.Now())
		} else {
			reply, err = s.Usage(m, team)
		}
		return err
	})
	return reply, err
}
