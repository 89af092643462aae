package queue

import (
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/batch/retry"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// willingLends changes the grant of the node from addWillingNode.
func (w *world) willingLends(target grant.Resources) {
	version := w.link.Node("willing").Grant.Version
	version.Counter++
	w.link.Feed(w.now, w.line, &api.Feed{Stamp: api.Stamp{At: time.Duration(w.now)}, Total: w.total, Grants: []grant.Grant{{Node: "willing", Version: version, Target: target, Amount: target}}})
}

func TestAShortOutageFailsNoTaskOfAJobThatWasRefusedLongAgo(t *testing.T) {
	w := newWorld(t, 8)
	w.refuse = container.NotAllowed
	w.settle()
	w.addWillingNode(queuetest.Cores(1))
	job := w.submitJob(&pb.Job{Tasks: 1})
	w.settleFor(retry.OtherNodesPatience + time.Minute)
	w.willingLends(queuetest.Cores(0))
	w.end(w.running()[0], container.ReclaimedCPU, 0)
	w.settleFor(time.Minute)
	w.willingLends(queuetest.Cores(1))
	if w.settleFor(2 * time.Minute); len(w.running()) != 1 {
		t.Errorf("nothing runs: %v", w.storedJob(job))
	}
}

func TestARefusedTaskDoesNotFailBecauseItsRetryMeetsADip(t *testing.T) {
	w := newWorld(t, 1)
	w.refuse = container.NotAllowed
	w.settle()
	w.addWillingNode(queuetest.Cores(1))
	w.submit(queuetest.JobSpec()(0)) // It keeps the willing node full.
	w.settle()
	w.willingLends(queuetest.Cores(0))
	id := w.submit(queuetest.JobSpec()(0))
	w.settleFor(3 * time.Minute) // Its hopes are next weighed after 10.
	w.willingLends(queuetest.Cores(1))
	w.settleFor(5 * time.Minute)
	w.willingLends(queuetest.Cores(0))
	if w.settleFor(retry.OtherNodesPatience - time.Minute); w.task(id).State.Final() {
		t.Fatalf("9 minutes after a node lent enough: %+v", w.task(id))
	}
	w.settleFor(2 * time.Minute)
	w.want(id, Failed, 0)
}

func TestATaskThatHasRunWaitsForANodeThatANewSchedulerHasNotSeen(t *testing.T) {
	w := newWorld(t, 8)
	w.refuse = container.NotAllowed
	w.settle()
	w.addWillingNode(queuetest.Cores(1))
	job := w.submitJob(&pb.Job{Tasks: 2})
	w.settleFor(2 * time.Second)
	w.end(w.running()[0], container.NodeLost, 0)
	w.crash()
	if w.settleFor(retry.OtherNodesPatience - time.Minute); w.storedJob(job).GetFailed() > 0 {
		t.Fatal(w.storedJob(job))
	}
	if w.settleFor(2 * time.Minute); w.storedJob(job).GetFailed() != 2 {
		t.Error(w.storedJob(job))
	}
}

func TestANewTaskWaitsForANodeThatOnlyTheLastSchedulerSaw(t *testing.T) {
	w := newWorld(t, 8)
	w.refuse = container.NotAllowed
	w.settle()
	w.addWillingNode(queuetest.Cores(1))
	w.submit(queuetest.JobSpec()(0))
	w.settle()
	w.end(w.running()[0], container.Exited, 0)
	w.crash()
	job := w.submitJob(&pb.Job{Tasks: 2})
	w.settleFor(retry.OtherNodesPatience - time.Minute)
	w.addWillingNode(queuetest.Cores(2))
	if w.settle(); len(w.running()) != 2 {
		t.Errorf("%v, and %v run", w.storedJob(job), w.running())
	}
}

func TestRefusedTasksStartAsSoonAsANodeThatAllowsThemHasRoom(t *testing.T) {
	w := newWorld(t, 8)
	w.refuse = container.NotAllowed
	w.settle()
	w.addWillingNode(queuetest.Cores(0))
	job, large := w.submitJob(&pb.Job{Tasks: 3}), *queuetest.JobSpec()(0)
	large.Request = queuetest.Cores(64)
	w.submit(&large) // It stays in line.
	w.settleFor(3 * time.Minute)
	if _, why := w.Explain(w.now, job); !strings.Contains(why, "do not allow") {
		t.Errorf("with no other node it says %q", why)
	}
	w.willingLends(queuetest.Cores(1))
	for left := 2; left >= 0; left-- {
		if w.run(time.Second); len(w.running()) != 1 {
			t.Fatalf("%v, and %v run", w.storedJob(job), w.running())
		}
		for id := job; id < job+3; id++ {
			if _, why := w.Explain(w.now, id); strings.Contains(why, "do not allow") {
				t.Errorf("beside a node that allows it, it says %q", why)
			}
		}
		w.end(w.running()[0], container.Exited, 0)
	}
}

func TestAnOutageOfEveryNodeFailsNoJobBecauseARefuserIsBackFirst(t *testing.T) {
	w := newWorld(t, 8)
	w.refuse = container.NotAllowed
	w.settle()
	w.addWillingNode(queuetest.Cores(0))
	job := w.submitJob(&pb.Job{Tasks: 3})
	w.settle()
	w.target = queuetest.Cores(0)
	w.settleFor(2 * retry.OtherNodesPatience)
	w.target = queuetest.Cores(8)
	w.run(2 * time.Second)
	w.willingLends(queuetest.Cores(1))
	if w.settleFor(time.Minute); len(w.running()) != 1 || w.storedJob(job).GetFailed() > 0 {
		t.Errorf("%v, and %v run", w.storedJob(job), w.running())
	}
}

func TestAfterAnOutageOfEveryNodeAJobGetsAWholeWaitForTheOneThatAllowsIt(t *testing.T) {
	w := newWorld(t, 8)
	w.refuse = container.NotAllowed
	w.settle()
	w.addWillingNode(queuetest.Cores(0))
	job := w.submitJob(&pb.Job{Tasks: 3})
	w.settle()
	w.target = queuetest.Cores(0)
	w.settleFor(2*retry.OtherNodesPatience - time.Minute)
	w.target = queuetest.Cores(8)
	if w.settleFor(retry.OtherNodesPatience - time.Minute); w.storedJob(job).GetFailed() > 0 {
		t.Fatal(w.storedJob(job))
	}
	if w.settleFor(2 * time.Minute); w.storedJob(job).GetFailed() != 3 {
		t.Error(w.storedJob(job))
	}
}
