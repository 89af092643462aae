package queue

import (
	"fmt"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

const (
	// DefaultRetryDelay is the wait before a task's first retry, unless its job has another.
	DefaultRetryDelay = time.Second
	maxRetryDelay     = time.Hour
	retryDoublings    = 6
)

// retryFailed runs a task again after an end that was its own fault, if its job allows that, and reports whether it does.
// present says that the container was the task's latest.
func (c *Core) retryFailed(now mono.Time, t *task, r *container.Record, present bool) bool {
	job, memory := t.job.row.GetJob(), t.shape.Request.Memory
	switch {
	case t.cancelling:
		return false
	case isError(r.End) && t.Retries < job.GetRetries():
		t.Retries++
		t.retryAt = c.wall(now).add(t.retryDelay())
		if g := t.job.group; g != nil {
			g.retried = append(g.lateRetries(now), retriedError{t, now})
		}
	case t.mayGrow(r):
		memory = max(memory, min(2*r.Request.Memory, grant.Bytes(job.GetMaxMemoryBytes())))
	default:
		return false
	}
	if present {
		c.requeue(t)
	}
	if t.phase.queued() {
		c.setMemory(t, memory)
		c.awaitRetry(now, t)
	}
	c.note(t)
	return true
}

// mayGrow reports whether a container passed its memory, and its task may have more.
func (t *task) mayGrow(r *container.Record) bool {
	return r.End.Reason == container.OverMemory && r.Request.Memory < grant.Bytes(t.job.row.GetJob().GetMaxMemoryBytes())
}

// retryDelay returns the wait before a task's latest retry.
func (t *task) retryDelay() time.Duration {
	delay := t.job.row.GetJob().GetRetryDelay().AsDuration() << min(t.Retries-1, retryDoublings)
	// Multiples of the golden ratio spread consecutive ids evenly, and every leader gets the same.
	part := float64(uint64(t.id)*0x9e3779b97f4a7c15) / (1 << 64)
	return delay + time.Duration(part*float64(delay/2))
}

// retryWait returns how much longer a task waits for its retry. No clock that is set back makes that more than a whole delay.
func (c *Core) retryWait(now mono.Time, t *task) time.Duration {
	if t.tries == nil || t.retryAt <= c.wall(now) {
		return 0
	}
	return min(t.retryAt.sub(c.wall(now)), t.retryDelay())
}

// awaitRetry has a queued task back off if its retry is not due, and reports whether it does. Placement asks again,
// since a takeover or a spare room ends other waits early.
func (c *Core) awaitRetry(now mono.Time, t *task) bool {
	wait := c.retryWait(now, t)
	if wait > 0 {
		t.retryAt = min(t.retryAt, c.wall(now).add(wait))
		c.backOff(t, now.Add(wait))
	}
	return wait > 0
}

// setMemory changes the request of a task that has no container.
func (c *Core) setMemory(t *task, memory grant.Bytes) {
	switch {
	case memory == t.shape.Request.Memory:
	case t.phase == ready || t.phase == loading:
		c.setPhase(t, held)
		t.shape.Request.Memory = memory
		c.requeue(t)
	default:
		t.shape.Request.Memory = memory
	}
}

func (c *Core) explainRetry(now mono.Time, t *task) string {
	return fmt.Sprintf("it exited with code %d, so it waits another %v before retry %d of %d",
		t.End.ExitCode, c.retryWait(now, t).Round(100*time.Millisecond), t.Retries, t.job.row.GetJob().GetRetries())
}
