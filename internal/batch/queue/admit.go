package queue

import (
	"errors"
	"fmt"
	"slices"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// Submission is a task to add.
type Submission struct {
	Key  string // Optional. While the task is remembered, the same key and spec return it.
	Spec *container.Spec
	// DiscardOutput lets it succeed while its log is only on its node, unless its spec names files.
	DiscardOutput bool

	Scope  string // Whose key it is.
	Digest []byte // Of Spec, if there is a key.
}

// Size returns that of its spec.
func (s Submission) Size() grant.Bytes { return sizeOf(s.Spec) }

// Seal files its key, if it has one, under the scope of [ScopeOf].
func (s *Submission) Seal(scope string) error {
	if s.Key == "" {
		return nil
	}
	spec, err := EncodeSpec(s.Spec)
	s.Scope, s.Digest = scope, digestOf(spec)
	return err
}

// CheckSubmissions returns the size of some tasks' specs, or what is wrong with one of them.
func CheckSubmissions(tasks []Submission) (size grant.Bytes, err error) {
	var specs apipb.Submissions
	for i, task := range tasks {
		part := "spec."
		if err = specs.Check(withLongestKey(task.Spec)); err == nil {
			_, err = suppliedTo(task.Spec, false)
		}
		if err == nil && task.Key != "" {
			part, err = "", apipb.CheckID("key", container.ID(task.Key))
		}
		if err != nil {
			return 0, inField(fmt.Sprintf("tasks[%d].%s", i, part), err)
		}
		size += sizeOf(task.Spec)
	}
	return size, nil
}

// Admit is [Core.Submit] for tasks whose specs have some size in all, unless the policy or the queue's bounds refuse them.
func (c *Core) Admit(now mono.Time, owner string, tasks []Submission, size grant.Bytes) (TaskID, error) {
	team := c.teamOf(owner)
	for _, task := range tasks {
		if err := c.checkPriority(owner, team, task.Spec.Priority); err != nil {
			return 0, err
		}
	}
	if err := c.Fits(team, len(tasks), size); err != nil {
		return 0, err
	}
	return c.Submit(now, owner, tasks...), nil
}

// ErrUnsettled means that a job to wait for has just become final, and the store does not show how yet.
var ErrUnsettled = errors.New("a job to wait for is being stored")

// AdmitJob is the same for [Core.SubmitJob]. row is j's, and after has the jobs that it waits for, as they are stored.
func (c *Core) AdmitJob(now mono.Time, j *CheckedJob, row *pb.JobRow, after []*pb.Job) (TaskID, error) {
	owner := row.GetJob().GetOwner()
	team, err := c.ActingTeam(owner, j.request.GetTeam())
	if err != nil {
		return 0, err
	}
	if err := c.checkPriority(owner, team, j.spec.Priority); err != nil {
		return 0, err
	}
	if err := c.Fits(team, j.tasks, j.size); err != nil {
		return 0, err
	}
	var waits []uint64
	var failed TaskID
	for _, other := range after {
		switch id := TaskID(other.GetId()); {
		case c.open[id] != nil:
			waits = append(waits, other.GetId())
		case !JobIsFinal(other):
			return 0, ErrUnsettled
		case other.GetState() != pb.JobState_JOB_STATE_SUCCEEDED && !slices.Contains(row.GetJob().GetAfterAny(), other.GetId()):
			failed = id
		}
	}
	row.Job.Team, row.Job.After = team, waits
	c.SubmitJob(now, row, j.spec, j.partOf)
	id := TaskID(row.GetJob().GetId())
	c.holdJobSpec(c.open[id], j.spec)
	if failed != 0 {
		c.abandon(now, id, failed)
	}
	return id, nil
}

func badField(field, format string, args ...any) error {
	return &apipb.FieldError{Field: field, Problem: fmt.Sprintf(format, args...)}
}

// inField puts a prefix before the field that an error names.
func inField(prefix string, err error) error {
	if bad, ok := errors.AsType[*apipb.FieldError](err); ok {
		return &apipb.FieldError{Field: prefix + bad.Field, Problem: bad.Problem}
	}
	return err
}
