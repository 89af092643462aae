package report

import (
	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/lab/judge/history"
)

// turnarounds follows each task from its arrival until the scheduler learns of its success, through any number of attempts.
type turnarounds struct {
	arrived  map[string]task         // The tasks that have not succeeded.
	attempts map[container.ID]string // The task of each container that may still end.
}

func newTurnarounds() turnarounds {
	return turnarounds{arrived: map[string]task{}, attempts: map[container.ID]string{}}
}

func (t *turnarounds) arrive(name string, arrival task) {
	if _, again := t.arrived[name]; !again {
		t.arrived[name] = arrival
	}
}

// event takes an event of the scheduler. If that is a task's first success, or a kill of it, it returns the task.
func (t *turnarounds) event(e *history.Event) (arrival task, succeeded, killed bool) {
	switch e.Kind {
	case history.Requested:
		t.attempts[e.ID] = e.Task
	case history.Answered:
		if e.Outcome == api.Refused {
			delete(t.attempts, e.ID)
		}
	case history.Settled:
		name := t.attempts[e.ID]
		delete(t.attempts, e.ID)
		switch arrived, waits := t.arrived[name]; {
		case !waits || e.Refusal != 0:
		case e.Reason != container.Exited:
			arrived.kills++
			t.arrived[name] = arrived
			return arrived, false, true
		case e.ExitCode == 0:
			delete(t.arrived, name)
			return arrived, true, false
		}
	default:
	}
	return task{}, false, false
}
