//go:build linux

package judge

import (
	"slices"

	"sublet.example/sublet/internal/lab/audit/record"
)

// job is all that is known of one that was acknowledged.
type job struct {
	record.Plan
	at    record.Time
	views []timed[record.Job]
}

type jobs struct {
	byNumber map[uint64]*job
	fetches  []timed[record.Fetch]
	turned   []timed[record.Turned]
}

func (all *jobs) add(e record.Event) {
	switch {
	case e.Plan != nil && e.Plan.Number != 0 && all.byNumber[e.Plan.Number] == nil:
		all.byNumber[e.Plan.Number] = &job{Plan: *e.Plan, at: e.At}
	case e.Job != nil && all.byNumber[e.Job.Number] != nil:
		j := all.byNumber[e.Job.Number]
		j.views = append(j.views, timed[record.Job]{e.At, e.Job})
	case e.Fetch != nil:
		all.fetches = append(all.fetches, timed[record.Fetch]{e.At, e.Fetch})
	case e.Turned != nil:
		all.turned = append(all.turned, timed[record.Turned]{e.At, e.Turned})
	}
}

// last returns the newest view of the job.
func (j *job) last() record.Job {
	if j == nil || len(j.views) == 0 {
		return record.Job{}
	}
	return *j.views[len(j.views)-1].is
}

// doomed reports whether a job that this one waited for did not succeed.
func (all *jobs) doomed(j *job) bool {
	return slices.ContainsFunc(j.After, func(number uint64) bool { return all.byNumber[number].last().State != record.JobSucceeded })
}

// tasksOf returns a job's tasks, by index.
func (f *facts) tasksOf(j *job) []*task {
	var all []*task
	for i := 0; i < j.Count && !j.Bulk; i++ {
		all = append(all, f.tasks.of(record.TaskKey(j.Key, i)))
	}
	return all
}

// joinJobs tells each task of its job, and cancels it with that.
func (f *facts) joinJobs() {
	for _, j := range f.jobs.byNumber {
		if f.jobs.doomed(j) {
			f.tasks.cancelled[j.Number] = 0
		}
		when, cancelled := f.tasks.cancelled[j.Number]
		for i, t := range f.tasksOf(j) {
			if t.job = j; cancelled {
				f.tasks.cancelled[j.Number+uint64(i)] = when
			}
		}
	}
}

// exitedWith reports whether the ledger ended it as exited, with a code of 0 or with any other.
func (s *story) exitedWith(zero bool) bool {
	return len(s.ends) > 0 && s.ends[0].Reason == "REASON_EXITED" && (s.ends[0].Code == 0) == zero
}

// mayFollow reports whether a job's task had cause to run again after an exit: a retry, which retriesKept counts, or a
// node that may have lost the results.
func (f *facts) mayFollow(t *task, exited *story, next record.Time) bool {
	return t.job != nil && (exited.exitedWith(false) || f.struck(exited.node, exited.lastRan-f.skew, next+f.skew))
}

// noJobLost: a key has one job, which is whole and final in the end. No call about it fails for good.
func noJobLost(f *facts, r *Result) {
	numbers := map[string]uint64{}
	for _, j := range f.jobs.byNumber {
		r.Cases++
		if other, twice := numbers[j.Key]; twice {
			r.violate(j.at, "key %s has the jobs %d and %d", j.Key, other, j.Number)
		}
		numbers[j.Key] = j.Number
		if last := j.last(); !last.Final() || last.Sent < f.phases[record.Settled] {
			r.violate(j.at, "job %s was acknowledged, and is not final in the last list", j.Key)
		}
	}
	for _, t := range f.jobs.turned {
		r.violate(t.at, "a call about job %s failed: %s", t.is.Key, t.is.Error)
	}
}

// trueJobState: a job's counts add up at all times. Once final, it stays as it is, and agrees with its tasks.
func trueJobState(f *facts, r *Result) {
	for _, j := range f.jobs.byNumber {
		r.count(j.last().Final())
		_, cancelled := f.tasks.cancelled[j.Number]
		want := record.Job{Number: j.Number, State: record.JobSucceeded, Tasks: j.Count}
		if j.Bulk && cancelled {
			want.Cancelled = j.Count
		}
		for _, t := range f.tasksOf(j) {
			if final, ok := t.final(); ok {
				*map[string]*int{record.Succeeded: &want.Succeeded, record.Failed: &want.Failed, record.Cancelled: &want.Cancelled}[final.is.State]++
			}
		}
		if want.Failed > 0 {
			want.State = record.JobFailed
		} else if want.Cancelled > 0 {
			want.State = record.JobCancelled
		}
		since := never
		for _, v := range j.views {
			got := *v.is
			got.Sent, got.ByCancel = 0, false
			if got.Final() {
				since = min(since, v.at)
			}
			if (got.Final() || v.is.Sent > since) && got != want || got.Tasks != j.Count ||
				got.Queued+got.Running+got.Succeeded+got.Failed+got.Cancelled != j.Count {
				r.violate(v.at, "job %s was shown as %+v, and its tasks ended as %+v", j.Key, got, want)
				break
			}
		}
	}
}

