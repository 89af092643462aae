package queue

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue/queuetest"
)

func TestATaskRunsOnlyOnceStored(t *testing.T) {
	w := newWorld(t, 4)
	w.settle()
	w.submit(queuetest.JobSpec()(0))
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
	id := w.submit(queuetest.JobSpec()(0))
	w.submit(queuetest.JobSpec()(1))
	for kills, reason := range []container.Reason{container.ReclaimedMemory, container.NodeLost, container.KernelOOM, container.LeaseExpired} {
		w.settle()
		w.want(id, Running, uint32(kills))
		w.end(w.running()[0], reason, 137)
	}
	w.settle()
	w.end(w.running()[0], container.Exited, 0)
	w.settle()
	w.want(id, Succeeded, 4)
	if task := w.task(id); task.Last != w.order[4] || len(w.order) != 6 {
		t.Fatalf("%+v after %v", task, w.order)
	}
}

func TestATaskThatIsKilledForMemoryAtEachStartWaitsLongerEachTime(t *testing.T) {
	w := newWorld(t, 1)
	id := w.submit(queuetest.JobSpec()(0))
	w.settle()
	waitAfterKill := func() time.Duration {
		w.end(w.running()[0], container.ReclaimedMemory, 137)
		from := w.now
		for len(w.running()) == 0 {
			w.hear()
			w.step()
			w.deliver()
		}
		w.hear()
		return w.now.Sub(from).Round(time.Second)
	}
	for _, want := range []float64{0, 10, 80, 640, 5120} {
		if got := waitAfterKill(); got.Seconds() != want {
			t.Fatalf("it waited for %v, not %v s", got, want)
		}
	}
	if next := w.tasks.get(id).nextBackoff; next != 6*time.Hour {
		t.Fatalf("the next wait would be %v", next)
	}
	for range 7 {
		w.settle()
	}
	if late, early := waitAfterKill(), waitAfterKill(); late != 0 || early != 0 {
		t.Fatalf("after a run of over a minute it waited for %v, and then %v", late, early)
	}
	w.end(w.running()[0], container.ReclaimedMemory, 137)
	w.hear()
	waiting := w.Counts()
	w.Core.Cancel(w.now, id)
	if w.settle(); waiting.BackingOff != 1 || waiting.ByState[Queued] != 0 || w.Counts().BackingOff != 0 || len(w.running()) != 0 {
		t.Fatalf("%+v, then %+v", waiting, w.Counts())
	}
}

func TestTheEndOfATaskThatWasHardToPlaceWakesTwoThatBackOff(t *testing.T) {
	w := newWorld(t, 5)
	var ids []TaskID
	for i := range 5 {
		ids = append(ids, w.submit(queuetest.JobSpec()(i)))
	}
	end := func(id TaskID, why container.Reason) {
		w.end(w.task(id).Container, why, 0)
		for range 5 {
			w.hear()
			w.step()
			w.deliver()
		}
	}
	w.settle()
	easy, hard := ids[0], ids[1]
	end(hard, container.ReclaimedMemory)
	for _, id := range slices.Concat(ids[2:], ids[2:]) {
		end(id, container.ReclaimedMemory)
	}
	if end(easy, container.Exited); w.Counts().BackingOff != 3 {
		t.Fatalf("after the end of one that ran at once: %+v", w.Counts())
	}
	if end(hard, container.Exited); w.Counts().BackingOff != 1 || len(w.running()) != 2 {
		t.Fatalf("%+v", w.Counts())
	}
}

func TestEveryAttemptGetsItsOwnTasksCheckpointWhateverKeyWasSubmitted(t *testing.T) {
	w, spec := newWorld(t, 1), queuetest.JobSpec()(0)
	spec.Checkpoint, spec.CheckpointKey = "/saved", "q-77"
	w.submit(spec)
	w.submit(spec)
	for i, end := range []container.Reason{container.ReclaimedCPU, container.Exited, container.Exited} {
		w.settle()
		if want := []string{"q-1", "q-1", "q-2"}[i]; w.lastSpec.CheckpointKey != want {
			t.Errorf("attempt %d has the key %s, not %s", i, w.lastSpec.CheckpointKey, want)
		}
		w.end(w.running()[0], end, 0)
		w.crash()
	}
}

func TestATasksOwnFailureIsFinal(t *testing.T) {
	for _, reason := range []container.Reason{container.Exited, container.OverMemory, container.PastDeadline, container.FailedToStart} {
		w := newWorld(t, 1)
		id := w.submit(queuetest.JobSpec()(0))
		w.settle()
		w.end(w.running()[0], reason, 3)
		w.settle()
		w.want(id, Failed, 0)
	}
}

func TestATaskThatPassedItsMemoryFailsWhateverItsExitCode(t *testing.T) {
	w := newWorld(t, 1)
	id := w.submit(queuetest.JobSpec()(0))
	w.settle()
	w.end(w.running()[0], container.OverMemory, 0)
	w.settle()
	w.want(id, Failed, 0)
}

