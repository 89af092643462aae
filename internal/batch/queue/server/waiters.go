package server

import (
	"context"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// waiters are the calls that wait for news, by the id of a task or a job.
type waiters map[queue.TaskID][]*waiter

type waiter struct {
	forJob bool
	known  *container.ID // If it is set, any other container of the task is news too.
	done   chan struct{} // Closed once the news is stored.
}

func (w *waiter) wants(task *queue.Task) bool {
	return !w.forJob && (task.State.Final() || w.known != nil && *w.known != task.Last)
}

func (all waiters) release(id queue.TaskID, which func(*waiter) bool) {
	if all[id] == nil {
		return
	}
	all[id] = slices.DeleteFunc(all[id], func(w *waiter) bool {
		released := which(w)
		if released {
			close(w.done)
		}
		return released
	})
	if len(all[id]) == 0 {
		delete(all, id)
	}
}

func (t *term) wakeWaiters(saved *queue.Changes) {
	for i := 0; i < len(saved.Tasks) && len(t.waiters) > 0; i++ {
		task := &saved.Tasks[i]
		t.waiters.release(task.ID, func(w *waiter) bool { return w.wants(task) })
	}
	for _, row := range saved.Jobs {
		if job := row.GetJob(); queue.JobIsFinal(job) {
			t.waiters.release(queue.TaskID(job.GetId()), func(w *waiter) bool { return w.forJob })
		}
	}
}

// saveForWaiters has new states stored at once, and not at the next tick, while any caller waits for one. It needs the client's lock.
func (t *term) saveForWaiters() {
	if len(t.waiters) > 0 && t.core.HasUnsavedStates() {
		signal(t.urgent)
	}
}

// awaitNews returns once w's news is stored, or at the timeout. pending says whether that news is still to come.
func (s *Scheduler) awaitNews(ctx context.Context, id queue.TaskID, w *waiter, timeout time.Duration, pending func(*queue.Core) bool) error {
	t, err := s.leading()
	if err != nil || timeout == 0 {
		return err
	}
	err = t.use(func(mono.Time) error {
		if pending(t.core) {
			w.done, t.waiters[id] = make(chan struct{}), append(t.waiters[id], w)
		}
		return nil
	})
	if err != nil || w.done == nil {
		return err
	}
	waiting, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if t.await(waiting, w.done) != nil { // The read that follows tells how things stand.
		t.WithCore(func(mono.Time, *queue.Core) { t.waiters.release(id, func(other *waiter) bool { return other == w }) })
	}
	return nil
}

func sees(who pki.Identity, owner string) bool { return scopeOf(who) == "" || scopeOf(who) == owner }

// Wait returns a task as soon as it is final, or as it is at the timeout.
func (s *Scheduler) Wait(ctx context.Context, who pki.Identity, id queue.TaskID, timeout time.Duration) (queue.Task, error) {
	return s.waitForTask(ctx, who, id, &waiter{}, timeout)
}

func (s *Scheduler) waitForTask(ctx context.Context, who pki.Identity, id queue.TaskID, w *waiter, timeout time.Duration) (queue.Task, error) {
	err := s.awaitNews(ctx, id, w, timeout, func(core *queue.Core) bool {
		task, ok := core.Get(id)
		return ok && sees(who, task.Job.Owner) && !w.wants(&task)
	})
	if err != nil {
		return queue.Task{}, err
	}
	return s.Get(ctx, who, id)
}

// WaitForJob is Wait for a listed job.
func (s *Scheduler) WaitForJob(ctx context.Context, who pki.Identity, id queue.TaskID, timeout time.Duration) (*pb.Job, error) {
	err := s.awaitNews(ctx, id, &waiter{forJob: true}, timeout, func(core *queue.Core) bool {
		job := core.Job(id)
		return job != nil && sees(who, job.GetOwner()) && !queue.JobIsFinal(job)
	})
	if err != nil {
		return nil, err
	}
	return s.GetJob(ctx, who, id)
}
