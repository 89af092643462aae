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
}

// Due records a task's arrival. A harness submits tasks in order, each once, so the source's nth is the queue's n+1.
func (o *Observer) Due(t *scenario.Task) {
	o.Tap.Arrived(t.Arrived, name(queue.TaskID(t.Number+1)), t.Spec.Request)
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
	} else {
		o.Tap.Probed(o.At(now), r)
	}
}

// Answered records an answer.
func (o *Observer) Answered(now mono.Time, a *api.Answer) { o.Tap.Answered(o.At(now), a) }

// Record records a record.
func (o *Observer) Record(now mono.Time, r *container.Record) { o.Tap.Record(o.At(now), r) }

// Held records a change in the view of a grant.
func (o *Observer) Held(now mono.Time, g *grant.Grant) { o.Tap.Held(o.At(now), g) }
