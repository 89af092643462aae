package queue

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// A revival is the work of RetryJob on one job. Final tasks and jobs are only in the store, and may be a million, so the
// driver reads them a slice at a time: it takes [Core.Revivals], fills them with [ReadRevivals], and gives them to
// [Core.Revive]. The job's row says how far that has come, so another leader goes on from there, and the job starts
// nothing until all of it is stored.
//
// What the driver reads must still be true when the Core takes it. So it lets no other call of RetryJob, Revive, Dismiss, DropSpecs
// or RepeatCancels come between a read and the save of what followed from it.

const (
	// retryKeysKept bounds those in a job's row. The store keeps them all.
	retryKeysKept = 16
	// sliceJobs bounds the jobs that one change revives or looks at.
	sliceJobs = 64
)

// ErrNoRetry means that a job can't be retried as things are. Nothing was changed.
var ErrNoRetry = errors.New("it can't be retried")

// Stored is what a revival reads.
type Stored interface {
	// Get returns a task, or ErrNotFound.
	Get(id TaskID) (Task, error)
	// Job returns a listed job, or ErrNoJob.
	Job(id TaskID) (*pb.JobRow, error)
	// ListJobs returns some of the jobs that a request asks for, and where to go on, which is zero at the end.
	ListJobs(m *pb.ListJobsRequest, limit int, scope string) (jobs []*pb.Job, next uint64, err error)
	// HadRetry reports whether a job's row has ever had a key of RetryJob.
	HadRetry(job TaskID, key string) (bool, error)
	// Dependants returns some of the jobs that were submitted to wait for one, and where to go on, which is zero at the end.
	Dependants(job, from TaskID, limit int) (ids []TaskID, next TaskID, err error)
	// Unsuccessful does the same for a job's tasks that failed or were cancelled.
	Unsuccessful(job, from TaskID, limit int) (tasks []Task, next TaskID, err error)
}

// StoredJob is a job as the store has it, with the states of those that it was to wait for.
type StoredJob struct {
	Row     *pb.JobRow
	awaited map[uint64]pb.JobState // Unspecified for one that is forgotten.
	hadKey  bool                   // See ReadRetry.
}

// ReadRetry returns the job of a request, for [Core.RetryJob].
func ReadRetry(s Stored, m *pb.RetryJobRequest) (*StoredJob, error) {
	j, err := ReadJob(s, TaskID(m.GetId()))
	if err == nil {
		j.hadKey, err = s.HadRetry(TaskID(m.GetId()), m.GetKey())
	}
	return j, err
}

// ReadJob returns a listed job, or ErrNoJob.
func ReadJob(s Stored, id TaskID) (*StoredJob, error) {
	row, err := s.Job(id)
	if err != nil {
		return nil, err
	}
	j := &StoredJob{Row: row, awaited: map[uint64]pb.JobState{}}
	for _, id := range row.GetAwaited() {
		other, err := s.Job(TaskID(id))
		if err != nil && !errors.Is(err, ErrNoJob) {
			return nil, err
		}
		j.awaited[id] = other.GetJob().GetState()
	}
	return j, nil
}

// CheckRetry says what is wrong with a request, if anything.
func CheckRetry(m *pb.RetryJobRequest) error {
	if memory := grant.Bytes(m.GetMemoryBytes()); memory < 0 || memory > apipb.MaxMemory {
		return badField("memory_bytes", "must be from 0 to %v", apipb.MaxMemory)
	}
	if m.GetKey() == "" {
		return nil
	}
	return apipb.CheckID("key", container.ID(m.GetKey()))
}