// trueInput: each container of a task gets that task's argument, files and standard input.
func trueInput(f *facts, r *Result) {
	for _, j := range f.jobs.byNumber {
		for i, t := range f.tasksOf(j) {
			for _, s := range t.containers {
				if r.Cases++; s.lives[0].is.Started && s.lives[0].is.Input != j.Input(i).Digest() {
					r.violate(s.admitted, "%s did not get the input of task %s", s.id, t.key)
				}
			}
		}
	}
}

// trueResults: a succeeded task's output can always be read. What is read of any final task is all that its last attempt wrote.
func trueResults(f *facts, r *Result) {
	readLast := map[string]int{}
	for _, fetch := range f.jobs.fetches {
		t := f.tasks.of(fetch.is.Key)
		final, ok := t.final()
		if !ok || fetch.is.Error != "" && final.is.State != record.Succeeded {
			continue
		}
		if r.Cases++; fetch.at > f.phases[record.Settled] {
			readLast[t.key]++
		}
		i := slices.IndexFunc(t.containers, func(s *story) bool { return s.id == fetch.is.Container })
		switch want := record.Digest(record.Content(fetch.is.Container, fetch.is.Name)); {
		case fetch.is.Error != "":
			r.violate(fetch.at, "task %s succeeded, and its %s can't be read: %s", t.key, fetch.is.Name, fetch.is.Error)
		case i < 0 || !t.containers[i].exitedWith(final.is.Code == 0):
			r.violate(fetch.at, "task %s has the output of %s, which did not end as the task did", t.key, fetch.is.Container)
		case fetch.is.Digest != want:
			r.violate(fetch.at, "the %s of task %s was read as %s, and %s wrote %s", fetch.is.Name, t.key, fetch.is.Digest, fetch.is.Container, want)
		}
	}
	for _, t := range f.tasks.byKey {
		if final, ok := t.final(); ok && t.job != nil && final.is.State == record.Succeeded && readLast[t.key] == 0 {
			r.doubt(final.at, "the results of task %s were not read after the faults", t.key)
		}
	}
}

// retriesKept: a task fails when, and only when, it has used up its retries. Kills use none.
func retriesKept(f *facts, r *Result) {
	for _, t := range f.tasks.byKey {
		final, ok := t.final()
		if !ok || t.job == nil {
			continue
		}
		exits := 0
		for _, s := range t.containers {
			if s.exitedWith(false) {
				exits++
			}
		}
		r.count(exits > 0)
		allowed := t.job.Retries + 1
		if exits > allowed || final.is.State == record.Succeeded && exits == allowed ||
			final.is.State == record.Failed && exits < allowed && !f.tasks.cancelledBy(t, final.at) {
			r.violate(final.at, "task %s is %s after %d failed exits, with %d retries", t.key, final.is.State, exits, t.job.Retries)
		}
	}
}

// afterKept: no task starts before the jobs that it waits for have succeeded. If one does not, its job is cancelled.
func afterKept(f *facts, r *Result) {
	for _, j := range f.jobs.byNumber {
		r.count(len(j.After) > 0)
		var earliest record.Time
		for _, number := range j.After {
			for _, t := range f.tasksOf(f.jobs.byNumber[number]) {
				for _, s := range t.containers {
					if s.exitedWith(true) {
						earliest = max(earliest, s.lastRan)
					}
				}
			}
		}
		if f.jobs.doomed(j) {
			earliest = never
		}
		for _, t := range f.tasksOf(j) {
			if i := slices.IndexFunc(t.containers, func(s *story) bool { return s.admitted+f.skew < earliest }); i >= 0 {
				r.violate(t.containers[i].admitted, "task %s ran, though the jobs %v had not succeeded", t.key, j.After)
			}
		}
	}
}

// cancelKept: once a job's cancellation is acknowledged, each task is final or being stopped, and none is placed again.
// The job ends with no second call.
func cancelKept(f *facts, r *Result) {
	for _, j := range f.jobs.byNumber {
		i := slices.IndexFunc(j.views, func(v timed[record.Job]) bool { return v.is.ByCancel })
		if i < 0 {
			continue
		}
		r.Cases++
		since := j.views[i].at
		settled := f.phases[record.Settled]
		if slices.ContainsFunc(j.views, func(v timed[record.Job]) bool {
			return v.is.Sent > since && v.is.Queued+v.is.Live > 0 || since < settled && v.is.Sent > settled && !v.is.Final()
		}) {
			r.violate(since, "job %s was cancelled, and a task of it was not", j.Key)
		}
		for _, t := range f.tasksOf(j) {
			// One may have been on its way.
			if late := slices.DeleteFunc(slices.Clone(t.containers), func(s *story) bool { return s.admitted < since+f.skew }); len(late) > 1 {
				r.violate(late[1].admitted, "task %s was placed again after its job was cancelled", t.key)
			}
		}
	}
}
