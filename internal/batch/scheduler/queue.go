package scheduler

import (
	"errors"
	"fmt"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/placement"
	"sublet.example/sublet/mono"
)

// The bounds of a queue.
const (
	MaxTasks     = 4 << 20       // Unfinished tasks.
	MaxSpecBytes = 4 * grant.GiB // Their specs together.
)

// The errors of a queue. Nothing was changed.
var (
	ErrFull     = errors.New("the queue is full")
	ErrNotFound = errors.New("no such task: it finished too long ago, or this is not the queue that took it")
)

// Counts says how many tasks are in each state.
type Counts struct {
	// ByState counts the present tasks in each state that is not final, and the tasks that this Core has brought
	// to each one that is.
	ByState    [Cancelled + 1]int
	BackingOff int // Tasks that wait after early kills. Their state is Queued, but ByState leaves them out.
	Unstarted  int // Unfinished tasks that have never been acknowledged.
	SpecBytes  grant.Bytes
	Submitted  uint64 // Tasks that the queue has ever taken.
	Kills      int    // Seen by this Core, as are Refusals.
	Refusals   int
}

// Counts returns the present counts.
func (c *Core) Counts() Counts {
	counts := c.counts
	counts.ByState[Queued] -= counts.BackingOff
	return counts
}

// Fits returns ErrFull unless the queue has room for more tasks, whose specs have this size in all.
func (c *Core) Fits(tasks int, size grant.Bytes) error {
	if len(c.tasks)+c.missing+tasks > MaxTasks || c.counts.SpecBytes+size > MaxSpecBytes {
		return fmt.Errorf("%w: it holds at most %d unfinished tasks, with %v of specs", ErrFull, MaxTasks, MaxSpecBytes)
	}
	return nil
}

// SkipTo makes the ids of new tasks at least this. Without it they count from 1, and only the store keeps them apart. See idClock.
func (c *Core) SkipTo(id TaskID) { c.next = max(c.next, id) }

// Submit adds tasks as a job that is not listed. They get ids in a row from the one returned, and run once they are saved. The caller has
// checked the specs, the keys and [Core.Fits].
func (c *Core) Submit(now mono.Time, owner string, tasks ...Submission) TaskID {
	job := c.plainJob(Job{ID: c.next, Owner: owner, Team: c.teamOf(owner), Submitted: c.wall(now)})
	for _, s := range tasks {
		t := &task{id: c.next, job: job, shape: placement.ShapeOf(s.Spec), specSize: int32(sizeOf(s.Spec)), keyed: s.Key != "", fresh: true}
		t.shape.Team, t.named = job.team, len(s.Spec.Outputs) > 0 || !s.DiscardOutput
		c.next++
		c.add(t)
		c.unstored = append(c.unstored, t)
		c.unsaved.Added = append(c.unsaved.Added, Added{t.id, s})
	}
	return job.ID
}

func (c *Core) plainJob(shown Job) *job {
	return &job{Job: shown, team: c.teamNumber(shown.teamName())}
}

// add takes a new task.
func (c *Core) add(t *task) {
	c.counts.Submitted++
	c.admit(t)
	c.note(t)
}

// Cancel ends a task for good, stopping its container if it has one. It does nothing unless the task is unfinished.
func (c *Core) Cancel(now mono.Time, id TaskID) {
	switch t := c.tasks[id]; {
	case t == nil || t.cancelling:
	case t.state == Queued && (c.session != nil || t.fresh):
		c.finish(now, t, Cancelled)
	default:
		c.markCancelling(t)
		c.note(t)
		if t.tries != nil && t.Container != "" {
			c.stops = append(c.stops, t.Container)
		}
	}
}

// Get returns a task, if it is unfinished.
func (c *Core) Get(id TaskID) (Task, bool) {
	if t := c.tasks[id]; t != nil {
		return t.view(), true
	}
	return Task{}, false
}

func (c *Core) admit(t *task) {
	t.state, c.tasks[t.id] = Queued, t
	c.counts.ByState[Queued]++
	c.counts.Unstarted++
	c.counts.SpecBytes += grant.Bytes(t.specSize)
}

func (c *Core) move(t *task, to State) {
	c.counts.ByState[t.state]--
	c.counts.ByState[to]++
	t.job.running -= t.underway()
	t.state = to
	t.job.running += t.underway()
}

func (c *Core) markCancelling(t *task) {
	t.job.running += 1 - t.underway()
	t.cancelling, c.cancelling[t.id] = true, t
	c.leaveLine(t)
}

// underway is 1 for a task that its job counts as running. One that is being cancelled may still run, and waits for no room.
func (t *task) underway() uint32 { return uint32(oneIf(t.state != Queued || t.cancelling)) }

func (c *Core) markStarted(t *task) {
	if !t.started {
		t.started = true
		c.counts.Unstarted--
	}
}

func (c *Core) finish(now mono.Time, t *task, state State) {
	t.named = t.collecting // Only these have output in the queue, which takes a range deletion to forget.
	c.remove(t)
	c.counts.ByState[state]++
	t.state, t.cancelling = state, false
	final := t.view()
	final.Container, final.counted, final.countedBefore, final.Finished = "", "", "", c.wall(now)
	final.strikes = strikes{}
	c.unsaved.Tasks, c.weight = append(c.unsaved.Tasks, final), c.weight+rowWeight
	if t.job.row != nil {
		c.tally(now, t.job, state)
	}
}

func (c *Core) remove(t *task) {
	c.leaveLine(t)
	c.dropSpec(t)
	c.charge(t, false)
	t.job.running -= t.underway()
	if t.tries == nil || !t.started {
		c.counts.Unstarted--
	}
	c.counts.ByState[t.state]--
	c.counts.SpecBytes -= grant.Bytes(t.specSize)
	delete(c.tasks, t.id)
	delete(c.cancelling, t.id)
	if stray := c.strays[t.id]; stray != nil {
		c.stops = append(c.stops, stray.ID)
		delete(c.strays, t.id)
	}
	c.stopCollecting(t)
}

func sizeOf(spec *container.Spec) grant.Bytes { return grant.Bytes(apipb.SpecSize(spec)) }
