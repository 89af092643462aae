package queue

import (
	"testing"

	"google.golang.org/protobuf/types/known/durationpb"

	"sublet.example/sublet/container"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func TestAnErrorWhileTheSchedulerStopsAGroupCostsNoRetry(t *testing.T) {
	w := newStoredWorld(t, 3)
	group := w.array(3, func(m *pb.SubmitJobRequest) {
		m.Together, m.Retries, m.RetryDelay = true, 1, durationpb.New(3*mendWithin)
	})
	w.settle()
	w.exit(1, group)
	w.runWithSilentNodes(2 * mendWithin)
	w.end(w.task(group+1).Container, container.Stopped, 143)
	w.end(w.task(group+2).Container, container.Exited, 1)
	if w.settle(); w.task(group+2).Retries != 0 {
		t.Errorf("%+v", w.task(group+2))
	}
}

func TestAMemberThatARestoredLedgerHasForgottenExcusesItsPeers(t *testing.T) {
	w := newStoredWorld(t, 2)
	group := w.array(2, together)
	w.settle()
	restore := w.backUpLedger()
	w.kill(group + 1)
	w.settleFor(2 * mendWithin)
	restore()
	w.end(w.task(group).Container, container.Exited, 1)
	w.settleFor(mendWithin)
	w.wantRunning(group, group+1)
}

func TestARestoredQueueTellsAGroupsCancelFromItsRestart(t *testing.T) {
	for _, cancelled := range []bool{true, false} {
		w := newStoredWorld(t, 2)
		group := w.array(2, together)
		w.settle()
		restore := w.backUpQueue()
		if cancelled {
			w.CancelJob(w.now, group)
		} else {
			w.refuse = container.NoRoom
			w.kill(group)
		}
		if w.settleFor(3 * mendWithin); len(w.running()) > 0 {
			t.Fatalf("%v were not stopped", w.running())
		}
		w.refuse, w.confirmed, w.poolMark = 0, 0, 0 // No heartbeat has told the ledger, so only its folder shows the restore.
		restore()
		w.RaiseAlarm(w.now)
		if w.settleFor(mendWithin); !cancelled {
			w.wantRunning(group, group+1)
		} else if state := w.stateOf(group); state != pb.JobState_JOB_STATE_CANCELLED || len(w.order) != 2 {
			t.Errorf("it is %v, after the containers %v", state, w.order)
		}
	}
}

func TestAGroupThatARestoredQueueFindsCancelledCanBeRetried(t *testing.T) {
	w := newStoredWorld(t, 2)
	group := w.array(2, together)
	w.settle()
	restore := w.backUpQueue()
	w.Core.Cancel(w.now, group)
	w.Core.Cancel(w.now, group+1)
	w.settle()
	restore()
	w.settle()
	w.wantRunning()
	if err := w.retry(group); err != nil {
		t.Fatal(err)
	}
	w.settle()
	w.wantRunning(group, group+1)
}

func TestARestoredQueueKeepsTheCancelOfAHalfFinishedGroup(t *testing.T) {
	w := newStoredWorld(t, 3)
	group := w.array(3, together)
	w.settle()
	restore := w.backUpQueue()
	w.exitWithNoStore(w.task(group).Container, 0)
	w.settle()
	w.Collected(w.now, w.nextExit(), []*pb.OutputPart{{}})
	w.CancelJob(w.now, group)
	w.settle()
	restore()
	w.settle()
	w.Collected(w.now, w.nextExit(), []*pb.OutputPart{{}})
	w.settle()
	if w.want(group, Succeeded, 0); w.stateOf(group) != pb.JobState_JOB_STATE_CANCELLED || len(w.order) != 3 {
		t.Errorf("it is %v, after the containers %v", w.stateOf(group), w.order)
	}
}

func TestARestoredQueueKeepsTheCancelOfOneMember(t *testing.T) {
	w := newStoredWorld(t, 2)
	group := w.array(2, together)
	w.settle()
	restore := w.backUpQueue()
	w.Core.Cancel(w.now, group)
	w.settle()
	restore()
	w.settleFor(2 * mendWithin)
	if w.wantRunning(group + 1); w.task(group).State != Cancelled || len(w.order) != 2 {
		t.Errorf("%+v, after the containers %v", w.task(group), w.order)
	}
}

func TestAForgottenMemberExcusesItsPeersAlsoAfterATakeover(t *testing.T) {
	for _, refusal := range []container.Refusal{0, container.NoRoom} { // Of its replacement.
		w := newStoredWorld(t, 2)
		group := w.array(2, together)
		w.settle()
		restore := w.backUpLedger()
		w.kill(group + 1)
		w.settleFor(2 * mendWithin)
		w.refuse = refusal
		restore()
		w.run(mendWithin / 6)
		w.failOver()
		w.end(w.running()[0], container.Exited, 1)
		w.refuse = 0
		w.settleFor(mendWithin)
		w.wantRunning(group, group+1)
	}
}

func TestARestoredQueueSeesTheRestartForAMemberThatHadExitedOnce(t *testing.T) {
	w := newStoredWorld(t, 2)
	group := w.array(2, together)
	w.settle()
	restore := w.backUpQueue()
	w.exitWithNoStore(w.task(group).Container, 0)
	w.readOutput(true)
	w.SetPaused(true)
	w.kill(group)
	w.settleFor(3 * mendWithin)
	w.wantRunning()
	restore()
	w.readOutput(true)
	w.wantRunning(group, group+1)
}
