package scheduler

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"sublet.example/sublet/container"
)

func TestATaskRunsOnlyOnceStored(t *testing.T) {
	w := newWorld(t, 4)
	w.settle()
	w.Submit("", jobSpec()(0))
	w.step()
	if len(w.inbound) > 0 {
		t.Fatal("a request left before its task was stored")
	}
	w.save()
	w.step()
	if len(w.inbound) != 1 {
		t.Fatalf("%d requests", len(w.inbound))
	}
}

func TestDisruptedWorkRunsAgainUnderANewID(t *testing.T) {
	w := newWorld(t, 1)
	id := w.Submit("", jobSpec()(0))
	w.Submit("", jobSpec()(1))
	for kills, reason := range []container.Reason{container.ReclaimedMemory, container.NodeLost, container.LeaseExpired} {
		w.settle()
		w.want(id, Running, uint32(kills))
		w.end(w.running()[0], reason, 137)
	}
	w.settle()
	w.end(w.running()[0], container.Exited, 0)
	w.settle()
	w.want(id, Succeeded, 3)
	if task, _ := w.Get(id); task.Last != w.order[3] || task.Spec != nil || len(w.order) != 5 {
		t.Fatalf("%+v after %v", task, w.order)
	}
}

func TestATasksOwnFailureIsFinal(t *testing.T) {
	for _, reason := range []container.Reason{container.Exited, container.OverMemory, container.PastDeadline, container.FailedToStart} {
		w := newWorld(t, 1)
		id := w.Submit("", jobSpec()(0))
		w.settle()
		w.end(w.running()[0], reason, 3)
		w.settle()
		w.want(id, Failed, 0)
	}
}

func TestRefusalsAreRetriedButNotForEverIfTheImageIsNotAllowed(t *testing.T) {
	w := newWorld(t, 1)
	id := w.Submit("", jobSpec()(0))
	w.refuse = container.NoRoom
	w.settle()
	if task, _ := w.Get(id); task.State.Final() || len(w.order) <= maxDisallowed || len(w.order) > 12 {
		t.Fatalf("%v after %d refusals in 10 s", task.State, len(w.order))
	}
	w.refuse = container.NotAllowed
	w.settle()
	w.want(id, Failed, 0)
}

func TestT11ARestartDoesNotPlaceAPendingIntentAgain(t *testing.T) {
	w := newWorld(t, 4)
	w.settle()
	id := w.Submit("", jobSpec()(0))
	w.save()
	w.step()
	w.deliver()
	w.records[w.order[0]].State = container.Intent
	w.crash()
	w.settle()
	if w.want(id, Running, 0); len(w.order) != 1 {
		t.Fatalf("requests: %v", w.order)
	}
	intent := w.records[w.order[0]]
	intent.State, intent.Refusal = container.Refused, container.NoLink
	w.ends = append(w.ends, *intent)
	w.settle()
	if w.want(id, Running, 0); len(w.running()) != 1 {
		t.Fatalf("running: %v", w.running())
	}
}

func TestWorkThatFinishedDuringAnOutageIsNotRepeatedOrCancelled(t *testing.T) {
	w := newWorld(t, 4)
	id := w.Submit("", jobSpec()(0))
	w.settle()
	w.end(w.running()[0], container.Exited, 0)
	w.crash()
	if err := w.Core.Cancel(id); err != nil {
		t.Fatal(err)
	}
	w.settle()
	if w.want(id, Succeeded, 0); len(w.order) != 1 {
		t.Fatalf("requests: %v", w.order)
	}
}

func TestACancelOutlivesARestart(t *testing.T) {
	w := newWorld(t, 1)
	running, queued := w.Submit("", jobSpec()(0)), w.Submit("", jobSpec()(1))
	w.settle()
	if err := errors.Join(w.Core.Cancel(running), w.Core.Cancel(queued)); err != nil {
		t.Fatal(err)
	}
	w.want(running, Running, 0)
	w.want(queued, Cancelled, 0)
	w.save()
	w.crash()
	w.settle()
	w.want(running, Cancelled, 0)
	w.want(queued, Cancelled, 0)
	if err := w.Core.Cancel(99); !errors.Is(err, ErrNotFound) || len(w.order) != 1 || len(w.running()) != 0 {
		t.Fatalf("%v, %v", err, w.order)
	}
}

func TestAKeyNamesOneTaskUntilThatIsForgotten(t *testing.T) {
	w, spec := newWorld(t, 0), jobSpec()(0)
	first := w.Submit("key", spec)
	_ = w.Core.Cancel(first)
	w.save()
	w.crash()
	for range MaxHistory {
		if again := w.Submit("key", spec); again != first {
			t.Fatalf("task %d, then %d", first, again)
		}
		_ = w.Core.Cancel(w.Submit("", spec))
	}
	if _, err := w.Get(first); !errors.Is(err, ErrNotFound) || len(w.keys) != 0 || len(w.history.position) != MaxHistory {
		t.Fatalf("%v, %d keys, %d remembered", err, len(w.keys), len(w.history.position))
	}
}

func TestListPages(t *testing.T) {
	w := newWorld(t, 2)
	for i := range 5 {
		w.Submit("", jobSpec()(i))
	}
	w.settle()
	queued := func(s State) bool { return s == Queued }
	first, next := w.List(0, 2, queued)
	second, end := w.List(next, 2, queued)
	if got := fmt.Sprint(len(first), first[0].ID, len(second), second[0].ID, end); got != "2 3 1 5 0" {
		t.Fatal(got)
	}
}

// Crashes fall between any two of: a request leaving, arriving, being answered, an end, and a save.
func TestEveryStoredTaskFinishesExactlyOnceAcrossCrashes(t *testing.T) {
	for seed := range uint64(300) {
		w, random, spec := newWorld(t, 3), rand.New(rand.NewPCG(seed, 0)), jobSpec()
		for range 400 {
			running := w.running()
			switch n := random.IntN(100); {
			case n < 8:
				w.Submit("", spec(n))
			case n < 20:
				w.save()
			case n < 45:
				w.step()
			case n < 60:
				w.deliver()
			case n < 85:
				w.hear()
			case n < 88:
				w.crash()
			case len(running) > 0:
				w.end(running[random.IntN(len(running))], []container.Reason{container.Exited, container.ReclaimedCPU}[n%2], 0)
			}
			live := map[TaskID]bool{}
			for _, id := range w.running() {
				if _, task := TaskOf(id); live[task] || len(live) == 3 {
					t.Fatalf("seed %d: running %v", seed, w.running())
				} else {
					live[task] = true
				}
			}
		}
		for w.settle(); len(w.running()) > 0; w.settle() {
			for _, id := range w.running() {
				w.end(id, container.Exited, 0)
			}
		}
		exits := map[TaskID]int{}
		for _, r := range w.ends {
			if _, task := TaskOf(r.ID); r.End.Reason == container.Exited {
				exits[task]++
			}
		}
		for id := TaskID(1); id < w.next; id++ {
			if task, _ := w.Get(id); exits[id] != 1 || task.State != Succeeded {
				t.Fatalf("seed %d: task %d is %v after %d exits", seed, id, task.State, exits[id])
			}
		}
		if c := w.Counts(); len(exits) != int(w.next-1) || w.confirmed != w.head().Seq || c.Unstarted != 0 || c.SpecBytes != 0 {
			t.Fatalf("seed %d: %d tasks exited of %d; confirmed %d of %v; %+v", seed, len(exits), w.next-1, w.confirmed, w.head(), c)
		}
	}
}
