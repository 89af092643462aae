package queue

import (
	"maps"
	"slices"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/placement"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// SliceTasks is how many of a job's tasks one change adds or cancels. Every other call waits for that change.
const SliceTasks = 4096

// chore is the adding or the cancelling of a job's tasks, a slice at a time.
//
// No task runs until all are stored, and no key names the job until then, or until it is cancelled on purpose. So a leader
// that finds a job with tasks missing cancels it, and its submitter's next try makes another.
type chore struct {
	shape       placement.Shape
	deadline    Seconds
	partOf      func(index int) *container.Spec
	key         *pb.KeyRow
	uncancelled uint32 // The tasks below this index.
}

// SubmitJob adds a listed job, and gives it its id. Each of its tasks has this spec, which is the row's, with a part added
// unless partOf is nil. The caller has checked all that, and [Core.Fits]. The row waits only for open jobs.
func (c *Core) SubmitJob(now mono.Time, row *pb.JobRow, spec *container.Spec, partOf func(index int) *container.Spec) {
	m := row.GetJob()
	m.Id, m.SubmittedAt = uint64(c.next), timeTo(c.wall(now))
	c.next += TaskID(m.GetTasks())
	j := c.openJob(row)
	c.occupy(j.team, int(m.GetTasks()), 0)
	work := &chore{shape: placement.ShapeOf(spec), deadline: secondsOf(spec.Deadline), partOf: partOf, key: row.GetKey()}
	work.shape.Team = j.team
	row.Key, row.Missing = nil, m.GetTasks()
	c.begin(now, j, work)
}

// CancelJob cancels each task of a listed job for good: no retry revives it.
func (c *Core) CancelJob(now mono.Time, id TaskID) {
	if j := c.open[id]; j != nil {
		j.row.KeepsSpecs, j.row.Revival, j.cancelledWhole = false, nil, true
		c.noteJob(j)
		c.cancelTasks(now, j)
		c.closeIfOver(now, j)
	}
}

func (c *Core) cancelTasks(now mono.Time, j *job) {
	if c.open[j.ID] != j || j.row.GetCancelling() && j.chore != nil {
		return
	}
	missing, added := j.row.GetMissing(), j.row.GetJob().GetTasks()-j.row.GetMissing()
	if j.chore != nil {
		c.occupy(j.team, -int(missing), 0)
		j.row.Key = j.chore.key
	}
	c.hold(j)
	if j.row.Missing, j.row.Cancelling = 0, true; missing > 0 {
		j.row.KeepsSpecs = false
		j.row.Job.Cancelled += missing - 1
		c.tally(now, j, Cancelled)
	}
	c.begin(now, j, &chore{uncancelled: added})
}

// Busy reports whether a job has tasks that are yet to be added or cancelled.
func (c *Core) Busy(id TaskID) bool { return c.open[id] != nil && c.open[id].chore != nil }

// BeingCancelled reports whether a job has tasks that are yet to be cancelled, whether or not this Core has taken that up.
func (c *Core) BeingCancelled(id TaskID) bool {
	return c.open[id] != nil && c.open[id].row.GetCancelling()
}

// Advance does a bounded part of the work that waits, and reports whether any may be left. Call it before each [Core.Unsaved].
func (c *Core) Advance(now mono.Time) (more bool) {
	if !c.awaitsHindsight() {
		c.catchUp(now, c.weight+fullChange)
	}
	if c.busy = slices.DeleteFunc(c.busy, func(j *job) bool { return c.open[j.ID] != j || j.chore == nil }); len(c.busy) > 0 {
		j := c.busy[0]
		c.busy = append(c.busy[1:], j)
		c.doSlice(now, j)
	}
	c.passVerdicts(now)
	c.rerankNext()
	c.noteRecentUse(now)
	c.SaveStarts(now.Add(-startsWait))
	return len(c.busy)+len(c.verdicts)+len(c.reranking) > 0 || c.behind()
}

// resumeChores takes up what an earlier leader left.
func (c *Core) resumeChores(now mono.Time) {
	for _, id := range slices.Sorted(maps.Keys(c.open)) {
		if j := c.open[id]; j != nil && j.chore == nil && (j.row.GetCancelling() || j.row.GetMissing() > 0) {
			c.inTurn(now, func(now mono.Time) { c.cancelTasks(now, j) })
		}
	}
}

func (c *Core) begin(now mono.Time, j *job, work *chore) {
	listed := j.chore != nil
	j.chore = work
	if c.doSlice(now, j); j.chore != nil && !listed {
		c.busy = append(c.busy, j)
	}
}

func (c *Core) doSlice(now mono.Time, j *job) {
	if c.open[j.ID] != nil {
		c.noteJob(j)
	}
	work := j.chore
	if !j.row.GetCancelling() {
		if c.addSlice(j, work); j.row.GetMissing() == 0 {
			j.chore, j.row.Key = nil, work.key
			c.cancelIfAbandoned(now, j)
		}
		return
	}
	for range min(SliceTasks, work.uncancelled) {
		work.uncancelled--
		switch id := j.ID + TaskID(work.uncancelled); {
		case c.tasks.get(id) != nil:
			c.cancel(now, id)
		case j.cancelledWhole:
			c.stopStray(id, container.StopJob)
		default:
			c.stopStray(id, container.StopAttempt)
		}
	}
	if work.uncancelled == 0 {
		j.chore, j.row.Cancelling = nil, false
	}
}

func (c *Core) addSlice(j *job, work *chore) {
	for range min(SliceTasks, j.row.GetMissing()) {
		index := j.row.GetJob().GetTasks() - j.row.GetMissing()
		t := &task{id: j.ID + TaskID(index), job: j, shape: work.shape, deadline: work.deadline}
		if work.partOf != nil {
			part := work.partOf(int(index))
			t.specSize = int32(partSize(part))
			c.unsaved.Parts = append(c.unsaved.Parts, Added{t.id, Submission{Spec: part}})
		}
		c.add(t)
		j.row.Missing--
		c.occupy(j.team, -1, 0)
	}
}
