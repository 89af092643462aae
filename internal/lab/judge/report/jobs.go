package report

import (
	"time"

	"sublet.example/sublet/internal/lab/judge/history"
)

const (
	// longTask is the run time at full speed from which a task is long.
	longTask = time.Hour
	// leastExpected is the successes that a job's share must come to. With fewer, luck alone may halve them.
	leastExpected = 30
)

// Job is the tasks of one line of the mix, after the warm-up.
type Job struct {
	CPU       float64  `json:"cpu"`
	MemoryGiB float64  `json:"memory_gib"`
	Huge      *float64 `json:"huge,omitempty"`
	Share     float64  `json:"share"`
	Finished  int64    `json:"finished"`
	Killed    int64    `json:"killed"`
	// FinishRatio is its share of the successes over its Share.
	FinishRatio float64 `json:"finish_ratio"`
	Turnaround  Time    `json:"turnaround"`
}

// LongTasks is the fate of the tasks that run for an hour or more at full speed.
type LongTasks struct {
	Spared int64 `json:"spared"` // They finished after the warm-up, and were never killed.
	Killed int64 `json:"killed"` // They were first killed after it.
	// NeverKilled is the first over both. A task that has met neither fate is left out, although it has not been killed yet.
	NeverKilled float64 `json:"never_killed"`
}

// jobCell is the sums of one job, after the warm-up.
type jobCell struct {
	Finished, Killed       int64
	LongSpared, LongKilled int64
	Turnaround             histogram
}

func (c *jobCell) merge(o *jobCell) {
	c.Finished, c.Killed = c.Finished+o.Finished, c.Killed+o.Killed
	c.LongSpared, c.LongKilled = c.LongSpared+o.LongSpared, c.LongKilled+o.LongKilled
	c.Turnaround.merge(&o.Turnaround)
}

// ended takes the end of an attempt. The task's kills include this one.
func (c *jobCell) ended(t task, at time.Duration, succeeded bool) {
	if succeeded {
		c.Finished++
		c.Turnaround.add((at - t.at).Microseconds(), 1)
	} else {
		c.Killed++
	}
	switch {
	case !t.long:
	case succeeded && t.kills == 0:
		c.LongSpared++
	case !succeeded && t.kills == 1:
		c.LongKilled++
	}
}

// countJobs fills in the jobs, the least finish ratio among those that are large enough to judge, and the long tasks.
func (r *Report) countJobs(jobs []history.Job, cells []jobCell) {
	var all jobCell
	for i := range cells {
		all.merge(&cells[i])
	}
	r.LongTasks = LongTasks{all.LongSpared, all.LongKilled, ratio(float64(all.LongSpared), float64(all.LongSpared+all.LongKilled))}
	r.Jobs, r.JobFinishRatio = []Job{}, 1
	for i, job := range jobs {
		c, expected := &cells[i], job.Share*float64(all.Finished)
		share := ratio(float64(c.Finished), expected)
		r.Jobs = append(r.Jobs, Job{job.Request.CPU.Cores(), job.Request.Memory.GiB(), job.Huge, job.Share, c.Finished, c.Killed, share, timeOf(&c.Turnaround)})
		if expected >= leastExpected {
			r.JobFinishRatio = min(r.JobFinishRatio, share)
		}
	}
}