// RetryJob begins the revival of a job, unless there is nothing to revive. scope is the caller's. After ErrUnsettled, read the job again.
func (c *Core) RetryJob(stored *StoredJob, m *pb.RetryJobRequest, scope string) error {
	j, row := c.open[TaskID(m.GetId())], stored.Row
	if j != nil {
		row = j.row
	}
	switch {
	case j == nil && !JobIsFinal(row.GetJob()), len(c.finalCancels) > 0:
		return ErrUnsettled
	case stored.hadKey, slices.Contains(row.GetRetryKeys(), m.GetKey()), row.GetJob().GetSucceeded() == row.GetJob().GetTasks():
		return nil
	case !c.mayRevive(scope, row.GetJob()):
		return fmt.Errorf("a retry for team %s: %w: its submitter is now in team %s", cmp.Or(row.GetJob().GetTeam(), DefaultTeam), ErrNotAllowed, c.teamOf(scope))
	case !row.GetKeepsSpecs():
		return fmt.Errorf("%w: its spec is not kept, since it was cancelled as a whole, or submitted while a scheduler was of 0.3.0; submit it again", ErrNoRetry)
	case j != nil && (row.GetRevival() != nil || row.GetJob().GetCancelledBy() != 0 || j.group != nil && row.GetJob().GetFailed() > 0):
		return ErrUnsettled
	case j == nil:
		var err error
		if j, err = c.reopen(stored); err != nil {
			return err
		}
	}
	if key := m.GetKey(); key != "" {
		old := j.row.GetRetryKeys()
		j.row.RetryKeys = slices.Concat(old[max(0, len(old)+1-retryKeysKept):], []string{key})
		c.noteJob(j)
	}
	if counts := j.row.GetJob(); counts.GetFailed()+counts.GetCancelled() > 0 {
		c.beginRevival(j, &pb.Revival{Root: m.GetId(), Scope: scope, MemoryBytes: m.GetMemoryBytes()})
	}
	return nil
}

// mayRevive reports whether a caller may still act for a job's team, whose present secrets and files the tasks would get.
func (c *Core) mayRevive(scope string, m *pb.Job) bool {
	return c.mayActFor(scope, cmp.Or(m.GetTeam(), DefaultTeam))
}

// reopen makes a final job open, unless one that it needs has not succeeded and never will.
func (c *Core) reopen(stored *StoredJob) (*job, error) {
	row := proto.CloneOf(stored.Row)
	m := row.GetJob()
	for _, id := range row.GetAwaited() {
		switch state := stored.awaited[id]; {
		case c.open[TaskID(id)] != nil:
			m.After = append(m.After, id)
		case state == pb.JobState_JOB_STATE_SUCCEEDED, slices.Contains(m.GetAfterAny(), id):
		case state > pb.JobState_JOB_STATE_SUCCEEDED:
			return nil, fmt.Errorf("%w: it needs job %d, which did not succeed; retry that one", ErrNoRetry, id)
		case state != pb.JobState_JOB_STATE_UNSPECIFIED:
			return nil, ErrUnsettled
		case m.GetStartedAt() == nil:
			return nil, fmt.Errorf("%w: it needs job %d, whose outcome is forgotten; submit it again", ErrNoRetry, id)
		}
	}
	m.State, m.FinishedAt, m.CancelledBy = pb.JobState_JOB_STATE_UNSPECIFIED, nil, 0
	row.Cancelling, row.FinalAgeMicros = false, 0
	return c.openJob(row), nil
}

func (c *Core) beginRevival(j *job, r *pb.Revival) {
	r.NextDependant, r.NextTask = uint64(j.ID), uint64(j.ID)
	c.hold(j)
	j.row.Revival, j.refusers = r, nil // The nodes' settings may have been mended.
	j.row.Job.Reruns++
	c.reviving = append(c.reviving, j)
	c.noteJob(j)
}

// resumeRevivals takes up those that an earlier leader left.
func (c *Core) resumeRevivals() {
	for _, id := range slices.Sorted(maps.Keys(c.open)) {
		if j := c.open[id]; j.row.GetRevival() != nil {
			c.reviving = append(c.reviving, j)
		}
	}
}

// Reviving reports whether a call of RetryJob for a job has work left, on that job or on another.
func (c *Core) Reviving(root TaskID) bool {
	return slices.ContainsFunc(c.reviving, func(j *job) bool { return j.row.GetRevival().GetRoot() == uint64(root) })
}

