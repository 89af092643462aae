package queue

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/api/apipb"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// ErrNoUpdate means that a job can't be changed as things are. Nothing was changed.
var ErrNoUpdate = errors.New("it can't be changed")

// CheckUpdate says what is wrong with a request, if anything.
func CheckUpdate(m *pb.UpdateJobRequest) error {
	switch deadline := m.GetDeadline().AsDuration(); {
	case m.Priority == nil && m.GetDeadline() == nil && m.GetFinishBy() == nil && !m.GetClearFinishBy():
		return badField("priority", "set it, or one of deadline, finish_by and clear_finish_by")
	case deadline < 0 || deadline > apipb.MaxDeadline:
		return badField("deadline", "must be from 0 to %v", apipb.MaxDeadline)
	case m.GetFinishBy() != nil && m.GetClearFinishBy():
		return badField("clear_finish_by", "can't be set with finish_by")
	}
	return checkFinishBy(m.GetFinishBy())
}

// UpdateJob changes the terms of an open job, for an owner that may see it. The request has been checked.
// Only the job's row is stored, and its tasks take what that has.
func (c *Core) UpdateJob(owner string, m *pb.UpdateJobRequest) error {
	j := c.open[TaskID(m.GetId())]
	if j == nil {
		return fmt.Errorf("%w: it has ended", ErrNoUpdate)
	}
	if _, err := c.ActingTeam(owner, j.teamName()); err != nil {
		return err
	}
	if err := c.checkPriority(owner, j.teamName(), m.GetPriority()); err != nil {
		return err
	}
	before, terms := j.row.GetJob().CloneVT(), j.row.GetJob()
	if m.Priority != nil {
		terms.Priority = new(m.GetPriority())
	}
	if m.GetDeadline() != nil {
		terms.Deadline = m.GetDeadline()
	}
	if m.GetFinishBy() != nil || m.GetClearFinishBy() {
		terms.FinishBy = m.GetFinishBy()
	}
	c.noteJob(j)
	c.followTerms(j, before)
	return nil
}

// followTerms moves a job's tasks to the place in line that its row now gives them.
func (c *Core) followTerms(j *job, before *pb.Job) {
	terms := j.row.GetJob()
	if !proto.Equal(terms.GetFinishBy(), before.GetFinishBy()) {
		c.reviewDue(j)
	}
	if terms.Priority != nil && terms.GetPriority() != j.load.shape.Priority && j.load.unfinished > 0 {
		j.load.shape.Priority = terms.GetPriority()
		c.rerankAll(j)
	}
}

// priority returns that of a task which was submitted with one.
func (j *job) priority(submitted int32) int32 {
	if terms := j.row.GetJob(); terms != nil && terms.Priority != nil {
		return terms.GetPriority()
	}
	return submitted
}

// ShowTerms puts in a spec what UpdateJob has changed of its job, which may be nil.
func ShowTerms(spec *pb.RedactedSpec, job *pb.Job) {
	if job == nil || spec.GetFields() == nil {
		return
	}
	if job.Priority != nil {
		spec.Fields.Priority = job.GetPriority()
	}
	if job.GetDeadline() != nil {
		spec.Fields.Deadline = job.GetDeadline()
	}
}
