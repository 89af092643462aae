// Package schedtap records Sublet's own batch scheduler in a history, the same way for bench and for replay.
package schedtap

import (
	"strconv"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/mono"
)

// Observer is a queue.Observer that records what the scheduler sends and receives.
type Observer struct {
	queue.Unobserved
	Tap *history.SchedulerTap
	At  func(mono.Time) time.Duration // The time of the run, for a reading of the scheduler's clock.
	// Waiting, if set, is told which tasks wait.
	Waiting *scenario.Waiting
}

// Due records a task's arrival. A harness submits tasks in order, each once, so the source's nth is the queue's n+1.
func (o *Observer) Due(t *scenario.Task) {
	o.Tap.Arrived(t.Arrived, name(queue.TaskID(t.Number+1)), t.Spec.Request, t.Line, t.RunTime)
	if o.Waiting != nil {
		o.Waiting.Add(t)
	}
}

// follow tells Waiting what has become of a container.
func (o *Observer) follow(id container.ID, waits, finished bool) {
	if o.Waiting == nil {
		return
	}
	switch _, task := queue.TaskOf(id); {
	case task == 0:
	case finished:
		o.Waiting.Remove(uint64(task) - 1)
	default:
		o.Waiting.Set(uint64(task)-1, waits)
	}
}

func name(id queue.TaskID) string { return strconv.FormatUint(uint64(id), 10) }

// Opened records that the view starts afresh, with the session's unfinished records.
func (o *Observer) Opened(now mono.Time, opened *api.Opened) {
	o.Tap.Forgot(o.At(now))
	for i := range opened.Unfinished {
		o.Record(now, &opened.Unfinished[i])
	}
}

// Requested records a request. One that belongs to no task is a probe.
func (o *Observer) Requested(now mono.Time, r *api.Request) {
	if _, task := queue.TaskOf(r.ID); task != 0 {
		o.Tap.Requested(o.At(now), name(task), r)
		o.follow(r.ID, false, false)
	} else {
		o.Tap.Probed(o.At(now), r)
	}
}

// Answered records an answer.
func (o *Observer) Answered(now mono.Time, a *api.Answer) {
	if o.Tap.Answered(o.At(now), a); a.Outcome == api.Refused {
		o.follow(a.ID, true, false)
	}
}

// Record records a record.
func (o *Observer) Record(now mono.Time, r *container.Record) {
	if o.Tap.Record(o.At(now), r); r.State == container.Ended || r.State == container.Refused {
		o.follow(r.ID, true, r.State == container.Ended && r.End.Reason == container.Exited)
	}
}

// Held records a change in the view of a grant.
func (o *Observer) Held(now mono.Time, g *grant.Grant) { o.Tap.Held(o.At(now), g) }
