package scheduler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/client"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
)

// maxSubmitting bounds the specs that wait to be stored. Further calls of Submit wait their turn.
const maxSubmitting = 256 * grant.MiB

// ErrStandby means that the scheduler does not hold the queue, or lost it during the call.
var ErrStandby = errors.New("this scheduler is a standby, or is stopping")

// Options sets up a Scheduler.
type Options struct {
	Dir    string         // Holds the queue. A scheduler and its standby share it.
	Client client.Options // Its Observer and Logger are replaced by those below.

	Listener    net.Listener     // For the API. Optional. Run closes it.
	Credentials *pki.Credentials // For the API.
	Observer    Observer         // Optional. Its methods must not call the Scheduler.
	Logger      *slog.Logger     // Optional.
}

// Scheduler runs a Core on a disk and a cluster. It is safe for concurrent use.
type Scheduler struct {
	options    Options
	term       atomic.Pointer[term]
	paused     atomic.Bool
	submitting *semaphore.Weighted
}

// New takes the queue, unless it is to be a standby. Its calls wait for Run.
func New(o Options) (*Scheduler, error) {
	o.Logger = cmp.Or(o.Logger, slog.Default())
	s := &Scheduler{options: o, submitting: semaphore.NewWeighted(int64(maxSubmitting))}
	if o.Listener != nil {
		if err := s.loadRevoked(); err != nil {
			return nil, err
		}
	}
	t, err := newTerm(&s.options, &s.paused, o.Client.Standby)
	if err != nil {
		return nil, err
	}
	s.term.Store(t)
	return s, nil
}

// Run schedules until ctx ends, which is no error. A scheduler that loses its pool goes on as a standby.
func (s *Scheduler) Run(ctx context.Context) error {
	g, running := errgroup.WithContext(ctx)
	g.Go(func() error { return s.runTerms(running) })
	if s.options.Listener != nil {
		g.Go(func() error { return s.serve(running) })
		g.Go(func() error { s.followRevoked(running); return nil })
	}
	if err := g.Wait(); !errors.Is(err, context.Cause(ctx)) {
		return err
	}
	return nil
}

func (s *Scheduler) runTerms(ctx context.Context) error {
	for {
		if err := s.term.Load().run(ctx); !errors.Is(err, errDeposed) {
			return err
		}
		s.options.Logger.Warn("another scheduler has taken over, so this one is now a standby")
		t, err := newTerm(&s.options, &s.paused, true)
		if err != nil {
			return err
		}
		s.term.Store(t)
	}
}

// Submission is a task to add. Its Key is optional: see [Task].
type Submission struct {
	Key  string
	Spec *container.Spec
}

// Submit adds tasks, all or none, and returns their ids once they are stored. After ErrStandby or the end of ctx they
// may have been added. The specs must not change afterwards.
func (s *Scheduler) Submit(ctx context.Context, tasks []Submission) ([]TaskID, error) {
	size, err := checkSubmissions(tasks)
	if err != nil {
		return nil, err
	}
	if err := s.submitting.Acquire(ctx, int64(size)); err != nil {
		return nil, err
	}
	defer s.submitting.Release(int64(size))
	ids := make([]TaskID, len(tasks))
	t := s.term.Load()
	// A caller that gives up must not free its share of the bound early.
	err = t.durably(context.WithoutCancel(ctx), func() error {
		err := t.Fits(len(tasks), size)
		for i := 0; i < len(tasks) && err == nil; i++ {
			ids[i] = t.Submit(tasks[i].Key, tasks[i].Spec)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return ids, nil
}

func checkSubmissions(tasks []Submission) (size grant.Bytes, err error) {
	for i, task := range tasks {
		part := "spec."
		if err = apipb.CheckSpec(task.Spec); err == nil && task.Key != "" {
			part, err = "", apipb.CheckID("key", container.ID(task.Key))
		}
		if bad, ok := errors.AsType[*apipb.FieldError](err); ok {
			return 0, &apipb.FieldError{Field: fmt.Sprintf("tasks[%d].%s%s", i, part, bad.Field), Problem: bad.Problem}
		}
		size += sizeOf(task.Spec)
	}
	if size > maxSubmitting {
		return 0, &apipb.FieldError{Field: "tasks", Problem: fmt.Sprintf("must hold at most %v of specs", maxSubmitting)}
	}
	return size, nil
}

// Get returns a task.
func (s *Scheduler) Get(ctx context.Context, id TaskID) (task Task, err error) {
	t := s.term.Load()
	err = t.durably(ctx, func() (err error) {
		task, err = t.Get(id)
		return err
	})
	return task, err
}

// List is [Core.List].
func (s *Scheduler) List(ctx context.Context, from TaskID, limit int, keep func(State) bool) (tasks []Task, next TaskID, err error) {
	t := s.term.Load()
	err = t.durably(ctx, func() error {
		tasks, next = t.List(from, limit, keep)
		return nil
	})
	return tasks, next, err
}

// Wait returns a task once it is final.
func (s *Scheduler) Wait(ctx context.Context, id TaskID) (Task, error) {
	return s.term.Load().wait(ctx, id)
}

// Cancel is [Core.Cancel], and returns the task.
func (s *Scheduler) Cancel(ctx context.Context, id TaskID) (task Task, err error) {
	t := s.term.Load()
	err = t.durably(ctx, func() (err error) {
		if err = t.Cancel(id); err == nil {
			task, err = t.Get(id)
		}
		return err
	})
	return task, err
}

// Counts returns the queue's counts, which are zero in a standby.
func (s *Scheduler) Counts() (counts Counts) {
	t := s.term.Load()
	_ = t.use(func(mono.Time) error {
		counts = t.Counts()
		return nil
	})
	return counts
}

// Ready returns nil while this scheduler holds the pool's session, and may place work.
func (s *Scheduler) Ready() (err error) {
	s.Do(func(_ mono.Time, core *session.Core) {
		if !core.CaughtUp() {
			err = errors.New("this scheduler holds no session: it is a standby, or can't reach the brokers")
		}
	})
	return err
}

// SetPaused stops or resumes the placing of tasks.
func (s *Scheduler) SetPaused(paused bool) { s.paused.Store(paused) }

// Do is [client.Client.Do].
func (s *Scheduler) Do(f func(now mono.Time, core *session.Core)) { s.term.Load().client.Do(f) }
