package queue

import (
	"math"
	"math/bits"
	"time"

	"sublet.example/sublet/internal/batch/estimate"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// See journal/designs/known-run-times.md.
const (
	// fewestRuns is how many of a job's own tasks must have succeeded, for their times to stand for the rest.
	fewestRuns = 3
	// Learned times are taken to lie within so many deviations of their mean, and then within a share more.
	deviations, learnedMargin = 2, 0.1
	// trustedDeadline is for how long a task should go on, going only by a deadline that is further off. Many are far too long.
	trustedDeadline = time.Minute
	// agedShare is the part of its age for which a task should go on, if nothing else is known.
	agedShare = 10
)

// Seconds is a task's deadline, rounded up. Zero means that it has none, or that a queue of 0.5.0 did not store it.
type Seconds uint32

func secondsOf(d time.Duration) Seconds { return Seconds((d + time.Second - 1) / time.Second) }

func (s Seconds) duration() time.Duration { return time.Duration(s) * time.Second }

// learned is how long the tasks of a job should take, going by those that have succeeded. Both are zero if none has.
type learned struct {
	least, most time.Duration
	hint        time.Duration // As most, by the job's own tasks however few they are. It may be far too short.
	own         bool          // They are this job's, and not those of the last with its name.
	lessons     uint64        // One more than workloads.lessons was. Zero if it is to be worked out afresh.
}

func learnedFrom(runs estimate.Runs) learned {
	if runs.Count == 0 {
		return learned{}
	}
	mean := runs.Sum / float64(runs.Count)
	spread := deviations * math.Sqrt(max(0, runs.Squares/float64(runs.Count)-mean*mean))
	most := uint64(math.Ceil((mean + spread) * (1 + learnedMargin)))
	step := uint64(1) << max(0, bits.Len64(most)-4) // It picks a lane, so it must not change with each end.
	return learned{
		least: time.Duration(max(0, mean-spread) * (1 - learnedMargin) * float64(time.Second)),
		most:  time.Duration((most+step-1)/step*step) * time.Second,
	}
}

func (c *Core) learnedOf(j *job) learned {
	if j.row != nil && j.learned.lessons != c.lessons+1 {
		runs := runsOf(j.row.GetRunTimes())
		own := runs.Count >= fewestRuns && runs.Settled(j.load.running)
		hint := learnedFrom(runs).most
		if !own {
			runs = c.pastRuns[jobName{j.team, j.row.GetJob().GetName()}]
		}
		j.learned = learnedFrom(runs)
		j.learned.hint, j.learned.own, j.learned.lessons = hint, own, c.lessons+1
	}
	return j.learned
}

// limit returns the deadline of a task that was submitted with one, which may be zero.
func (j *job) limit(submitted Seconds) time.Duration {
	if changed := j.row.GetJob().GetDeadline(); changed != nil {
		return changed.AsDuration()
	}
	return submitted.duration()
}

// longest returns for how long a task of a job should run at most, or zero if that is not known. It goes by the job's own tasks,
// or else by its deadline, or else by the last job of its name.
func (c *Core) longest(j *job, submitted Seconds) time.Duration {
	switch l, limit := c.learnedOf(j), j.limit(submitted); {
	case limit == 0:
		return l.most
	case l.own:
		return min(l.most, limit)
	default:
		return limit
	}
}

// leastLeft returns for how long a task that has run for some time should go on, at least.
func (c *Core) leastLeft(t *task, age time.Duration) time.Duration {
	l, limit := c.learnedOf(t.job), t.job.limit(t.deadline)
	left := age / agedShare
	switch {
	case age < l.most:
		left = l.least - age
	case l.most == 0 && limit > 0:
		left = max(left, trustedDeadline)
	}
	if limit > 0 {
		left = min(left, limit-age)
	}
	return max(0, left)
}

// RecallRuns teaches a Core that is being loaded from a final job. Give the oldest first.
func (c *Core) RecallRuns(row *pb.JobRow) {
	if m := row.GetJob(); m.GetName() != "" && row.GetRunTimes().GetCount() > 0 {
		c.rememberRuns(&job{row: row, team: c.teamNumber(m.GetTeam())})
	}
}
