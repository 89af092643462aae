package scheduler

import (
	"cmp"
	"container/heap"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/mono"
)

const (
	// A kill for memory is early if it comes within this long of the start.
	earlyKill = time.Minute
	// From the second early kill in a row a task waits: firstBackoff, then backoffFactor times longer each time, up to lastBackoff.
	firstBackoff  = 10 * time.Second
	backoffFactor = 8
	lastBackoff   = 6 * time.Hour
)

// backoffs holds the tasks that wait outside the line, soonest first. A killed task goes to the front of the line, so one
// that every node evicts at once would otherwise take each room that appears.
// A takeover ends every wait, but the next is as long as it would have been.
type backoffs []backoff

type backoff struct {
	task  *task
	until mono.Time
}

func (b backoffs) Len() int           { return len(b) }
func (b backoffs) Less(i, j int) bool { return b[i].until < b[j].until }
func (b backoffs) Swap(i, j int)      { b[i], b[j] = b[j], b[i] }
func (b *backoffs) Push(v any)        { *b = append(*b, v.(backoff)) }

func (b *backoffs) Pop() any {
	last := &(*b)[len(*b)-1]
	v := *last
	*last, *b = backoff{}, (*b)[:len(*b)-1]
	return v
}

// retryKilled is retry for a task whose present container was disrupted.
func (c *Core) retryKilled(now mono.Time, t *task, why container.Reason) {
	var wait time.Duration
	switch {
	case t.filledDisk(): // Each try kills all of a node's batch, however late it comes.
		wait = max(firstBackoff, t.nextBackoff)
		t.nextBackoff = min(backoffFactor*wait, lastBackoff)
	case t.learnNeed(): // It will be sent only to a roomier node, so there is nothing to wait for.
	case why == container.NodeFault: // It says nothing of the task. Two that fill a disk together are named in turn.
	case why != container.ReclaimedMemory && why != container.KernelOOM:
		t.nextBackoff = 0
	case t.startedAt == 0: // An earlier session started it, so the kill may have been early or not.
	case now.Sub(t.startedAt) >= earlyKill:
		t.nextBackoff = 0
	default:
		wait, t.nextBackoff = t.nextBackoff, min(max(firstBackoff, backoffFactor*t.nextBackoff), lastBackoff)
	}
	c.note(t)
	if c.retry(now, t); wait > 0 {
		c.backOff(t, now.Add(wait))
	}
}

// filledDisk reports whether the task's last node named it for a disk that ran short.
func (t *task) filledDisk() bool {
	return t.End.Cause == container.CauseFilledDisk
}

// backOff does nothing to a task that was cancelled meanwhile.
func (c *Core) backOff(t *task, until mono.Time) {
	if t.state == Queued {
		c.placer.Remove(&t.ticket)
		t.backingOff = true
		c.counts.BackingOff++
		heap.Push(&c.backoffs, backoff{t, until})
	}
}

// endBackoffs puts back in line the tasks whose wait is over.
func (c *Core) endBackoffs(now mono.Time) {
	for len(c.backoffs) > 0 && c.backoffs[0].until <= now {
		if first := &c.backoffs[0]; first.task.backingOff && c.fitsNowhere(now, first.task) {
			first.until, first.task.unheldAt = now.Add(lookAgain), cmp.Or(first.task.unheldAt, now)
			heap.Fix(&c.backoffs, 0)
		} else {
			c.endFirstBackoff()
		}
	}
}

// passRoomOn ends waits early, when a task that was hard to place has run to its end and the line is empty. The room that
// it leaves may suit another such task. It takes two, since one may be sent elsewhere.
func (c *Core) passRoomOn(ended *task) {
	if len(c.backoffs) == 0 || c.placer.Waiting() > 0 || ended.nextBackoff == 0 {
		return
	}
	for woken := 0; woken < 2 && len(c.backoffs) > 0; {
		if c.endFirstBackoff() {
			woken++
		}
	}
}

// endFirstBackoff reports whether the first task was still waiting.
func (c *Core) endFirstBackoff() bool {
	t := heap.Pop(&c.backoffs).(backoff).task
	if !t.backingOff {
		return false
	}
	c.leaveLine(t)
	c.requeue(t)
	return true
}

// leaveLine takes a task out of the line, or out of its backoff, if it is in either.
func (c *Core) leaveLine(t *task) {
	c.placer.Remove(&t.ticket)
	if t.backingOff {
		t.backingOff = false
		c.counts.BackingOff--
	}
}
