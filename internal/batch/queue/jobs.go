package queue

import (
	"maps"
	"slices"
	"strconv"
	"strings"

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
	team       placement.Team
	row        *pb.JobRow  // Nil unless it is listed. Its counts of queued and running tasks, and its state, are not kept up.
	weight     grant.Bytes // Of its row, which names all of its outputs.
	running    uint32
	collecting uint32          // Of those.
	spec       *container.Spec // Nil unless it was submitted to this Core, and there was room to hold it.
	// held keeps its tasks out of the line. It is set while its row holds it, in memory or in the store. It says nothing
	// of whether they have run: the job may be half cancelled, or its row from a backup.
	held     bool
	outgrew  bool      // One of its tasks reached its limit in huge pages.
	unsaved  bool      // It is in jobs.changed.
	chore    *chore    // Nil unless it is in jobs.busy.
	refusers *refusers // Nil unless it is listed, and a node has refused its image or user.
	slots    *slots    // Nil unless it has a max_running.
	group    *group    // Nil unless its tasks start together.
	load     *workload
	due      placement.Due // Only [Core.setDue] changes it.
	learned  learned       // See learnedOf.

	cancelledWhole bool // By [Core.CancelJob] of this Core.
	cancelFound    bool // The ledger shows that it was cancelled as a whole. It may end before that is repeated.
}

// jobs is the listed jobs that are not final.
type jobs struct {
	open       map[TaskID]*job
	dependents map[TaskID][]*job // By the open job that they wait for. Some may be final.
	verdicts   []verdict         // Oldest first.
	holdings
	changed   []*job
	busy      []*job // Oldest first. Some may have no chore left.
	reviving  []*job // In the order of their turns. Some may be done.
	reranking []rerank
	limited   []*job // Those that have slots, by id.
	unfilled  []*slots
}

// partSize is never zero, which is how a task shows that it has no part.
func partSize(part *container.Spec) grant.Bytes { return 1 + sizeOf(part) }

func weightOfRow(row *pb.JobRow) grant.Bytes {
	return grant.Bytes(rowWeight + proto.Size(row.GetJob()))
}

func (c *Core) openJob(row *pb.JobRow) *job {
	m := row.GetJob()
	j := &job{row: row, team: c.teamNumber(m.GetTeam()), held: true, load: new(workload), weight: weightOfRow(row)}
	j.Job = Job{ID: TaskID(m.GetId()), Owner: m.GetOwner(), Team: m.GetTeam(), Submitted: TimeOf(m.GetSubmittedAt()), Listed: true}
	if m.GetTogether() {
		j.group = &group{job: j}
		c.allGroups = append(c.allGroups, j.group)
	} else if limit := m.GetMaxRunning(); limit > 0 {
		c.openSlots(j, limit)
	}
	c.open[j.ID] = j
	c.withdrawVerdict(j.ID)
	c.reviewDue(j)
	c.occupy(j.team, 0, grant.Bytes(row.GetSpecBytes()))
	for _, other := range m.GetAfter() {
		c.await(j, TaskID(other))
	}
	return j
}

