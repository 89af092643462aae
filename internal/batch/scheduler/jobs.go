package scheduler

import (
	"maps"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/placement"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// job is a Job, as its unfinished tasks share it.
type job struct {
	Job
	team    placement.Team
	row     *pb.JobRow // Nil unless it is listed. Its counts of queued and running tasks, and its state, are not kept up.
	running uint32
	// held keeps its tasks out of the line, until a row is stored that has them all, and waits for no other job. So none of them has run.
	held    bool
	unsaved bool   // It is in jobs.changed.
	chore   *chore // Nil unless it is in jobs.busy.
}

// jobs is the listed jobs that are not final.
type jobs struct {
	open       map[TaskID]*job
	dependents map[TaskID][]*job // By the job that they wait for. Some may be final.
	changed    []*job
	busy       []*job // Oldest first. Some may have no chore left.
	missing    int    // The tasks that their chores are yet to add.
}

// partSize is never zero, which is how a task shows that it has no part.
func partSize(part *container.Spec) grant.Bytes { return 1 + sizeOf(part) }

func (c *Core) openJob(row *pb.JobRow) *job {
	m := row.GetJob()
	j := &job{row: row, team: c.teamNumber(m.GetTeam()), held: true}
	j.Job = Job{ID: TaskID(m.GetId()), Owner: m.GetOwner(), Team: m.GetTeam(), Submitted: TimeOf(m.GetSubmittedAt()), Listed: true}
	c.open[j.ID] = j
	c.counts.SpecBytes += grant.Bytes(row.GetSpecBytes())
	for _, other := range m.GetAfter() {
		c.dependents[TaskID(other)] = append(c.dependents[TaskID(other)], j)
	}
	return j
}

// closeJob returns the jobs that waited for it.
func (c *Core) closeJob(j *job) []*job {
	dependents := c.dependents[j.ID]
	delete(c.open, j.ID)
	delete(c.dependents, j.ID)
	c.counts.SpecBytes -= grant.Bytes(j.row.GetSpecBytes())
	return dependents
}

// abandon cancels a job because one that it waited for did not succeed.
func (c *Core) abandon(now mono.Time, id, because TaskID) {
	if j := c.open[id]; j != nil {
		j.row.Job.CancelledBy = uint64(because)
		c.CancelJob(now, id)
	}
}

// Job returns a listed job, or nil unless it is open.
func (c *Core) Job(id TaskID) *pb.Job {
	if j := c.open[id]; j != nil {
		return j.view()
	}
	return nil
}

func (j *job) unfinished() uint32 {
	m := j.row.GetJob()
	return m.GetTasks() - m.GetSucceeded() - m.GetFailed() - m.GetCancelled()
}

func (j *job) view() *pb.Job {
	m := proto.CloneOf(j.row.GetJob())
	m.Running, m.Queued = j.running, j.unfinished()-j.running
	switch over := j.unfinished() == 0; {
	case over && m.GetFailed() > 0:
		m.State = pb.JobState_JOB_STATE_FAILED
	case over && m.GetCancelled() > 0:
		m.State = pb.JobState_JOB_STATE_CANCELLED
	case over:
		m.State = pb.JobState_JOB_STATE_SUCCEEDED
	case len(m.GetAfter()) > 0:
		m.State = pb.JobState_JOB_STATE_WAITING
	case m.GetStartedAt() == nil:
		m.State = pb.JobState_JOB_STATE_QUEUED
	default:
		m.State = pb.JobState_JOB_STATE_RUNNING
	}
	return m
}

// JobIsFinal reports whether a job can never change.
func JobIsFinal(m *pb.Job) bool { return m.GetState() >= pb.JobState_JOB_STATE_SUCCEEDED }

// noteJob has a listed job's state stored, as it is at the next save.
func (c *Core) noteJob(j *job) {
	if !j.unsaved {
		j.unsaved, c.changed = true, append(c.changed, j)
	}
}

func (c *Core) unsavedJobs() (rows []*pb.JobRow) {
	for _, j := range c.changed {
		row := stateOf(j.row)
		row.Job, row.Spec = j.view(), j.row.GetSpec()
		rows = append(rows, row)
		j.unsaved, j.row.Spec = false, nil
	}
	c.changed = nil
	return rows
}

// stateOf returns a row without its spec.
func stateOf(row *pb.JobRow) *pb.JobRow {
	return &pb.JobRow{Job: row.GetJob(), SpecBytes: row.GetSpecBytes(), Key: row.GetKey(), Missing: row.GetMissing(), Cancelling: row.GetCancelling()}
}

// jobStarted takes the news that one of a job's tasks has had a container.
func (c *Core) jobStarted(now mono.Time, j *job) {
	if j.row != nil && j.row.GetJob().GetStartedAt() == nil {
		j.row.Job.StartedAt = timeTo(c.wall(now))
		c.noteJob(j)
	}
}

// tally counts a task of a listed job as final. The last one decides for the jobs that waited.
func (c *Core) tally(now mono.Time, j *job, state State) {
	m := j.row.GetJob()
	switch state {
	case Succeeded:
		m.Succeeded++
	case Failed:
		m.Failed++
	default:
		m.Cancelled++
	}
	if c.noteJob(j); j.unfinished() > 0 {
		return
	}
	m.FinishedAt, m.After = timeTo(c.wall(now)), nil
	for _, next := range c.closeJob(j) {
		if m.GetSucceeded() < m.GetTasks() {
			c.abandon(now, next.ID, j.ID)
		} else if c.open[next.ID] != nil {
			next.row.Job.After = slices.DeleteFunc(next.row.Job.After, func(id uint64) bool { return id == m.GetId() })
			c.noteJob(next)
		}
	}
}

// release puts a held job's tasks in line, if a stored row says that it waits no more.
func (c *Core) release(row *pb.JobRow) {
	stored := row.GetJob()
	j := c.open[TaskID(stored.GetId())]
	if j == nil || !j.held || len(stored.GetAfter()) > 0 || row.GetMissing() > 0 || j.row.GetCancelling() {
		return
	}
	j.held = false
	for i := range stored.GetTasks() {
		if t := c.tasks[j.ID+TaskID(i)]; t != nil {
			c.placer.Add(&t.ticket, t, t.shape)
		}
	}
}

// ReplayJobs is [Core.Replay] for listed jobs. It goes before that of the same change.
func (c *Core) ReplayJobs(rows ...*pb.JobRow) {
	for _, stored := range rows {
		row := stateOf(stored)
		j := c.open[TaskID(row.GetJob().GetId())]
		if j == nil {
			j = c.openJob(row)
		}
		if j.row = row; JobIsFinal(row.GetJob()) {
			c.closeJob(j)
		}
		c.release(row)
	}
}

// mayRetry reports whether an end is a failed exit that the task's job forgives.
func (t *task) mayRetry(end container.End) bool {
	return end.Reason == container.Exited && end.ExitCode != 0 && t.Retries < t.job.row.GetJob().GetRetries() && !t.cancelling
}

// withPart returns a job's spec with what one task adds.
func withPart(shared, part *container.Spec) *container.Spec {
	spec := *shared
	spec.Args, spec.Files = slices.Concat(shared.Args, part.Args), slices.Concat(shared.Files, part.Files)
	if len(part.Env) > 0 {
		spec.Env = withEnv(shared.Env, part.Env)
	}
	if len(part.Stdin) > 0 {
		spec.Stdin = part.Stdin
	}
	return &spec
}

// withPlace returns env with the variables that tell a task where in its job it is.
func withPlace(env map[string]string, job TaskID, index, count uint64) map[string]string {
	return withEnv(env, map[string]string{
		"SUBLET_JOB_ID":     strconv.FormatUint(uint64(job), 10),
		"SUBLET_TASK_INDEX": strconv.FormatUint(index, 10),
		"SUBLET_TASK_COUNT": strconv.FormatUint(count, 10),
	})
}

func withEnv(env, more map[string]string) map[string]string {
	all := make(map[string]string, len(env)+len(more))
	maps.Copy(all, env)
	maps.Copy(all, more)
	return all
}
