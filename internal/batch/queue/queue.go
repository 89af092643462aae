package queue

import (
	"errors"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/placement"
	"sublet.example/sublet/mono"
)

// The bounds of a queue. See [Core.Fits] for its reserve beyond the first two.
const (
	MaxTasks     = 4 << 20       // Unfinished tasks, besides those that run. A pool of 250,000 nodes runs more than this.
	MaxSpecBytes = 4 * grant.GiB // Their specs together.
	MaxPage      = 10_000        // The tasks or jobs in one page of a list.
)

// The errors of a queue. Nothing was changed.
var (
	ErrFull        = errors.New("the queue is full")
	ErrNotFound    = errors.New("no such task: it finished too long ago, or this is not the queue that took it")
	ErrNoJob       = errors.New("no such job: it finished more than 7 days ago, is another submitter's, or was not submitted as a job")
	ErrKeyTaken    = errors.New("the key names a task with another spec")
	ErrJobKeyTaken = errors.New("the key names another job")
)

// Counts says how many tasks are in each state.
type Counts struct {
	// ByState counts the present tasks in each state that is not final, and the tasks that this Core has brought
	// to each one that is.
	ByState    [Cancelled + 1]int
	BackingOff int // Tasks that wait after early kills, or for a retry. Their state is Queued, but ByState leaves them out.
	InLine     int // Those of the queued tasks that may start as soon as there is room.
	Unstarted  int // Unfinished tasks that have never been acknowledged.
	SpecBytes  grant.Bytes
	Submitted  uint64 // Tasks that the queue has ever taken.
	Kills      int    // Seen by this Core, as are Refusals.
	Refusals   int
}

// Counts returns the present counts.
func (c *Core) Counts() Counts {
	counts := c.counts
	counts.SpecBytes = c.heldByAll.specs
	counts.BackingOff, counts.InLine = c.inPhase[backingOff], c.inPhase[ready]
	for p := held; p < phases; p++ {
		if p != backingOff {
			counts.ByState[p.state()] += c.inPhase[p]
		}
	}
	return counts
}

// SkipTo makes the ids of new tasks at least this. Without it they count from 1, and only the store keeps them apart.
func (c *Core) SkipTo(id TaskID) { c.next = max(c.next, id) }

// NextID returns the id that the next task would get.
func (c *Core) NextID() TaskID { return c.next }

// Name returns the queue's. It never changes.
func (c *Core) Name() string { return c.queue }

// Unfinished returns how many tasks are not final.
func (c *Core) Unfinished() int { return c.tasks.len() }

// Submit adds tasks as a job that is not listed. They get ids in a row from the one returned, and run once they are saved. The caller has
// checked the specs, the keys and [Core.Fits].
func (c *Core) Submit(now mono.Time, owner string, tasks ...Submission) TaskID {
	job := c.plainJob(Job{ID: c.next, Owner: owner, Team: c.teamOf(owner), Submitted: c.wall(now)})
	for _, s := range tasks {
		t := &task{id: c.next, job: job, shape: placement.ShapeOf(s.Spec), specSize: int32(sizeOf(s.Spec)), keyed: s.Key != ""}
		t.deadline = secondsOf(s.Spec.Deadline)
		t.shape.Team, t.keepsOutput = job.team, len(s.Spec.Outputs) > 0 || !s.DiscardOutput
		c.next++
		c.add(t)
		c.unstored = append(c.unstored, t)
		c.unsaved.Added = append(c.unsaved.Added, Added{t.id, s})
	}
	return job.ID
}

func (c *Core) plainJob(shown Job) *job {
	team := c.teamNumber(shown.teamName())
	return &job{Job: shown, team: team, load: c.singles[team]}
}

// add takes a new task.
func (c *Core) add(t *task) {
	c.counts.Submitted++
	c.admit(t)
	c.note(t)
}