func TestRefusalsAreRetriedButNotForEverIfTheImageIsNotAllowed(t *testing.T) {
	w := newWorld(t, 1)
	id := w.submit(queuetest.JobSpec()(0))
	w.refuse = container.NoRoom
	w.settle()
	if task := w.task(id); task.State.Final() || len(w.order) <= 5 || len(w.order) > 12 {
		t.Fatalf("%v after %d refusals in 10 s", task.State, len(w.order))
	}
	w.refuse = container.NotAllowed
	w.settle()
	w.want(id, Failed, 0)
}

func TestARestartDoesNotPlaceAPendingIntentAgain(t *testing.T) {
	w := newWorld(t, 4)
	w.settle()
	id := w.submit(queuetest.JobSpec()(0))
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
	id := w.submit(queuetest.JobSpec()(0))
	w.settle()
	w.end(w.running()[0], container.Exited, 0)
	w.crash()
	w.Core.Cancel(w.now, id)
	w.settle()
	if w.want(id, Succeeded, 0); len(w.order) != 1 {
		t.Fatalf("requests: %v", w.order)
	}
}

func TestACancelOutlivesARestart(t *testing.T) {
	w := newWorld(t, 1)
	running, queued := w.submit(queuetest.JobSpec()(0)), w.submit(queuetest.JobSpec()(1))
	w.settle()
	w.Core.Cancel(w.now, running)
	w.Core.Cancel(w.now, queued)
	w.want(running, Running, 0)
	w.want(queued, Cancelled, 0)
	w.save()
	w.crash()
	w.settle()
	w.want(running, Cancelled, 0)
	w.want(queued, Cancelled, 0)
	if len(w.order) != 1 || len(w.running()) != 0 {
		t.Fatal(w.order)
	}
}

func TestRoomIsKeptForATaskWhoseSpecIsBeingRead(t *testing.T) {
	w := newWorld(t, 2)
	first, second := w.submit(queuetest.JobSpec()(0)), w.submit(queuetest.JobSpec()(1))
	w.submit(queuetest.JobSpec()(2))
	w.save()
	w.crash()
	for range 20 {
		w.step()
		w.hear()
	}
	if wanted := w.Wanted(); !slices.Equal(wanted, []Recipe{{Task: first}, {Task: second}}) || len(w.inbound) > 0 {
		t.Fatalf("%v are wanted for two places, and %d requests have left", wanted, len(w.inbound))
	}
	w.Core.Cancel(w.now, first)
	if !w.Loaded(first, nil) || w.Loaded(second, nil) || !w.Loaded(second, w.specs[second]) {
		t.Fatal("only an unfinished task must have a spec")
	}
	if w.settle(); len(w.running()) != 2 || len(w.reserved) != 0 || w.heldSize != 0 || w.pickedSize != 0 {
		t.Fatalf("running %v, with %+v", w.running(), w.Core.specs)
	}
}

func TestATaskKeepsItsOwnerJobAndTimesAcrossACrash(t *testing.T) {
	w, noon := newWorld(t, 1), time.Date(2027, 1, 1, 12, 0, 0, 0, time.UTC)
	w.SetClock(w.now, noon)
	job := w.Submit(w.now, "submitter/a", Submission{Spec: queuetest.JobSpec()(0)}, Submission{Spec: queuetest.JobSpec()(1)})
	w.settle()
	started := w.task(job).Started
	w.crash()
	w.SetClock(w.now, noon.Add(time.Hour))
	w.end(w.running()[0], container.Exited, 0)
	w.settle()
	task, want := w.task(job), Job{ID: job, Owner: "submitter/a", Team: "a", Submitted: Time(noon.UnixMicro())}
	if task.Job != want || w.task(job+1).Job != want || started <= want.Submitted || task.Started != started ||
		task.Finished < Time(noon.Add(time.Hour).UnixMicro()) {
		t.Fatalf("%+v", task)
	}
}

// Crashes fall between any two of: a request leaving, arriving, being answered, an end, and a save.
func TestEveryStoredTaskFinishesExactlyOnceAcrossCrashes(t *testing.T) {
	for seed := range uint64(300) {
		w, random, spec := newWorld(t, 3), rand.New(rand.NewPCG(seed, 0)), queuetest.JobSpec()
		for range 400 {
			running := w.running()
			switch n := random.IntN(100); {
			case n < 8:
				w.submit(spec(n))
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
			w.wantTrueCounts()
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
			if task := w.task(id); exits[id] != 1 || task.State != Succeeded {
				t.Fatalf("seed %d: task %d is %v after %d exits", seed, id, task.State, exits[id])
			}
		}
		if c := w.Counts(); len(exits) != int(w.next-1) || w.confirmed != w.head().Seq || c.Unstarted != 0 || c.SpecBytes != 0 {
			t.Fatalf("seed %d: %d tasks exited of %d; confirmed %d of %v; %+v", seed, len(exits), w.next-1, w.confirmed, w.head(), c)
		}
	}
}

func TestAContainersIDNamesItsQueueTaskSessionAndAttempt(t *testing.T) {
	w := newWorld(t, 1)
	w.submit(queuetest.JobSpec()(0))
	w.settle()
	open, _ := w.link.Session()
	if want := container.ID("q-1-" + open.Word() + "-1"); w.order[0] != want {
		t.Errorf("it is %s, not %s", w.order[0], want)
	}
}
