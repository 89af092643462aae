package queue

import (
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/container"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// groupOnAnOldLedger starts a group of two. The ledger is upgraded before the queue is restored.
func groupOnAnOldLedger(t *testing.T) (w *storedWorld, group TaskID, restore func()) {
	w = newStoredWorld(t, 2)
	w.keepsNoReasons = true
	group = w.array(2, together)
	w.settle()
	putBack := w.backUpQueue()
	return w, group, func() {
		w.keepsNoReasons = false
		putBack()
		w.settleFor(2 * mendWithin)
	}
}

func TestARestoredQueueKeepsAGroupsCancelFromBeforeTheUpgrade(t *testing.T) {
	w, group, restore := groupOnAnOldLedger(t)
	w.CancelJob(w.now, group)
	w.settle()
	restore()
	if w.wantState(Cancelled, group, group+1); len(w.order) != 2 {
		t.Errorf("it had the containers %v", w.order)
	}
}

func TestARestoredQueueKeepsARetryThatFollowedAGroupsOldCancel(t *testing.T) {
	w, group, restore := groupOnAnOldLedger(t)
	w.Core.Cancel(w.now, group)
	w.Core.Cancel(w.now, group+1)
	w.settle()
	must(0, w.retry(group))
	w.settle()
	restore()
	w.wantRunning(group, group+1)
}

// A restart and a cancel leave the same records here.
func TestARestoredQueueHoldsAGroupThatLackedAMemberAndWasStoppedWithNoReason(t *testing.T) {
	for name, stop := range map[string]func(*storedWorld, TaskID){
		"a cancel":  func(w *storedWorld, group TaskID) { w.CancelJob(w.now, group) },
		"a restart": func(w *storedWorld, _ TaskID) { w.settleFor(mendWithin + time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			w, group, restore := groupOnAnOldLedger(t)
			w.SetPaused(true)
			w.kill(group)
			w.settle()
			stop(w, group)
			w.settle()
			restore()
			w.wantRunning()
			w.wantState(Cancelled, group, group+1)
			if detail := w.task(group + 1).End.Detail; !strings.Contains(detail, "job retry") {
				t.Errorf("its detail is %q", detail)
			}
			w.SetPaused(true)
			must(0, w.retry(group))
			w.settle()
			w.restart()
			w.SetPaused(false)
			w.settleFor(mendWithin)
			w.wantRunning(group, group+1)
		})
	}
}

func TestARestoredQueueKeepsTheOldCancelOfOneMemberAndLeavesItsPeer(t *testing.T) {
	w, group, restore := groupOnAnOldLedger(t)
	w.Core.Cancel(w.now, group)
	w.settle()
	restore()
	w.wantState(Cancelled, group)
	if w.wantRunning(group + 1); len(w.order) != 2 {
		t.Errorf("it had the containers %v", w.order)
	}
}

func TestARestoredQueueKeepsTheSuccessOfAPeerThatOutlivedAnOldCancel(t *testing.T) {
	w, group, restore := groupOnAnOldLedger(t)
	w.Core.Cancel(w.now, group)
	w.settle()
	w.end(w.running()[0], container.Exited, 0)
	w.settle()
	restore()
	w.wantState(Cancelled, group)
	w.wantState(Succeeded, group+1)
}

func TestARestoredQueueKeepsTheOldCancelOfAStep(t *testing.T) {
	w := newStoredWorld(t, 2)
	w.keepsNoReasons = true
	first := w.array(1, nil)
	step := w.array(2, func(m *pb.SubmitJobRequest) { together(m); m.After = []uint64{uint64(first)} })
	w.settle()
	restore := w.backUpQueue()
	w.end(w.running()[0], container.Exited, 0)
	w.settleFor(mendWithin)
	w.wantRunning(step, step+1)
	w.CancelJob(w.now, step)
	w.settle()
	w.keepsNoReasons = false
	restore()
	w.settleFor(2 * mendWithin)
	w.wantState(Cancelled, step, step+1)
}
