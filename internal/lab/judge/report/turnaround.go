package report

import (
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/lab/judge/history"
)

// turnarounds follows each task from its arrival until the scheduler learns of its success, through any number of attempts.
type turnarounds struct {
	arrived  map[string]time.Duration // The tasks that have not succeeded.
	attempts map[container.ID]string  // The task of each container that may still end.
}

func newTurnarounds() turnarounds {
	return turnarounds{arrived: map[string]time.Duration{}, attempts: map[container.ID]string{}}
}

// event takes an event of the scheduler. If that is a task's first success, it returns how long the task took.
func (t *turnarounds) event(e *history.Event) (took time.Duration, succeeded bool) {
	switch e.Kind {
	case history.Arrived:
		if _, again := t.arrived[e.Task]; !again {
			t.arrived[e.Task] = e.At
		}
	case history.Requested:
		t.attempts[e.ID] = e.Task
	case history.Answered:
		if e.Outcome == api.Refused {
			delete(t.attempts, e.ID)
		}
	case history.Settled:
		task := t.attempts[e.ID]
		delete(t.attempts, e.ID)
		if arrived, waits := t.arrived[task]; waits && e.Reason == container.Exited && e.ExitCode == 0 {
			delete(t.arrived, task)
			return e.At - arrived, true
		}
	default:
	}
	return 0, false
}
