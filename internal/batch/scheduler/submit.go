package scheduler

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
)

// maxSubmitting bounds the specs that wait to be stored. Further calls of Submit wait their turn.
const maxSubmitting = 64 * grant.MiB

// The errors of a submission. Nothing was changed.
var (
	ErrKeyTaken = errors.New("the key names a task with another spec")
	ErrNoClock  = errors.New("the scheduler's clock is not set, so it can't give a task an id that was never used")
)

// Submission is a task to add.
type Submission struct {
	Key  string // Optional. While the task is remembered, the same key and spec return it.
	Spec *container.Spec
	// DiscardOutput lets it succeed while its log is only on its node, unless its spec names files.
	DiscardOutput bool

	scope  string // Whose key it is.
	digest []byte // Of Spec, if there is a key.
}

func (s *Submission) seal(scope string) error {
	if s.Key == "" {
		return nil
	}
	spec, err := encodeSpec(s.Spec)
	s.scope, s.digest = scope, digestOf(spec)
	return err
}

// OwnerOf returns how tasks name the holder of a certificate. The zero Identity, for a caller in this process, has no name.
func OwnerOf(who pki.Identity) string {
	if who.Role == "" {
		return ""
	}
	return string(who.Role) + "/" + who.Name
}

// scopeOf returns the one owner whose tasks and keys a caller sees, or nothing if it sees everyone's.
func scopeOf(who pki.Identity) string {
	if who.Role == pki.Submitter {
		return OwnerOf(who)
	}
	return ""
}

// Submit adds tasks, all or none, and returns their ids once they are stored. After ErrStandby or the end of
// ctx they may have been added. The specs must not change afterwards.
func (s *Scheduler) Submit(ctx context.Context, who pki.Identity, tasks []Submission) ([]TaskID, error) {
	t, err := s.leading()
	if err != nil {
		return nil, err
	}
	size, err := checkSubmissions(tasks)
	if err != nil {
		return nil, err
	}
	if err := s.submitting.Acquire(ctx, int64(size)); err != nil {
		return nil, err
	}
	defer s.submitting.Release(int64(size))
	for i := range tasks {
		if err := tasks[i].seal(scopeOf(who)); err != nil {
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

func checkSubmissions(tasks []Submission) (size grant.Bytes, err error) {
	for i, task := range tasks {
		part := "spec."
		if err = apipb.CheckSubmission(withLongestKey(task.Spec)); err == nil && task.Key != "" {
			part, err = "", apipb.CheckID("key", container.ID(task.Key))
		}
		if err != nil {
			return 0, inField(fmt.Sprintf("tasks[%d].%s", i, part), err)
		}
		size += sizeOf(task.Spec)
	}
	if size > maxSubmitting {
		return 0, &apipb.FieldError{Field: "tasks", Problem: fmt.Sprintf("must hold at most %v of specs", maxSubmitting)}
	}
	return size, nil
}

// add gives the Core the tasks that the store does not have yet. Even a refusal waits for a save, since only a leader's counts.
func (t *term) add(ctx context.Context, owner string, tasks []Submission) ([]TaskID, error) {
	var found sorting
	refusal := t.replica.read(func(s *store) error { return found.sort(tasks, s) })
	if refusal == nil && len(found.added) > 0 {
		refusal = t.checkDisk(found.size)
	}
	var first TaskID
	err := t.withIDs(ctx, len(found.added)*oneIf(refusal == nil), func(now mono.Time) {
		first, refusal = t.admit(now, owner, found.added, found.size)
	})
	if err := cmp.Or(err, refusal); err != nil {
		return nil, err
	}
	for i, row := range found.rows {
		row.Id = uint64(first) + uint64(i)
	}
	ids := make([]TaskID, len(tasks))
	for i, row := range found.named {
		ids[i] = TaskID(row.GetId())
	}
	return ids, nil
}

func (t *term) admit(now mono.Time, owner string, tasks []Submission, size grant.Bytes) (TaskID, error) {
	team := t.core.teamOf(owner)
	for _, task := range tasks {
		if err := t.core.checkPriority(owner, team, task.Spec.Priority); err != nil {
			return 0, err
		}
	}
	if err := t.core.Fits(len(tasks), size); err != nil {
		return 0, err
	}
	return t.core.Submit(now, owner, tasks...), nil
}