// Revival is the next slice of one job's revival.
type Revival struct {
	job                     TaskID
	nextDependant, nextTask TaskID // As in the row. ReadRevivals moves them past what it reads.
	dependants              []*StoredJob
	tasks                   []Task
}

// Revivals returns those whose turn it is. Read them only once the present state is stored.
func (c *Core) Revivals() (some []*Revival) {
	c.reviving = slices.DeleteFunc(c.reviving, func(j *job) bool { return j.row.GetRevival() == nil })
	for _, j := range c.reviving[:min(len(c.reviving), sliceJobs)] {
		r := j.row.GetRevival()
		some = append(some, &Revival{job: j.ID, nextDependant: TaskID(r.GetNextDependant()), nextTask: TaskID(r.GetNextTask())})
	}
	return some
}

// ReadRevivals fills as many as one change can take, and returns those.
func ReadRevivals(s Stored, all []*Revival) ([]*Revival, error) {
	jobs, tasks := 0, 0
	for i, r := range all {
		if jobs >= sliceJobs || tasks >= SliceTasks {
			return all[:i], nil
		}
		if err := r.read(s); err != nil {
			return nil, fmt.Errorf("revive job %d: %w", r.job, err)
		}
		jobs, tasks = jobs+len(r.dependants), tasks+len(r.tasks)
	}
	return all, nil
}

func (r *Revival) read(s Stored) (err error) {
	var ids []TaskID
	if r.nextDependant != 0 {
		ids, r.nextDependant, err = s.Dependants(r.job, r.nextDependant, sliceJobs)
	}
	for _, id := range ids {
		switch j, err := ReadJob(s, id); {
		case err == nil:
			r.dependants = append(r.dependants, j)
		case !errors.Is(err, ErrNoJob):
			return err
		}
	}
	if err == nil && r.nextDependant == 0 {
		r.tasks, r.nextTask, err = s.Unsuccessful(r.job, r.nextTask, SliceTasks)
	}
	return err
}

// Revive takes what ReadRevivals returned. It reports false if all of it has to wait for jobs that are still being cancelled.
func (c *Core) Revive(now mono.Time, read []*Revival) (advanced bool) {
	if len(c.finalCancels) > 0 {
		return false
	}
	c.reviving = slices.Concat(c.reviving[len(read):], c.reviving[:len(read)])
	for _, r := range read {
		j := c.open[r.job]
		if j == nil || j.row.GetRevival() == nil { // It was cancelled meanwhile.
			continue
		}
		if slices.ContainsFunc(r.dependants, func(d *StoredJob) bool { return !c.reviveDependant(j, d) }) {
			continue
		}
		advanced = true
		c.noteJob(j)
		for i := range r.tasks {
			if t := &r.tasks[i]; !t.dismissed || j.row.GetRevival().GetRoot() == uint64(j.ID) {
				c.reviveTask(now, j, t)
			}
		}
		j.row.Revival.NextDependant, j.row.Revival.NextTask = uint64(r.nextDependant), uint64(r.nextTask)
		if r.nextTask == 0 {
			j.row.Revival = nil
			c.cancelIfAbandoned(now, j)
			c.closeIfOver(now, j)
		}
	}
	return advanced
}

// reviveDependant has a job wait again for one that is being revived, if it should. It reports false if it is too early to tell.
func (c *Core) reviveDependant(of *job, stored *StoredJob) (settled bool) {
	m, revival := stored.Row.GetJob(), of.row.GetRevival()
	if j := c.open[TaskID(m.GetId())]; j != nil {
		c.awaitAgain(j, of)
		return j.row.GetJob().GetCancelledBy() == 0
	}
	if !JobIsFinal(m) {
		return false
	}
	mine := cmp.Or(revival.GetScope(), m.GetOwner()) == m.GetOwner() && c.mayRevive(revival.GetScope(), m)
	if m.GetCancelledBy() == 0 || !stored.Row.GetKeepsSpecs() || !mine {
		return true
	}
	j, err := c.reopen(stored)
	if err == nil {
		c.beginRevival(j, &pb.Revival{Root: revival.GetRoot(), Scope: revival.GetScope()})
	}
	return !errors.Is(err, ErrUnsettled) // If it needs another job that failed, the retry of that one revives it.
}

