package queue

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue/queuetest"
)

// crowd has started one task more than a change stores at once. It returns that one.
func crowd(t *testing.T) (w *world, last TaskID) {
	w = newWorld(t, promptStarts+1)
	for range promptStarts + 1 {
		last = w.submit(&container.Spec{Command: []string{"work"}, Request: queuetest.Cores(1)})
	}
	w.run(time.Second)
	w.want(last, Running, 0)
	return w, last
}

func (w *world) wantRows(id TaskID, want int) {
	w.t.Helper()
	w.save()
	rows := 0
	for _, changes := range w.disk {
		for _, task := range changes.Tasks {
			rows += oneIf(task.ID == id)
		}
	}
	if rows != want {
		w.t.Fatalf("task %d was written %d times, want %d", id, rows, want)
	}
}

func TestAShortTaskOfABusyPoolIsWrittenTwice(t *testing.T) {
	w, last := crowd(t)
	w.end(w.task(last).Container, container.Exited, 0)
	w.run(2 * startsWait)
	w.wantRows(last, 2)
	if task := w.task(last); task.State != Succeeded || task.Started == 0 {
		t.Fatalf("%+v", task)
	}
}

func TestAStartThatWasPutOffIsStoredInTimeOrWhenItIsRead(t *testing.T) {
	for name, then := range map[string]func(*world, TaskID){
		"in time":     func(w *world, _ TaskID) { w.run(startsWait) },
		"for a read":  func(w *world, id TaskID) { w.SaveStart(id) },
		"for a query": func(w *world, _ TaskID) { w.SaveStarts(w.now) },
	} {
		t.Run(name, func(t *testing.T) {
			w, last := crowd(t)
			w.wantRows(last, 1)
			then(w, last)
			w.wantRows(last, 2)
			w.run(startsWait)
			w.wantRows(last, 2)
		})
	}
}

func TestASuccessorRunsNothingAgainWhoseStartWasNotStored(t *testing.T) {
	w, last := crowd(t)
	w.crash()
	w.settle()
	w.want(last, Running, 0)
	if len(w.order) != promptStarts+1 {
		t.Fatalf("%d containers for %d tasks", len(w.order), promptStarts+1)
	}
}