// Cancel ends a task, stopping its container if it has one. The task is dismissed: no retry of another job revives it.
// For one that is final already, follow it with [Core.Dismiss].
func (c *Core) Cancel(now mono.Time, id TaskID) {
	if t := c.tasks.get(id); t != nil && t.job.Listed && !t.dismissed {
		if t.dismissed = true; t.cancelling {
			c.note(t)
		}
	}
	if c.tasks.get(id) == nil {
		c.stopStray(id, container.StopTask)
	}
	c.cancel(now, id)
}

// cancel is Cancel for a task that goes with its job or its group.
func (c *Core) cancel(now mono.Time, id TaskID) {
	switch t := c.tasks.get(id); {
	case t == nil, t.cancelling:
	case t.phase.queued() && (c.session != nil || c.neverAsked(t)):
		c.cancelQueued(now, t)
	default:
		c.markCancelling(t)
		c.note(t)
		if t.tries != nil && t.Container != "" {
			c.stop(t, t.Container)
		}
	}
}

// cancelQueued is for a task that is known to have no container. An undecided end then counts as it is.
func (c *Core) cancelQueued(now mono.Time, t *task) {
	if t.isUndecided() {
		t.setUndecided(false)
		c.conclude(now, t)
	} else {
		c.finish(now, t, Cancelled)
	}
}

// neverAsked reports whether a task was submitted to this Core, and no node was asked to run it.
func (c *Core) neverAsked(t *task) bool {
	return t.id >= c.firstOwn && (t.tries == nil || t.requests == 0)
}

// Get returns a task, if it is unfinished.
func (c *Core) Get(id TaskID) (Task, bool) {
	if t := c.tasks.get(id); t != nil {
		return t.view(), true
	}
	return Task{}, false
}

func (c *Core) admit(t *task) {
	c.tasks.add(t.id, t)
	t.shape.Priority = t.job.priority(t.shape.Priority)
	t.job.load.shape, t.job.load.deadline = t.shape, t.deadline
	c.setPhase(t, held)
	c.counts.Unstarted++
	c.occupy(t.job.team, 0, grant.Bytes(t.specSize))
}

func (c *Core) markStarted(t *task) {
	if !t.started {
		t.started = true
		c.counts.Unstarted--
	}
}

func (c *Core) finish(now mono.Time, t *task, state State) {
	t.keepsOutput = t.phase == collecting      // Only these have output in the queue, which takes a range deletion to forget.
	if stray := c.strays[t.id]; stray != nil { // It is stopped now, and its end must not be taken for that of a revived task.
		t.count(stray.ID)
	}
	c.remove(t)
	c.counts.ByState[state]++
	final := t.view()
	final.State, final.Cancelling = state, false
	final.Container, final.strikes, final.Finished = "", strikes{}, c.wall(now)
	if state != Succeeded && t.job.row.GetKeepsSpecs() && t.tries != nil {
		final.requests = t.requests
	} else {
		final.counted, final.countedBefore = "", ""
	}
	c.unsaved.Tasks, c.weight = append(c.unsaved.Tasks, final), c.weight+rowWeight
	if t.job.row != nil {
		c.tally(now, t.job, state)
	}
	if state == Failed && t.job.group != nil { // The others might wait for it for ever.
		c.eachTaskOf(t.job, func(other *task) { c.cancel(now, other.id) })
	}
}

func (c *Core) remove(t *task) {
	if t.isUndecided() {
		t.setUndecided(false)
	}
	c.setPhase(t, gone)
	c.dropSpec(t)
	if t.tries == nil || !t.started {
		c.counts.Unstarted--
	}
	c.occupy(t.job.team, 0, -grant.Bytes(t.specSize))
	c.tasks.remove(t.id)
	delete(c.cancelling, t.id)
	c.stopStray(t.id, t.stopReason())
}

func sizeOf(spec *container.Spec) grant.Bytes { return grant.Bytes(apipb.SpecSize(spec)) }

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
