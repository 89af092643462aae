package queue

import (
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// MaxIndex is no longer than the mark that stands for it in a spec.
const MaxIndex = 9_999_999

// These bound a finish_by, so that it fits a [placement.Due]. One that has passed is taken, since the call may be a repeat.
const firstYear, lastYear = 2000, 2100

// checkOptions checks the fields that say how a job's tasks are run.
func (j *CheckedJob) checkOptions() error {
	m := j.request
	delay, memory := m.GetRetryDelay().AsDuration(), grant.Bytes(m.GetMaxMemoryBytes())
	both := slices.IndexFunc(m.GetAfterAny(), func(id uint64) bool { return slices.Contains(m.GetAfter(), id) })
	switch {
	case int64(m.GetFirstIndex())+int64(j.tasks)-1 > MaxIndex:
		return badField("first_index", "the last task's index must be at most %d", MaxIndex)
	case delay < 0 || delay > maxRetryDelay:
		return badField("retry_delay", "must be from 0 to %v", maxRetryDelay)
	case memory != 0 && (memory < j.spec.Request.Memory || memory > apipb.MaxMemory):
		return badField("max_memory_bytes", "must be from the request, %v, to %v", j.spec.Request.Memory, apipb.MaxMemory)
	case both >= 0:
		return badField("after_any", "job %d is in after too; name it in one", m.GetAfterAny()[both])
	case m.GetTogether() && j.tasks > MaxGroup:
		return badField("together", "is for at most %d tasks, and the job has %d", MaxGroup, j.tasks)
	case m.GetTogether() && m.GetMaxRunning() > 0:
		return badField("max_running", "can't be set for tasks that start together")
	}
	return checkFinishBy(m.GetFinishBy())
}

func checkFinishBy(at *timestamppb.Timestamp) error {
	if year := at.AsTime().Year(); at != nil && (year < firstYear || year > lastYear) {
		return badField("finish_by", "must be in the years %d to %d", firstYear, lastYear)
	}
	return nil
}

func (j *CheckedJob) copyOptions(to *pb.Job) {
	m := j.request
	to.FirstIndex, to.MaxRunning, to.RetryDelay, to.MaxMemoryBytes = m.GetFirstIndex(), m.GetMaxRunning(), m.GetRetryDelay(), m.GetMaxMemoryBytes()
	to.AfterAny, to.Together, to.FinishBy = slices.Compact(slices.Sorted(slices.Values(m.GetAfterAny()))), m.GetTogether(), m.GetFinishBy()
	if m.GetRetries() > 0 && m.GetRetryDelay() == nil {
		to.RetryDelay = durationpb.New(DefaultRetryDelay)
	}
}

// keyedPart encodes what a repeat with the same key must match. A deadline that was typed as a duration differs each time.
// The command line adds the label for a pipe by itself, but not in every release.
func keyedPart(m *pb.SubmitJobRequest) ([]byte, error) {
	if m.GetFinishBy() != nil || m.GetSpec().GetLabels()[container.StdinLabel] != "" {
		m = proto.CloneOf(m)
		m.FinishBy = nil
		delete(m.GetSpec().GetLabels(), container.StdinLabel)
	}
	return proto.MarshalOptions{Deterministic: true}.Marshal(m)
}
