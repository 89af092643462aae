package queue

import (
	"errors"
	"maps"
	"slices"

	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// verdict is the end of a job, on its way to those that waited for it. They may be many, and have long chains behind
// them, so they hear of it a few to a change. Each one's row names the job until it has: nothing else is stored.
type verdict struct {
	job       TaskID
	succeeded bool
	waiting   []*job
}

// decide takes the news that a job is final.
func (c *Core) decide(id TaskID, succeeded bool) {
	if waiting := c.dependents[id]; len(waiting) > 0 {
		c.verdicts = append(c.verdicts, verdict{id, succeeded, waiting})
		delete(c.dependents, id)
	}
}

// withdrawVerdict is for a job that is open again. Those that have not heard of its end wait on.
func (c *Core) withdrawVerdict(id TaskID) {
	for i := range c.verdicts {
		if v := &c.verdicts[i]; v.job == id && len(v.waiting) > 0 {
			c.dependents[id], v.waiting = append(c.dependents[id], v.waiting...), nil
		}
	}
}

// nextToHear drops the jobs that need no verdict any more, and returns the first that does, or nil.
func (c *Core) nextToHear() (*verdict, *job) {
	for ; len(c.verdicts) > 0; c.verdicts[0], c.verdicts = (verdict{}), c.verdicts[1:] {
		for v := &c.verdicts[0]; len(v.waiting) > 0; v.waiting = v.waiting[1:] {
			if j := v.waiting[0]; c.open[j.ID] != nil && slices.Contains(j.row.GetJob().GetAfter(), uint64(v.job)) {
				return v, j
			}
		}
	}
	return nil, nil
}

// passVerdicts does about a slice of work.
func (c *Core) passVerdicts(now mono.Time) {
	for work := 0; work < SliceTasks; {
		v, j := c.nextToHear()
		if j == nil {
			return
		}
		v.waiting, work = v.waiting[1:], work+int(j.weight/rowWeight)+int(j.row.GetJob().GetTasks())
		if v.succeeded || slices.Contains(j.row.GetJob().GetAfterAny(), uint64(v.job)) {
			j.row.Job.After = slices.DeleteFunc(j.row.Job.After, func(id uint64) bool { return id == uint64(v.job) })
			c.noteJob(j)
		} else {
			c.abandon(now, j.ID, v.job)
		}
	}
}

// doomed reports whether a job needs the success of one that has ended without it, whether or not it has heard.
func (c *Core) doomed(j *job) bool {
	m := j.row.GetJob()
	return m.GetCancelledBy() != 0 || slices.ContainsFunc(m.GetAfter(), func(id uint64) bool {
		return c.open[TaskID(id)] == nil && !slices.Contains(m.GetAfterAny(), id) &&
			slices.ContainsFunc(c.verdicts, func(v verdict) bool { return v.job == TaskID(id) && !v.succeeded && len(v.waiting) > 0 })
	})
}

// abandon cancels a job because one that it waited for did not succeed.
func (c *Core) abandon(now mono.Time, id, because TaskID) {
	if j := c.open[id]; j != nil && j.row.GetJob().GetCancelledBy() == 0 {
		j.row.Job.CancelledBy = uint64(because)
		c.noteJob(j)
		c.setDue(j, 0)
		c.cancelIfAbandoned(now, j)
	}
}

// cancelIfAbandoned waits until the job has all of its tasks, so that a retry can revive them all.
func (c *Core) cancelIfAbandoned(now mono.Time, j *job) {
	adding := j.row.GetMissing() > 0 && j.chore != nil
	if j.row.GetJob().GetCancelledBy() != 0 && j.row.GetRevival() == nil && (!adding || !j.row.GetKeepsSpecs()) {
		c.cancelTasks(now, j)
	}
}

// LoadVerdicts looks up the final jobs that a loaded Core's open ones still wait for.
func (c *Core) LoadVerdicts(stored func(TaskID) (*pb.JobRow, error)) error {
	for _, id := range slices.Sorted(maps.Keys(c.dependents)) {
		if c.open[id] != nil {
			continue
		}
		row, err := stored(id)
		if err != nil && !errors.Is(err, ErrNoJob) {
			return err
		}
		c.decide(id, row.GetJob().GetState() == pb.JobState_JOB_STATE_SUCCEEDED)
	}
	return nil
}
