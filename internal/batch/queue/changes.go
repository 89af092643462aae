package queue

import (
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// Mark says how far a queue has come.
type Mark struct {
	Next      TaskID       // No task has this id, or a higher one.
	Submitted uint64       // Tasks that the queue has ever taken.
	Read      grant.Cursor // The tasks reflect the ends up to here. They may reflect some of those after, which then count no second time.
	restores
}

// Changes is what must be stored next, all or nothing. Where tasks run is not stored: each session learns that from the ledger.
type Changes struct {
	Mark
	Added []Added // The new tasks' specs and keys, in order of id.
	Tasks []Task  // New states, in order. A new task has one too.

	Jobs      []*pb.JobRow   // New states of listed jobs.
	Parts     []Added        // What their new tasks add to their specs.
	Usage     []*pb.UsageRow // To add.
	Teams     *pb.Teams      // Nil unless they have changed.
	RecentUse *pb.RecentUse  // Nil in most changes.

	Secrets []*pb.SecretRow
	Pieces  []*pb.Piece
	Outputs []*pb.KeptOutput

	Attempts    []Attempt      // Each goes with a new state of its task.
	PeriodUsage []*pb.UsageRow // The last day's part of Usage again, by UsagePeriod.

	DeletedCheckpoints []uint64 // Of these final tasks.
}

// Empty reports whether there is nothing to store but the Mark.
func (c *Changes) Empty() bool {
	return len(c.Tasks)+len(c.Jobs)+len(c.Usage)+len(c.Pieces)+len(c.Secrets)+len(c.DeletedCheckpoints) == 0 && c.Teams == nil && c.RecentUse == nil
}

// Added is what is stored once for a task.
type Added struct {
	ID TaskID
	Submission
}

// Unsaved returns the changes since its last call. From then on it fills the slices of spare, which may be zero.
func (c *Core) Unsaved(spare Changes) Changes {
	c.observer.Flush()
	if c.weight > 0 {
		c.vouch()
	}
	changes := c.unsaved
	changes.Mark, changes.Jobs = c.Mark(), c.unsavedJobs()
	changes.Usage, changes.PeriodUsage = c.unsavedUsage()
	c.weight, c.promptlyNoted = 0, 0
	clear(c.dropping)
	clear(spare.Added)
	clear(spare.Tasks)
	clear(spare.Attempts)
	c.unsaved = Changes{Added: spare.Added[:0], Tasks: spare.Tasks[:0], Attempts: spare.Attempts[:0]}
	return changes
}

// Saved takes the news that the oldest changes from Unsaved are stored. Their tasks may now run, and their ends be confirmed.
func (c *Core) Saved(now mono.Time, changes Changes) {
	c.saved = changes.Mark
	for i, added := range changes.Added {
		t := c.unstored[i]
		if t.phase != held {
			continue
		}
		c.observer.Arrived(now, t.id, added.Spec)
		c.enqueue(t, c.placer.Add)
		if c.heldSize+grant.Bytes(t.specSize) <= c.mayHold() {
			c.holdSpec(t, added.Spec)
		}
	}
	c.holdParts(changes.Parts)
	for _, row := range changes.Jobs {
		c.release(row)
	}
	left := copy(c.unstored, c.unstored[len(changes.Added):])
	clear(c.unstored[left:])
	c.unstored = c.unstored[:left]
}

// Replay takes stored states, from the start of the queue or as another Core saves them. It is for a Core that has had no session.
func (c *Core) Replay(mark Mark, tasks ...Task) {
	c.next, c.counts.Submitted, c.read, c.saved = max(1, mark.Next), mark.Submitted, mark.Read, mark
	c.restores, c.firstOwn = mark.restores, c.next
	for i := range tasks {
		from := &tasks[i]
		t := c.tasks.get(from.ID)
		switch {
		case !from.State.Final():
			c.restore(t, from)
		case t != nil:
			c.remove(t)
		}
	}
	c.fillSlots()
}

// restore brings a task to a stored state. It makes the task if t is nil.
func (c *Core) restore(t *task, from *Task) {
	if t == nil {
		if open := c.open[from.Job.ID]; open != nil {
			c.lastJob = open
		} else if c.lastJob.Job != from.Job {
			c.lastJob = c.plainJob(from.Job)
		}
		t = &task{id: from.ID, job: c.lastJob, shape: from.Shape, deadline: from.Deadline, specSize: from.SpecSize, keyed: from.Keyed, keepsOutput: from.KeepsOutput}
		t.shape.Team = t.job.team
		c.admit(t)
		c.enqueue(t, c.placer.Add)
	}
	c.setMemory(t, from.Shape.Request.Memory)
	if t.dismissed = from.dismissed; from.Cancelling {
		c.markCancelling(t)
	}
	wasUndecided := t.isUndecided()
	if from.Last != "" || from.Kills > 0 || from.Retries > 0 {
		t.try()
		t.setUndecided(from.undecided)
		t.Attempts = from.Attempts
		t.Container, t.Node = "", ""
		c.markStarted(t)
	}
	switch {
	case from.collecting:
		c.startCollecting(t)
		t.Node = from.Node
	case from.undecided:
		c.leaveLine(t)
		t.Node = from.Node
	case t.phase == collecting || wasUndecided:
		c.requeue(t)
	}
}

// note has a task's present state stored.
func (c *Core) note(t *task) {
	if t.tries != nil {
		t.startUnsaved = false
	}
	c.unsaved.Tasks, c.weight = append(c.unsaved.Tasks, t.view()), c.weight+rowWeight
}

// HasUnsavedStates reports whether any task has changed since the last call of [Core.Unsaved].
func (c *Core) HasUnsavedStates() bool { return len(c.unsaved.Tasks) > 0 }

// Mark returns how far the Core has come.
func (c *Core) Mark() Mark {
	if c.word != "" && len(c.later) == 0 && !c.holdsEnds() && !c.owesCancels() { // Otherwise the link is not where the tasks are.
		c.read = c.link.Read()
	}
	return Mark{Next: c.next, Submitted: c.counts.Submitted, Read: c.read, restores: c.restores}
}