func (c *Core) closeJob(j *job) {
	delete(c.open, j.ID)
	c.closeSlots(j)
	if j.group != nil {
		c.allGroups = slices.DeleteFunc(c.allGroups, func(g *group) bool { return g == j.group })
	}
	c.setDue(j, 0)
	c.rememberRuns(j)
	c.dropJobSpec(j)
	c.occupy(j.team, 0, -grant.Bytes(j.row.GetSpecBytes()))
	c.decide(j.ID, j.row.GetJob().GetSucceeded() == j.row.GetJob().GetTasks())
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

func (j *job) over() bool { return j.unfinished() == 0 && j.row.GetRevival() == nil }

func (j *job) view() *pb.Job {
	m := j.row.GetJob().CloneVT()
	m.Running, m.Queued = j.running, j.unfinished()-j.running
	switch over := j.over(); {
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

// JobIsFinal reports whether a job can never change, but for a retry.
func JobIsFinal(m *pb.Job) bool { return m.GetState() >= pb.JobState_JOB_STATE_SUCCEEDED }

// noteJob has a listed job's state stored, as it is at the next save.
func (c *Core) noteJob(j *job) {
	if !j.unsaved {
		j.unsaved, c.changed, c.weight = true, append(c.changed, j), c.weight+j.weight
	}
}

func (c *Core) unsavedJobs() (rows []*pb.JobRow) {
	for _, j := range c.changed {
		row := StateOf(j.row)
		row.Job, row.Spec = j.view(), j.row.GetSpec()
		rows = append(rows, row)
		j.unsaved, j.row.Spec = false, nil
	}
	c.changed = nil
	return rows
}

// StateOf returns a row without its spec.
func StateOf(row *pb.JobRow) *pb.JobRow {
	return &pb.JobRow{
		Job: row.GetJob(), SpecBytes: row.GetSpecBytes(), Key: row.GetKey(), Missing: row.GetMissing(), Cancelling: row.GetCancelling(),
		KeepsSpecs: row.GetKeepsSpecs(), Awaited: row.GetAwaited(), FinalAgeMicros: row.GetFinalAgeMicros(),
		Revival: proto.CloneOf(row.GetRevival()), RetryKeys: row.GetRetryKeys(), RunTimes: proto.CloneOf(row.GetRunTimes()),
	}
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
	c.noteJob(j)
	c.closeIfOver(now, j)
}

func (c *Core) closeIfOver(now mono.Time, j *job) {
	if !j.over() || c.open[j.ID] != j {
		return
	}
	m := j.row.GetJob()
	m.FinishedAt, m.After = timeTo(c.wall(now)), nil
	j.row.KeepsSpecs = j.row.GetKeepsSpecs() && !j.cancelFound && m.GetSucceeded() < m.GetTasks()
	c.closeJob(j)
}

// holds reports whether a row lets none of its job's tasks start.
func holds(row *pb.JobRow) bool {
	return len(row.GetJob().GetAfter()) > 0 || row.GetMissing() > 0 || row.GetCancelling() || row.GetRevival() != nil
}

// mayStart reports whether a task belongs in line, if it is queued.
func (t *task) mayStart() bool { return !t.cancelling && !t.job.held && !t.isUndecided() }

// hold takes a job's tasks out of the line.
func (c *Core) hold(j *job) {
	if !j.held {
		j.held = true
		c.eachTaskOf(j, c.leaveLine)
	}
}

// release puts a held job's queued tasks in line, unless a stored row holds it, or a newer one does.
func (c *Core) release(stored *pb.JobRow) {
	j := c.open[TaskID(stored.GetJob().GetId())]
	if j == nil || !j.held || holds(stored) || holds(j.row) {
		return
	}
	j.held = false
	c.eachTaskOf(j, func(t *task) {
		if t.phase == held {
			c.enqueue(t, c.placer.Add)
		}
	})
	c.fillSlots()
}

func (c *Core) eachTaskOf(j *job, f func(*task)) {
	for i := range j.row.GetJob().GetTasks() {
		if t := c.tasks.get(j.ID + TaskID(i)); t != nil {
			f(t)
		}
	}
}

// ReplayJobs is [Core.Replay] for all the listed jobs of a change. It goes before that of the same change.
func (c *Core) ReplayJobs(rows ...*pb.JobRow) {
	var final []*job // They close last, since a later row may be of a new job that waits for one.
	for _, stored := range rows {
		row := StateOf(stored)
		j := c.open[TaskID(row.GetJob().GetId())]
		if j == nil {
			j = c.openJob(row)
		}
		for _, other := range row.GetJob().GetAfter() {
			if !slices.Contains(j.row.GetJob().GetAfter(), other) { // That one is being retried.
				c.await(j, TaskID(other))
			}
		}
		before := j.row.GetJob()
		j.row, j.learned = row, learned{}
		c.followTerms(j, before)
		if row.GetJob().GetCancelledBy() != 0 {
			c.setDue(j, 0)
		}
		switch {
		case JobIsFinal(row.GetJob()):
			final = append(final, j)
		case holds(row):
			c.hold(j)
		default:
			c.release(row)
		}
	}
	for _, j := range final {
		c.closeJob(j)
	}
	c.nextToHear() // So that a standby keeps no verdict that its leader has passed on.
}

// IndexOf returns the index of one of a job's tasks.
func IndexOf(job *pb.Job, task TaskID) uint32 {
	return job.GetFirstIndex() + uint32(uint64(task)-job.GetId())
}

// emptyStdin is stored, as the label of a part whose empty input replaces its job's. A spec can't tell empty from unset.
const emptyStdin = "empty-stdin"

func replacesStdin(part *container.Spec) bool {
	_, empty := part.Labels[emptyStdin]
	return empty || len(part.Stdin) > 0
}

// WithPart returns a job's spec with what one task adds.
func WithPart(shared, part *container.Spec) *container.Spec {
	spec := *shared
	spec.Args, spec.Files = slices.Concat(shared.Args, part.Args), slices.Concat(shared.Files, part.Files)
	if len(part.Env) > 0 {
		spec.Env = withEnv(shared.Env, part.Env)
	}
	if replacesStdin(part) {
		spec.Stdin = part.Stdin
	}
	return &spec
}

func withEnv(env, more map[string]string) map[string]string {
	all := make(map[string]string, len(env)+len(more))
	maps.Copy(all, env)
	maps.Copy(all, more)
	return all
}

// indexMark stands for a task's index in the names of a job's outputs. No index is longer, so a spec can't outgrow its limits by it.
const indexMark = "{index}"

// The ids that releases up to 0.3.0 gave, in microseconds since 2026. Later ones count nanoseconds, and a harness counts from 1.
const firstOldID, lastOldID TaskID = 1 << 40, 1 << 50

// HasPlainOutputs reports whether a job was submitted when indexMark was plain text.
func HasPlainOutputs(job TaskID) bool { return job >= firstOldID && job <= lastOldID }

// OutputsOfTask returns a job's outputs as the task at some index has them.
func OutputsOfTask(job TaskID, outputs []string, index uint32) []string {
	if HasPlainOutputs(job) {
		return outputs
	}
	return OutputsOf(outputs, uint64(index))
}

// OutputsOf puts an index in the place of each indexMark.
func OutputsOf(outputs []string, index uint64) []string {
	own := slices.Clone(outputs)
	for i, name := range own {
		own[i] = strings.ReplaceAll(name, indexMark, strconv.FormatUint(index, 10))
	}
	return own
}
