package server

import (
	"cmp"
	"context"
	"fmt"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
)

// maxSubmitting bounds the specs that wait to be stored. Further calls of Submit wait their turn.
const maxSubmitting = 64 * grant.MiB

// OwnerOf returns how tasks name the holder of a certificate. The zero Identity, for a caller in this process, has no name.
func OwnerOf(who pki.Identity) string {
	if who.Role == "" {
		return ""
	}
	return string(who.Role) + "/" + who.Name
}

func scopeOf(who pki.Identity) string { return queue.ScopeOf(OwnerOf(who)) }

// Submit adds tasks, all or none, and returns their ids once they are stored. After ErrStandby or the end of
// ctx they may have been added. The specs must not change afterwards.
func (s *Scheduler) Submit(ctx context.Context, who pki.Identity, tasks []queue.Submission) ([]queue.TaskID, error) {
	t, err := s.leading()
	if err != nil {
		return nil, err
	}
	size, err := queue.CheckSubmissions(tasks)
	if err != nil {
		return nil, err
	}
	if size > maxSubmitting {
		return nil, &apipb.FieldError{Field: "tasks", Problem: fmt.Sprintf("must hold at most %v of specs", maxSubmitting)}
	}
	if err := s.submitting.Acquire(ctx, int64(size)); err != nil {
		return nil, err
	}
	defer s.submitting.Release(int64(size))
	for i := range tasks {
		if err := tasks[i].Seal(scopeOf(who)); err != nil {
			return nil, err
		}
	}
	release, err := t.keys.claim(ctx, tasks)
	if err != nil {
		return nil, err
	}
	defer release()
	// A caller that gives up must not free its share of the bound, or its keys, early.
	return t.add(context.WithoutCancel(ctx), OwnerOf(who), tasks)
}

// add gives the Core the tasks that the store does not have yet. Even a refusal waits for a save, since only a leader's counts.
func (t *term) add(ctx context.Context, owner string, tasks []queue.Submission) ([]queue.TaskID, error) {
	var found sorting
	refusal := t.replica.read(func(s *store.Store) error { return found.sort(tasks, s) })
	if refusal == nil && len(found.added) > 0 {
		refusal = t.checkDisk(found.size)
	}
	if refusal == nil {
		refusal = t.checkNeeds(ctx, owner, queue.NeedsOf(found.added))
	}
	var first queue.TaskID
	err := t.withIDs(ctx, len(found.added)*oneIf(refusal == nil), func(now mono.Time) {
		first, refusal = t.core.Admit(now, owner, found.added, found.size)
	})
	if err := cmp.Or(err, refusal); err != nil {
		return nil, err
	}
	for i, row := range found.rows {
		row.Id = uint64(first) + uint64(i)
	}
	ids := make([]queue.TaskID, len(tasks))
	for i, row := range found.named {
		ids[i] = queue.TaskID(row.GetId())
	}
	return ids, nil
}
