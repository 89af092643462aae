package queue

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"sublet.example/sublet/container"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// finalCancels has the cancels that the ledger shows of tasks which are final or unknown here. A restored queue finds them if it lacks the
// retry that ran those. Their rows are only in the store, so the driver takes [Core.FinalCancels], reads them with [ReadCancelled], and
// gives them to [Core.RepeatCancels]. Until then nothing is revived, and the next session would read their ends again.
type finalCancels map[TaskID]stop

// heedFinalCancel takes the newest container so far of a task that the Core lacks.
func (c *Core) heedFinalCancel(r *container.Record) {
	queue, id := TaskOf(r.ID)
	switch stray := c.strays[id]; {
	case queue != c.queue, r.State == container.Refused, c.finalCancels[id].why == container.StopJob:
	case isCancel(r) && (r.StopReason == container.StopJob || stray == nil || stray.ID == r.ID):
		c.finalCancels[id] = stop{r.ID, r.StopReason}
	case stray == nil: // A retry of its own job has followed any cancel.
		delete(c.finalCancels, id)
	}
}

// HasFinalCancels reports whether [Core.FinalCancels] has any. None is certain until the ends from before the session have counted.
func (c *Core) HasFinalCancels() bool { return len(c.finalCancels) > 0 && c.session != nil }

// FinalCancels returns as many of their tasks as one change can take.
func (c *Core) FinalCancels() (some []CancelledTask) {
	if !c.HasFinalCancels() {
		return nil
	}
	for _, id := range slices.Sorted(maps.Keys(c.finalCancels))[:min(len(c.finalCancels), SliceTasks)] {
		some = append(some, CancelledTask{id: id})
	}
	return some
}

// CancelledTask is one of [Core.FinalCancels], as the store has it.
type CancelledTask struct {
	id   TaskID
	task Task
	job  *pb.JobRow // Nil unless the store has the task, and that is of a listed job.
}

// ReadCancelled fills as many as one change can take, and returns those.
func ReadCancelled(s Stored, all []CancelledTask) ([]CancelledTask, error) {
	jobs := map[TaskID]*pb.JobRow{}
	for i := range all {
		if len(jobs) >= sliceJobs {
			return all[:i], nil
		}
		t, err := s.Get(all[i].id)
		if err == nil && t.Job.Listed && jobs[t.Job.ID] == nil {
			jobs[t.Job.ID], err = s.Job(t.Job.ID)
		}
		switch {
		case err == nil:
			all[i].task, all[i].job = t, jobs[t.Job.ID]
		case errors.Is(err, ErrNotFound), errors.Is(err, ErrNoJob):
			delete(jobs, t.Job.ID)
		default:
			return nil, fmt.Errorf("repeat the cancel of task %d: %w", all[i].id, err)
		}
	}
	return all, nil
}

// RepeatCancels takes what ReadCancelled returned. A cancel whose task or job was not yet stored as final stays for the next call.
func (c *Core) RepeatCancels(now mono.Time, read []CancelledTask) {
	if !c.HasFinalCancels() {
		return
	}
	var dropped *pb.JobRow // A job's tasks are adjacent.
	for i := range read {
		t, row := &read[i].task, read[i].job
		switch cancel, found := c.finalCancels[read[i].id]; {
		case !found, row == nil, row == dropped:
		case cancel.why == container.StopTask:
			if row.GetKeepsSpecs() && !t.hasCounted(cancel.id) && c.Dismiss(now, *t) != nil {
				continue
			}
		case c.open[t.Job.ID] != nil:
			c.heedJobCancel(c.open[t.Job.ID])
		case !JobIsFinal(row.GetJob()):
			continue
		case row.GetKeepsSpecs():
			c.DropSpecs(row)
			dropped = row
		}
		delete(c.finalCancels, read[i].id)
	}
}
