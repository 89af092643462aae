package queue

import (
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/batch/retry"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// addWillingNode gives the pool a second node, which refuses nothing.
func (w *world) addWillingNode(target grant.Resources) {
	version := grant.Version{Cluster: w.cluster, Epoch: 2, Counter: 1}
	w.link.Feed(w.now, w.line, &api.Feed{Stamp: api.Stamp{At: time.Duration(w.now)}, Total: w.total, Grants: []grant.Grant{{Node: "willing", Version: version, Target: target, Amount: target}}})
}

func TestOneNodesRefusalsFailNoTaskThatAnotherCouldRun(t *testing.T) {
	w := newWorld(t, 8)
	w.refuse = container.NotAllowed
	w.settle()
	w.addWillingNode(queuetest.Cores(1))
	job := w.submitJob(&pb.Job{Tasks: 3})
	w.submit(queuetest.JobSpec()(0))
	for range 4 {
		if w.settleFor(30 * time.Second); len(w.running()) != 1 {
			t.Fatalf("%v, and %v run", w.storedJob(job), w.running())
		}
		w.end(w.running()[0], container.Exited, 0)
	}
	if w.settle(); w.Counts().ByState[Succeeded] != 4 {
		t.Errorf("%+v", w.Counts())
	}
}

func TestARefusedTaskFailsOnceNoOtherNodeHasLentEnoughForLong(t *testing.T) {
	w := newWorld(t, 1)
	w.refuse = container.NotAllowed
	w.settle()
	w.addWillingNode(queuetest.Cores(0))
	id := w.submit(queuetest.JobSpec()(0))
	if w.settleFor(retry.OtherNodesPatience - time.Minute); w.task(id).State.Final() {
		t.Fatalf("%+v", w.task(id))
	}
	w.settleFor(2 * time.Minute)
	w.want(id, Failed, 0)
}

func TestATaskThatIsRefusedLeavesItsNodesRoomToOthers(t *testing.T) {
	w := newWorld(t, 1)
	w.refuse = container.NotAllowed
	w.settle()
	w.addWillingNode(queuetest.Cores(0))
	refused := w.submit(queuetest.JobSpec()(0))
	w.settleFor(30 * time.Second)
	w.refuse = 0
	later := w.submit(queuetest.JobSpec()(0))
	if w.settleFor(5 * time.Second); w.task(later).State != Running {
		t.Errorf("behind %+v, the next is %+v", w.task(refused), w.task(later))
	}
}

func TestANodeIsAskedForALargeJobThatItRefusesOnlyOnce(t *testing.T) {
	for _, othersLeft := range []bool{false, true} {
		w := newWorld(t, 1)
		w.refuse = container.NotAllowed
		if w.settle(); othersLeft {
			w.addWillingNode(queuetest.Cores(0))
		}
		typo := w.submitJob(&pb.Job{Team: "typo", Tasks: 1000})
		w.settleFor(30 * time.Second)
		if job := w.storedJob(typo); len(w.order) != 1 || (job.GetFailed() == 0) != othersLeft {
			t.Fatalf("%v after %d requests", job, len(w.order))
		}
		w.refuse = 0
		good := w.submitJob(&pb.Job{Team: "good", Tasks: 1})
		w.run(time.Second)
		w.want(good, Running, 0)
		w.end(w.running()[0], container.Exited, 0)
		if w.settleFor(retry.OtherNodesPatience); w.storedJob(typo).GetFailed() != 1000 {
			t.Error(w.storedJob(typo))
		}
	}
}

func TestRefusedSingleTasksAreEachAskedOnceAndLeaveTheNodeOpen(t *testing.T) {
	w := newWorld(t, 1)
	w.refuse = container.NotAllowed
	w.settle()
	w.addWillingNode(queuetest.Cores(0))
	const tasks = 50
	for i := range tasks {
		w.submit(queuetest.JobSpec()(i))
	}
	for range 2 {
		if w.settle(); len(w.order) != tasks {
			t.Fatalf("%d requests for %d tasks", len(w.order), tasks)
		}
	}
}

func TestThousandsOfRefusedSingleTasksLeaveTheNodeOpen(t *testing.T) {
	w := newWorld(t, 32)
	w.refuse = container.NotAllowed
	w.settle()
	w.addWillingNode(queuetest.Cores(0))
	const tasks = 3000 // The node can answer for 6,400 in the time.
	spec := queuetest.JobSpec()
	for i := range tasks {
		w.submit(spec(i))
	}
	if w.settle(); w.link.Node("n").Free().IsZero() || len(w.order) != tasks {
		t.Errorf("the node has %v free, after %d of %d refusals", w.link.Node("n").Free(), len(w.order), tasks)
	}
}

func TestEachOfThousandsOfRefusedTasksRunsOnANodeThatAllowsIt(t *testing.T) {
	w := newWorld(t, 32)
	w.refuse = container.NotAllowed
	w.settle()
	w.lend("willing", 2, 0)
	const tasks = 2000
	spec := queuetest.JobSpec()
	for i := range tasks {
		w.submit(spec(i))
	}
	w.settle()
	w.lend("willing", 3, tasks)
	if w.settleFor(10 * time.Second); len(w.running()) != tasks {
		t.Errorf("%d run: %+v", len(w.running()), w.Counts())
	}
}

func TestWhatEveryNodeRefusedFailsWhileTheyAreFull(t *testing.T) {
	w := newWorld(t, 1)
	w.refuse = container.NotAllowed
	w.settle()
	const tasks = 2*SliceTasks + 1
	job, single := w.submitJob(&pb.Job{Tasks: tasks}), w.submit(queuetest.JobSpec()(0))
	for len(w.order) < 2 {
		w.run(session.Tick)
	}
	w.refuse = 0
	long := w.submit(queuetest.JobSpec()(0))
	w.run(lastCall + time.Second)
	w.want(long, Running, 0)
	if w.want(single, Failed, 0); w.storedJob(job).GetFailed() != tasks {
		t.Error(w.storedJob(job))
	}
	if w.settle(); len(w.refusedTasks) > 0 {
		t.Errorf("%d are still looked at", len(w.refusedTasks))
	}
}

// The id is in use for another spec, so nothing of this task's runs under it, and no end of it is the task's.
func TestAConflictAtTheFirstTryGivesATaskAnotherID(t *testing.T) {
	w := newWorld(t, 1)
	w.settle()
	id := w.submit(queuetest.JobSpec()(0))
	for len(w.inbound) == 0 {
		w.save()
		w.step()
	}
	taken := w.task(id).Container
	w.inbound, w.answers = nil, []api.Answer{{ID: taken, Outcome: api.Conflict}}
	w.hear()
	w.want(id, Queued, 0)
	w.settle()
	running := w.running()
	if len(running) != 1 || running[0] == taken {
		t.Fatalf("%v run, after a conflict over %s", running, taken)
	}
	w.end(running[0], container.Exited, 0)
	w.settle()
	w.want(id, Succeeded, 0)
}

func TestAConflictWithItsOwnFirstTryGivesATaskNoSecondContainer(t *testing.T) {
	w := newWorld(t, 2)
	w.settle()
	id := w.submit(queuetest.JobSpec()(0))
	outcome := api.Unknown // The first answer is lost.
	for range 200 {
		w.save()
		w.step()
		w.deliver()
		for i := range w.answers {
			w.answers[i].Outcome, outcome = outcome, api.Conflict
		}
		w.hear()
	}
	if len(w.running()) != 1 {
		t.Fatalf("%v run", w.running())
	}
	w.end(w.running()[0], container.Exited, 0)
	w.settle()
	w.want(id, Succeeded, 0)
}