// awaitAgain keeps a step that was to follow any outcome, and has not started, from running beside the job that it follows.
func (c *Core) awaitAgain(j, other *job) {
	m, id := j.row.GetJob(), uint64(other.ID)
	if !slices.Contains(m.GetAfterAny(), id) || slices.Contains(m.GetAfter(), id) || m.GetStartedAt() != nil || j.running > 0 {
		return
	}
	m.After = append(m.After, id)
	c.await(j, other.ID)
	c.hold(j)
	c.noteJob(j)
}

// reviveTask queues a final task again, with all of its retries. It remembers its containers, so that no id is used twice and no end counts twice.
func (c *Core) reviveTask(now mono.Time, j *job, final *Task) {
	if final.State == Failed {
		j.row.Job.Failed--
	} else {
		j.row.Job.Cancelled--
	}
	t := &task{id: final.ID, job: j, shape: final.Shape, deadline: final.Deadline, specSize: final.SpecSize}
	t.shape.Team, t.shape.Request.Memory = j.team, max(t.shape.Request.Memory, grant.Bytes(j.row.GetRevival().GetMemoryBytes()))
	c.admit(t)
	if final.Last != "" || final.requests > 0 {
		t.tries = &tries{Attempts: final.Attempts, requests: final.requests}
		t.Retries, t.Node = 0, ""
		if t.endedUnexplained() {
			t.End.Detail = ""
		}
	}
	if final.Last != "" {
		c.markStarted(t)
	}
	if stray := c.strays[t.id]; stray != nil && stray.Stopping { // The retry comes after whatever that was for.
		t.try()
		t.count(stray.ID)
	}
	c.note(t)
	c.unsaved.Tasks[len(c.unsaved.Tasks)-1].Revived = true
	c.adoptStray(now, t)
}

// Dismissible reports whether a task may yet run without a retry of its own job.
func (t *Task) Dismissible() bool {
	return t.State != Succeeded && t.State != Failed && t.Job.Listed && !t.dismissed
}

// Dismiss is Cancel for a task that may be final. stored is its row. After ErrUnsettled, read that again.
func (c *Core) Dismiss(now mono.Time, stored Task) error {
	switch {
	case c.tasks.get(stored.ID) != nil:
		c.Cancel(now, stored.ID)
	case !stored.State.Final():
		return ErrUnsettled
	case stored.Dismissible():
		stored.dismissed = true
		c.unsaved.Tasks, c.weight = append(c.unsaved.Tasks, stored), c.weight+rowWeight
	}
	return nil
}

// DropSpecs is CancelJob for a final job that could still be retried. stored is its row.
func (c *Core) DropSpecs(stored *pb.JobRow) {
	row := proto.CloneOf(stored)
	row.KeepsSpecs = false
	c.noteJob(&job{row: row, weight: weightOfRow(row)})
	for _, id := range slices.Sorted(maps.Keys(c.strays)) {
		if first := TaskID(row.GetJob().GetId()); id >= first && id < first+TaskID(row.GetJob().GetTasks()) {
			c.stopStray(id, container.StopJob)
		}
	}
}

// Waiting returns some of the open jobs that wait for one, directly or through others. With a scope, they are that owner's.
func (c *Core) Waiting(id TaskID, scope string, limit int) []uint64 {
	found := map[uint64]bool{}
	for next := []TaskID{id}; len(next) > 0; next = next[1:] {
		for _, j := range c.dependents[next[0]] {
			if len(found) < limit && c.open[j.ID] == j && !found[uint64(j.ID)] && (scope == "" || scope == j.Owner) {
				found[uint64(j.ID)], next = true, append(next, j.ID)
			}
		}
	}
	return slices.Sorted(maps.Keys(found))
}
