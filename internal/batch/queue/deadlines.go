package queue

import (
	"slices"

	"sublet.example/sublet/internal/batch/placement"
)

// A job is due at the earliest finish_by of itself and of the open jobs that wait for it. Only the finish_by is stored.

func (j *job) ownDue() placement.Due { return placement.Due(j.row.GetJob().GetFinishBy().GetSeconds()) }

// await notes that a job waits for another.
func (c *Core) await(j *job, id TaskID) {
	c.dependents[id] = append(c.dependents[id], j)
	if other := c.open[id]; other != nil && j.due.Before(other.due) {
		c.setDue(other, j.due)
	}
}

// setDue moves a job's tasks to their new place in line, and passes the change on to the jobs that it waits for.
func (c *Core) setDue(j *job, due placement.Due) {
	before := j.due
	if j.row.GetJob().GetCancelledBy() != 0 { // It waits for nothing any more.
		due = 0
	}
	if due == before {
		return
	}
	j.due = due
	if !j.held && c.open[j.ID] == j {
		c.rerankAll(j)
	}
	for _, id := range j.row.GetAwaited() {
		switch other := c.open[TaskID(id)]; {
		case other == nil:
		case due.Before(other.due) && slices.Contains(j.row.GetJob().GetAfter(), id):
			c.setDue(other, due)
		case other.due == before:
			c.reviewDue(other)
		}
	}
}

// rerank is a job whose tasks from some place on are in line by a time or a priority that it no longer has.
type rerank struct {
	job  *job
	from uint32
}

func (c *Core) rerankAll(j *job) {
	c.reranking = slices.DeleteFunc(c.reranking, func(r rerank) bool { return r.job == j || c.open[r.job.ID] != r.job })
	c.rerankSlice(rerank{job: j})
}

// rerankSlice moves some of those, and leaves the rest to [Core.Advance].
func (c *Core) rerankSlice(r rerank) {
	tasks := r.job.row.GetJob().GetTasks()
	for until := min(r.from+SliceTasks, tasks); r.from < until; r.from++ {
		t := c.tasks.get(r.job.ID + TaskID(r.from))
		if t == nil {
			continue
		}
		if t.shape.Priority = r.job.priority(t.shape.Priority); t.phase == ready {
			c.enqueue(t, c.placer.Add)
		}
	}
	if r.from < tasks {
		c.reranking = append(c.reranking, r)
	}
}

func (c *Core) rerankNext() {
	if len(c.reranking) > 0 {
		next := c.reranking[0]
		c.reranking = c.reranking[1:]
		c.rerankSlice(next)
	}
}

// reviewDue works a job's time out afresh.
func (c *Core) reviewDue(j *job) {
	due := j.ownDue()
	for _, other := range c.dependents[j.ID] {
		if due != 0 && due == j.due { // None is sooner, and thousands may wait.
			break
		}
		if other.due.Before(due) {
			due = other.due
		}
	}
	c.setDue(j, due)
}
