package queue

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"sublet.example/sublet/container"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func (w *storedWorld) wantState(state State, ids ...TaskID) {
	w.t.Helper()
	for _, id := range ids {
		if task := w.task(id); task.State != state {
			w.t.Fatalf("want it %v: %+v, after the containers %v", state, task, w.order)
		}
	}
}

func TestARestoredQueueCountsTheTriesOfATaskThatWasCancelledAndRetried(t *testing.T) {
	for before := 1; before <= 3; before++ { // Failures between the retry and the restore.
		w := newStoredWorld(t, 1)
		job := w.array(1, func(m *pb.SubmitJobRequest) { m.Retries, m.RetryDelay = 2, durationpb.New(time.Minute) })
		w.settle()
		restore := w.backUpQueue()
		w.exit(3, job)
		w.Core.Cancel(w.now, job)
		w.save()
		must(0, w.retry(job))
		for try := 1; try <= 3; try++ {
			w.settleFor(5 * time.Minute)
			w.wantRunning(job)
			if w.exit(3, job); try == before {
				restore()
			}
		}
		w.settleFor(5 * time.Minute)
		if w.want(job, Failed, 0); len(w.order) != 4 {
			t.Errorf("it had the containers %v", w.order)
		}
	}
}

func TestASecondRestoreCancelsNoStepWhileTheFirstHasYetToStartAgain(t *testing.T) {
	w := newStoredWorld(t, 3)
	steps, restore := w.runLastOfThreeSteps()
	restore()
	w.SetPaused(true)
	w.readOutput(true)
	restore()
	w.readOutput(true)
	w.runInTurn(steps...)
}

func TestACancelledStepStaysSoThroughTwoRestores(t *testing.T) {
	for _, end := range []container.Reason{0, container.Stopped, container.NodeLost} { // Zero if it comes after the restores.
		w := newStoredWorld(t, 3)
		steps, restore := w.runLastOfThreeSteps()
		last := w.running()[0]
		w.slowStops = true
		w.Core.Cancel(w.now, steps[2])
		if w.settle(); end != 0 {
			w.end(last, end, 143)
		}
		for range 2 {
			restore()
			w.readOutput(true)
		}
		if end == 0 {
			w.end(last, container.Stopped, 143)
		}
		w.runInTurn(steps[:2]...)
		w.wantState(Cancelled, steps[2])
	}
}

func TestARestoredQueueKeepsTheCancelOfAMemberWhosePeersWereAllReplaced(t *testing.T) {
	w := newStoredWorld(t, 2)
	group := w.array(2, together)
	w.settle()
	restore := w.backUpQueue()
	w.kill(group + 1)
	w.settle()
	w.Core.Cancel(w.now, group)
	w.settle()
	restore()
	w.settleFor(2 * mendWithin)
	w.wantState(Cancelled, group)
	w.wantRunning(group + 1)
}

func TestARestoredQueueKeepsAJobsCancelAlsoForAMemberThatHadNoContainer(t *testing.T) {
	for _, restarting := range []bool{false, true} {
		w := newStoredWorld(t, 2)
		group := w.array(2, together)
		w.settle()
		restore := w.backUpQueue()
		w.SetPaused(true)
		w.slowStops = true
		if w.kill(group + 1); restarting {
			w.settleFor(2 * mendWithin)
		}
		w.CancelJob(w.now, group)
		w.settle()
		w.end(w.running()[0], container.Stopped, 143)
		restore()
		w.settle()
		if w.wantState(Cancelled, group, group+1); len(w.order) != 2 {
			t.Errorf("it had the containers %v", w.order)
		}
	}
}

func TestARestoreCancelsNoGroupThatWasStoppedForALostOutput(t *testing.T) {
	w := newStoredWorld(t, 2)
	group := w.array(2, together)
	w.settle()
	restore := w.backUpQueue()
	w.SetPaused(true)
	w.exitWithNoStore(w.task(group).Container, 0)
	w.readOutput(true)
	w.settleFor(3 * mendWithin)
	w.wantRunning()
	restore()
	w.readOutput(true)
	w.wantRunning(group, group+1)
}

func TestARestoredQueueKeepsARetryThatFollowedACancel(t *testing.T) {
	for _, options := range []func(*pb.SubmitJobRequest){nil, together} {
		w := newStoredWorld(t, 2)
		job := w.array(2, options)
		w.settle()
		restore := w.backUpQueue()
		w.Core.Cancel(w.now, job)
		w.settle()
		must(0, w.retry(job))
		w.settle()
		restore()
		w.settleFor(2 * mendWithin)
		w.want(job, Running, 0)
		w.want(job+1, Running, 0)
	}
}

func TestARestoredLedgersOldCancelUndoesNoRetry(t *testing.T) {
	w := newStoredWorld(t, 2)
	job := w.array(1, nil)
	w.settle()
	w.slowStops = true
	w.Core.Cancel(w.now, job)
	w.settle()
	restore := w.backUpLedger()
	w.end(w.running()[0], container.Stopped, 143)
	w.settle()
	must(0, w.retry(job))
	w.settle()
	restore()
	w.settle()
	w.wantRunning(job)
}

func TestARetryOutlastsTheStopOfAContainerThatARestoredQueueLacks(t *testing.T) {
	w := newStoredWorld(t, 2)
	job := w.array(1, nil)
	w.settle()
	w.exit(1, job)
	restore := w.backUpQueue()
	must(0, w.retry(job))
	w.settle()
	w.slowStops = true
	w.Core.Cancel(w.now, job)
	w.settle()
	restore()
	w.settle()
	must(0, w.retry(job))
	if w.settle(); len(w.running()) != 1 {
		t.Fatalf("%v run", w.running())
	}
	w.end(w.running()[0], container.Stopped, 143)
	w.settle()
	w.wantRunning(job)
}

func TestAStopWithNoReasonCountsAsACancelUntilARetry(t *testing.T) {
	w := newStoredWorld(t, 3)
	w.keepsNoReasons = true
	group, other := w.array(2, together), w.array(1, nil)
	w.settle()
	restore := w.backUpQueue()
	w.SetPaused(true)
	w.kill(group)
	w.Core.Cancel(w.now, other)
	w.settleFor(3 * mendWithin)
	w.wantRunning()
	restore()
	w.settleFor(mendWithin)
	w.wantState(Cancelled, group, group+1, other)
	must(0, w.retry(group))
	w.settleFor(mendWithin)
	w.wantRunning(group, group+1)
	w.wantState(Cancelled, other)
}
