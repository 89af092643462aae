package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// SubmitJob adds a listed job, and returns it once it is stored. After ErrStandby or the end of ctx it may have been added.
func (s *Scheduler) SubmitJob(ctx context.Context, who pki.Identity, m *pb.SubmitJobRequest) (*pb.Job, error) {
	t, err := s.leading()
	if err != nil {
		return nil, err
	}
	weight := int64(min(maxSubmitting, queue.WeightOf(m)))
	if err := s.submitting.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	defer s.submitting.Release(weight)
	j, err := queue.CheckJob(m)
	if err != nil {
		return nil, err
	}
	row, err := j.Row(OwnerOf(who))
	if err != nil {
		return nil, err
	}
	release, err := t.keys.claim(ctx, []queue.Submission{{Key: m.GetKey(), Scope: row.GetKey().GetScope()}})
	if err != nil {
		return nil, err
	}
	defer release()
	for {
		// A caller that gives up must not free its share of the bound, or its key, early.
		id, err := t.addJob(context.WithoutCancel(ctx), who, j, row)
		if err == nil {
			return s.GetJob(ctx, who, id)
		} else if !errors.Is(err, queue.ErrUnsettled) {
			return nil, err
		}
	}
}

// addJob gives the Core a job, unless its key names one. Even a refusal waits for a save, since only a leader's counts.
func (t *term) addJob(ctx context.Context, who pki.Identity, j *queue.CheckedJob, row *pb.JobRow) (id queue.TaskID, _ error) {
	var after []*pb.Job
	refusal := t.replica.read(func(s *store.Store) (err error) {
		if id, err = s.KeyedJob(row); id == 0 && err == nil {
			after, err = jobsToWaitFor(s, who, j.After())
		}
		return err
	})
	if id == 0 && refusal == nil {
		refusal = t.checkDisk(j.Size())
	}
	if id == 0 && refusal == nil {
		refusal = t.checkNeeds(ctx, OwnerOf(who), j.Needs())
	}
	var busy bool
	err := t.withIDs(ctx, j.Tasks()*oneIf(id == 0 && refusal == nil), func(now mono.Time) {
		id, refusal = t.core.AdmitJob(now, j, row, after)
		busy = t.core.Busy(id)
	})
	for busy && err == nil {
		err = t.durably(ctx, func(mono.Time) { busy = t.core.Busy(id) })
	}
	return id, cmp.Or(err, refusal)
}

func jobsToWaitFor(s *store.Store, who pki.Identity, ids []uint64) (jobs []*pb.Job, _ error) {
	for _, id := range ids {
		job, err := jobFor(s, who, queue.TaskID(id))
		if err != nil {
			return nil, fmt.Errorf("after: job %d: %w", id, err)
		}
		jobs = append(jobs, job)
	}
	return jobs, nil
}
