package server

import (
	"cmp"
	"context"
	"errors"
	"time"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

const (
	// settlePause is the wait between looks at jobs that are still being cancelled or revived.
	settlePause = 20 * time.Millisecond
	// maxWaiting bounds RetryJobResponse.waiting.
	maxWaiting = 1000
)

func (s jobService) RetryJob(ctx context.Context, m *pb.RetryJobRequest) (*pb.RetryJobResponse, error) {
	reply, err := s.scheduler.RetryJob(ctx, callerOf(ctx), m)
	return reply, coded(err)
}

// RetryJob queues a job's unsuccessful tasks again, and returns once they and the jobs that it revives are stored.
// After ErrStandby or the end of ctx it may have begun, and then goes on.
func (s *Scheduler) RetryJob(ctx context.Context, who pki.Identity, m *pb.RetryJobRequest) (*pb.RetryJobResponse, error) {
	if err := queue.CheckRetry(m); err != nil {
		return nil, err
	}
	t, err := s.leading()
	if err != nil {
		return nil, err
	}
	if err := t.await(ctx, t.marked); err != nil { // A retry erases the time by which those tasks are known.
		return nil, err
	}
	id := queue.TaskID(m.GetId())
	err = t.withStoredJob(ctx, who, m, func(_ mono.Time, stored *queue.StoredJob) error { return t.core.RetryJob(stored, m, scopeOf(who)) })
	signal(t.revivals)
	reply := new(pb.RetryJobResponse)
	for busy := true; busy && err == nil; {
		err = t.durably(ctx, func(mono.Time) {
			busy = t.core.Reviving(id)
			if !busy {
				reply.Waiting = t.core.Waiting(id, scopeOf(who), maxWaiting)
			}
		})
		if busy && err == nil {
			err = mono.Sleep(ctx, settlePause)
		}
	}
	if err != nil {
		return nil, err
	}
	reply.Stale = s.stale()
	reply.Job, err = s.GetJob(ctx, who, id)
	return reply, err
}

// withStoredJob runs f on the Core with a job that the caller may see, until that is not ErrUnsettled, and returns once all is stored.
func (t *term) withStoredJob(ctx context.Context, who pki.Identity, m *pb.RetryJobRequest, f func(mono.Time, *queue.StoredJob) error) error {
	for {
		var stored *queue.StoredJob
		var refusal error
		err := t.withFinalJobs(func(s *store.Store) error {
			stored, refusal = queue.ReadRetry(s, m)
			return nil
		}, func(now mono.Time) {
			switch {
			case refusal != nil:
			case !sees(who, stored.Row.GetJob().GetOwner()):
				refusal = queue.ErrNoJob
			default:
				refusal = f(now, stored)
			}
		})
		if err := cmp.Or(err, refusal); !errors.Is(err, queue.ErrUnsettled) {
			return err
		}
		if err := mono.Sleep(ctx, settlePause); err != nil {
			return err
		}
	}
}

// withFinalJobs reads the store, and then runs f as durably does. No final job changes in between.
func (t *term) withFinalJobs(read func(*store.Store) error, f func(mono.Time)) error {
	t.finalJobs.Lock()
	defer t.finalJobs.Unlock()
	if err := t.replica.read(read); err != nil {
		return err
	}
	return t.durably(context.WithoutCancel(t.ctx), f) // A caller that gives up must not let the next one read before this is stored.
}

// dismissUnmarked marks the tasks that a leader of 0.4.0 cancelled by their ids.
func (t *term) dismissUnmarked() error {
	var tasks []queue.Task
	t.finalJobs.Lock()
	err := t.replica.read(func(s *store.Store) (err error) {
		tasks, err = queue.ReadUnmarked(s, t.wasOlder)
		return err
	})
	t.finalJobs.Unlock()
	if err != nil {
		return t.readFailed(err)
	}
	for len(tasks) > 0 && t.ctx.Err() == nil {
		switch err := t.dismiss(tasks[0].ID); {
		case errors.Is(err, ErrStandby):
			_ = mono.Sleep(t.ctx, settlePause) // The loop sees the term's end.
		case err != nil && !errors.Is(err, queue.ErrNotFound):
			return t.readFailed(err)
		default:
			tasks = tasks[1:]
		}
	}
	if len(tasks) == 0 {
		close(t.marked)
		signal(t.urgent) // For the change of format.
	}
	return nil
}

// readFailed returns why a term ends that could not read the store.
func (t *term) readFailed(err error) error {
	if t.leads() {
		return t.options.damaged(err)
	}
	return errDeposed
}

// keepReviving reads the final tasks and jobs that the Core is to revive.
func (t *term) keepReviving() error {
	if err := t.dismissUnmarked(); err != nil {
		return err
	}
	var revivals []*queue.Revival
	signal(t.revivals) // An earlier leader may have left some.
	for t.ctx.Err() == nil {
		if len(revivals) == 0 {
			select {
			case <-t.revivals:
			case <-t.ctx.Done():
				return nil
			}
		}
		var stuck bool
		err := t.withFinalJobs(func(s *store.Store) (err error) {
			revivals, err = queue.ReadRevivals(s, revivals)
			return err
		}, func(now mono.Time) {
			stuck = len(revivals) > 0 && !t.core.Revive(now, revivals)
			revivals = t.core.Revivals()
		})
		switch {
		case errors.Is(err, ErrStandby): // A lone scheduler may get its pool back.
			revivals, stuck = nil, true
			signal(t.revivals)
		case err != nil:
			return t.readFailed(err)
		}
		if stuck {
			_ = mono.Sleep(t.ctx, settlePause) // The loop sees the term's end.
		}
	}
	return context.Cause(t.ctx)
}

// keepRepeatingCancels reads the final tasks whose cancels the Core has found in the ledger. Each Ready wakes it while any is left.
func (t *term) keepRepeatingCancels() error {
	for {
		select {
		case <-t.cancels:
		case <-t.ctx.Done():
			return nil
		}
		var tasks []queue.CancelledTask
		t.client.Do(func(mono.Time, *session.Core) { tasks = t.core.FinalCancels() })
		err := t.withFinalJobs(func(s *store.Store) (err error) {
			tasks, err = queue.ReadCancelled(s, tasks)
			return err
		}, func(now mono.Time) { t.core.RepeatCancels(now, tasks) })
		if err != nil && !errors.Is(err, ErrStandby) {
			return t.readFailed(err)
		}
	}
}

// cancelForGood follows CancelJob, for a job that was final by then, so that no retry revives it.
func (s *Scheduler) cancelForGood(ctx context.Context, who pki.Identity, id queue.TaskID) error {
	t, err := s.leading()
	if err != nil {
		return err
	}
	var row *pb.JobRow
	err = s.replica.read(func(s *store.Store) (err error) {
		row, err = s.Job(id)
		return err
	})
	if err != nil || !row.GetKeepsSpecs() {
		return err
	}
	return t.withStoredJob(ctx, who, &pb.RetryJobRequest{Id: uint64(id)}, func(now mono.Time, stored *queue.StoredJob) error {
		switch {
		case t.core.Job(id) != nil:
			t.core.CancelJob(now, id)
		case !queue.JobIsFinal(stored.Row.GetJob()):
			return queue.ErrUnsettled
		default:
			t.core.DropSpecs(stored.Row)
		}
		return nil
	})
}

// dismiss follows Cancel, for a task that was final by then, so that no retry of another job revives it.
func (t *term) dismiss(id queue.TaskID) error {
	for {
		var stored queue.Task
		var refusal error
		err := t.withFinalJobs(func(s *store.Store) (err error) {
			stored, err = s.Get(id)
			return err
		}, func(now mono.Time) { refusal = t.core.Dismiss(now, stored) })
		if err := cmp.Or(err, refusal); !errors.Is(err, queue.ErrUnsettled) {
			return err
		}
	}
}
