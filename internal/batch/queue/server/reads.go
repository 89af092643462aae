package server

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
)

// Get returns a task.
func (s *Scheduler) Get(ctx context.Context, who pki.Identity, id queue.TaskID) (queue.Task, error) {
	t, err := s.leading()
	if err != nil {
		return queue.Task{}, err
	}
	tasks, err := t.stored(who, id)
	if err == nil {
		err = t.freshen(ctx, tasks, func(mono.Time) {})
	}
	return only(tasks, err)
}

// Cancel ends a task for good, stopping its container if it has one, and returns it. A final task stays as it is.
func (s *Scheduler) Cancel(ctx context.Context, who pki.Identity, id queue.TaskID) (queue.Task, error) {
	t, err := s.leading()
	if err != nil {
		return queue.Task{}, err
	}
	tasks, err := t.stored(who, id)
	if err == nil {
		err = t.freshen(ctx, tasks, func(now mono.Time) {
			if len(tasks) > 0 {
				t.core.Cancel(now, id)
			}
		})
	}
	if err == nil && len(tasks) > 0 && tasks[0].Dismissible() {
		err = t.dismiss(id)
	}
	return only(tasks, err)
}

// List returns up to limit tasks in order of id, starting at from, and where to go on, which is zero at the end.
// It looks at a bounded number of tasks, so a page may be short, or empty, before the last.
func (s *Scheduler) List(ctx context.Context, who pki.Identity, from queue.TaskID, limit int, f store.Filter) (tasks []queue.Task, next queue.TaskID, err error) {
	t, err := s.leading()
	if err != nil {
		return nil, 0, err
	}
	if scope := scopeOf(who); scope != "" {
		f.Owner = scope
	}
	if f.SkipsUnstarted() {
		if err := t.saveStarts(ctx); err != nil {
			return nil, 0, err
		}
	}
	err = s.replica.read(func(s *store.Store) (err error) {
		tasks, next, err = s.List(from, limit, f)
		return err
	})
	if err == nil {
		err = t.freshen(ctx, tasks, func(mono.Time) {})
	}
	if err != nil {
		return nil, 0, err
	}
	return slices.DeleteFunc(tasks, func(task queue.Task) bool { return !f.Wants(task.State) }), next, nil
}

// saveStarts returns once the store shows every task that has started so far.
func (t *term) saveStarts(ctx context.Context) (err error) {
	for upTo, more := mono.Now(), true; more && err == nil; {
		err = t.durably(ctx, func(mono.Time) {
			t.core.SaveStarts(upTo)
			more = t.core.HasUnsavedStarts(upTo)
		})
	}
	return err
}

// stored returns a task as the store has it, or none if there is none that the caller may see.
func (t *term) stored(who pki.Identity, id queue.TaskID) (tasks []queue.Task, err error) {
	err = t.replica.read(func(s *store.Store) error {
		task, err := s.Get(id)
		if scope := scopeOf(who); err == nil && (scope == "" || scope == task.Job.Owner) {
			tasks = append(tasks, task)
		}
		return err
	})
	if errors.Is(err, queue.ErrNotFound) {
		return nil, nil
	}
	return tasks, err
}

func only(tasks []queue.Task, err error) (queue.Task, error) {
	if err != nil || len(tasks) == 0 {
		return queue.Task{}, cmp.Or(err, queue.ErrNotFound)
	}
	return tasks[0], nil
}

// freshen runs first on the Core, and then brings stored tasks up to what that knows. It returns once all of it is
// stored, and so also vouches that this scheduler still led when the tasks were read.
func (t *term) freshen(ctx context.Context, tasks []queue.Task, first func(mono.Time)) error {
	var ended []*queue.Task
	err := t.durably(ctx, func(now mono.Time) {
		first(now)
		for i := range tasks {
			task := &tasks[i]
			t.core.SaveStart(task.ID)
			if live, ok := t.core.Get(task.ID); ok {
				live.Key = task.Key
				*task = live
			} else if !task.State.Final() {
				ended = append(ended, task)
			}
		}
	})
	if err != nil {
		return err
	}
	return t.replica.read(func(s *store.Store) (err error) {
		for i := 0; i < len(ended) && err == nil; i++ {
			*ended[i], err = s.Get(ended[i].ID)
		}
		return err
	})
}
