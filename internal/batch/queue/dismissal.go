package queue

import (
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// A leader of 0.4.0 marks no task as dismissed. But before a waiting job is abandoned, only a cancel by its id can end
// one of its tasks. So a new leader marks those, before it revives anything.

// sliceSkew is how far back the clock may have gone between the slices of one job's cancellation.
const sliceSkew = time.Minute

// ReadUnmarked returns the final tasks that are to be given to [Core.Dismiss]. It looks at the jobs that wait, and after a
// leader that may have been of 0.4.0 at all others too.
func ReadUnmarked(s Stored, afterOlder bool) (found []Task, _ error) {
	page := new(pb.ListJobsRequest)
	if !afterOlder {
		page.States = []pb.JobState{pb.JobState_JOB_STATE_WAITING}
	}
	for {
		jobs, next, err := s.ListJobs(page, sliceJobs, "")
		if err != nil {
			return nil, err
		}
		for _, m := range jobs {
			if m.GetCancelled() == 0 || m.GetCancelledBy() == 0 && len(m.GetAfter()) == 0 {
				continue
			}
			tasks, err := readUnmarkedOf(s, TaskID(m.GetId()))
			if err != nil && !errors.Is(err, ErrNoJob) {
				return nil, err
			}
			found = append(found, tasks...)
		}
		if page.From = next; next == 0 {
			return found, nil
		}
	}
}

func readUnmarkedOf(s Stored, job TaskID) (found []Task, _ error) {
	for from := job; from != 0; {
		tasks, next, err := s.Unsuccessful(job, from, SliceTasks)
		if err != nil {
			return nil, err
		}
		until, err := waitedUntil(s, job) // After the tasks, since it may be abandoned meanwhile.
		if err != nil || until == 0 {
			return nil, err
		}
		found, from = append(found, slices.DeleteFunc(tasks, func(t Task) bool { return !t.Dismissible() || t.Finished >= until })...), next
	}
	return found, nil
}

// waitedUntil returns a time before which no task went with its job. It is zero if none is known, or nothing can revive them.
func waitedUntil(s Stored, job TaskID) (Time, error) {
	row, err := s.Job(job)
	m := row.GetJob()
	switch {
	case err != nil || !row.GetKeepsSpecs() || row.GetRevival() != nil:
		return 0, err
	case m.GetCancelledBy() == 0:
		return math.MaxInt64, nil
	}
	cause, err := s.Job(TaskID(m.GetCancelledBy()))
	ended := TimeOf(cause.GetJob().GetFinishedAt())
	switch {
	case err != nil || !JobIsFinal(cause.GetJob()) || JobIsFinal(m) && ended > TimeOf(m.GetFinishedAt()): // It has been retried since.
		return 0, err
	case m.GetTasks() > SliceTasks:
		return ended.add(-sliceSkew), nil
	}
	return ended, nil
}

// markUnfinished does the same for the tasks that had yet to end.
func (c *Core) markUnfinished(now mono.Time) {
	for _, t := range sorted(maps.Values(c.cancelling), func(t *task) bool {
		m := t.job.row.GetJob()
		return t.job.row.GetKeepsSpecs() && len(m.GetAfter()) > 0 && m.GetCancelledBy() == 0
	}) {
		c.Cancel(now, t.id)
	}
}
