package queue

import (
	"fmt"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

const (
	// collectPatience is how long a node that has a task's output may stay out of reach while the brokers are not.
	collectPatience = time.Minute
	// CollectRetry is the pause before a copy that failed is tried again.
	CollectRetry = time.Second
	// Collectors is how many tasks' output is read at once.
	Collectors = 64
	// maxRetrying leaves collectors for other output while a node is dead. Each try of that node's takes seconds.
	maxRetrying = Collectors / 2
	// maxDropped is how often nodes may drop a task's output before it fails. Running it for ever would not help.
	maxDropped = 5
)

// collection is the tasks that have exited on a node with no store, and whose output is their result: those of listed
// jobs, and any other that names files or does not discard its log. Such a task is final only once the driver has copied its output into the queue.
type collection struct {
	collecting map[TaskID]*task
	backlog
	longCopies
	backpressure
	retries  []Exit // To be read again after a failure, oldest first.
	retrying int    // Those of them that are being read.
	// dropping has the tasks whose pieces the unsaved change drops. Pieces are stored ahead of their change, so
	// those of a later attempt must wait for the next one, or they would be dropped too.
	dropping map[TaskID]bool
}

// Exit is a container whose output the driver should read.
type Exit struct {
	Task      TaskID
	Container container.ID
	Team      string
	Recipe    Recipe
	Failed    bool // The task has, whatever becomes of its output.
	Long      bool // See [Core.TooLong].

	node    string
	due     mono.Time
	failing mono.Time // Since when, or zero.
	retried bool      // It counts in retrying.
}

func (c *Core) collect(now mono.Time, t *task) {
	c.startCollecting(t)
	c.note(t)
	c.addExit(now, t)
}

func (c *Core) addExit(now mono.Time, t *task) {
	c.pushExit(Exit{
		Task: t.id, Container: t.Last, node: t.Node, Team: t.job.teamName(), Recipe: t.recipe(),
		Failed: outcome(t.End) != Succeeded, due: now,
	})
}

func (c *Core) startCollecting(t *task) {
	c.setPhase(t, collecting)
	c.dropSpec(t)
	t.Container = ""
}

// HasExits reports whether some output awaits its first try.
func (c *Core) HasExits() bool { return len(c.turns) > 0 }

// NextExit returns output to read. The driver must answer with [Core.Collected], [Core.Unreachable], [Core.Dropped],
// [Core.NoRoom] or [Core.TooLong].
func (c *Core) NextExit(now mono.Time) (e Exit, ok bool) {
	if c.Full() {
		return e, false
	}
	e, ok = c.popExit(Collectors-c.retrying, c.dropping)
	if !ok && len(c.retries) > 0 && c.retries[0].due <= now && c.retrying < maxRetrying {
		e, ok, c.retries, c.retrying = c.retries[0], true, c.retries[1:], c.retrying+1
		e.retried = true
	}
	if !ok {
		return c.popLong()
	}
	return e, ok
}

// endTry frees a collector.
func (c *collection) endTry(e Exit) {
	switch {
	case e.retried:
		c.retrying--
	case e.Long:
		c.longRead(e)
	default:
		c.exitRead(e)
	}
}

// AddPieces has some output stored.
func (c *Core) AddPieces(pieces []*pb.Piece) { c.unsaved.Pieces = append(c.unsaved.Pieces, pieces...) }

// Collected makes a task final, together with the index of the pieces that were added for it.
func (c *Core) Collected(now mono.Time, e Exit, parts []*pb.OutputPart) {
	t := c.endCollection(e, parts)
	c.finish(now, t, outcome(t.End))
	c.holdBackIfLagging(now, e)
}

// Unreachable has the rest of some output read later. It counts as lost once no try has read any for collectPatience.
// advanced says whether this one did, and the result whether there will be another.
func (c *Core) Unreachable(now mono.Time, e Exit, advanced bool, why error) (again bool) {
	if c.GivesUp(now, e, advanced) {
		c.OutputLost(now, e, why)
		return false
	}
	c.endTry(e)
	e.failing, e.due = c.failingSince(now, e, advanced), now.Add(CollectRetry)
	c.retries = append(c.retries, e)
	return true
}

// GivesUp reports whether [Core.Unreachable] would count some output as lost.
func (c *Core) GivesUp(now mono.Time, e Exit, advanced bool) bool {
	return now.Sub(c.failingSince(now, e, advanced)) >= collectPatience
}

func (c *Core) failingSince(now mono.Time, e Exit, advanced bool) mono.Time {
	if e.failing == 0 || advanced || !c.inTouch(now) {
		return now
	}
	return e.failing
}

// Dropped is OutputLost for output that its node no longer has.
func (c *Core) Dropped(now mono.Time, e Exit, why error) {
	t := c.collecting[e.Task]
	if t.dropped++; t.dropped < maxDropped {
		c.OutputLost(now, e, why)
	} else {
		c.NoRoom(now, e, fmt.Errorf("nodes dropped it %d times before it could be copied", maxDropped))
	}
}

// OutputLost runs a task again that would have succeeded.
func (c *Core) OutputLost(now mono.Time, e Exit, why error) {
	t := c.endCollection(e, nil)
	if outcome(t.End) != Succeeded {
		c.finish(now, t, outcome(t.End))
		return
	}
	t.End = container.End{Reason: container.NodeLost, Usage: t.End.Usage, Detail: container.Clip(fmt.Sprint("it had exited, but its output was lost: ", why))}
	c.recordLostExit(now, t)
	t.Kills++
	c.counts.Kills++
	c.dropping[t.id] = true
	c.setPhase(t, held)
	c.note(t)
	if !c.adoptStray(now, t) {
		c.runAgain(now, t)
	}
}

// NoRoom fails a task whose output the queue can't take.
func (c *Core) NoRoom(now mono.Time, e Exit, why error) {
	t := c.endCollection(e, nil)
	if outcome(t.End) == Succeeded {
		t.End.Reason, t.End.Cause = container.BadOutput, container.CauseQueueFull
		t.End.Detail = container.Clip(fmt.Sprintf("it exited with 0, but the queue could not keep its output: %v; give the agents and brokers a --store", why))
		c.recordLostExit(now, t)
	}
	c.finish(now, t, outcome(t.End))
}

func (c *Core) endCollection(e Exit, parts []*pb.OutputPart) *task {
	c.endTry(e)
	t := c.collecting[e.Task]
	kept := &pb.KeptOutput{Task: uint64(e.Task), Container: string(e.Container), Parts: parts, Team: e.Team, KeptWith: uint64(e.Task)}
	if t.job.Listed {
		kept.KeptWith = uint64(t.job.ID)
	}
	c.unsaved.Outputs = append(c.unsaved.Outputs, kept)
	return t
}
