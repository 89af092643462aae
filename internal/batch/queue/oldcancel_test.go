package queue

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/knownbug"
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

func TestTwoOldRestartsThatEachStoppedOneMemberAreNoCancel(t *testing.T) {
	w, group, _ := groupOnAnOldLedger(t)
	w.SetPaused(true)
	w.kill(group)
	w.settle()
	restore := w.backUpQueue()
	w.settleFor(mendWithin + time.Second)
	w.wantRunning()
	// The next start lacks the other member, as when a broker refuses that and makes no record.
	lone := container.ID(AppendContainerID(nil, w.Name(), group, w.word, 2))
	w.records[lone], w.order = &container.Record{ID: lone, Node: "n"}, append(w.order, lone)
	w.now = w.now.Add(mendWithin)
	w.end(lone, container.Stopped, 143)
	restore()
	w.settleFor(2 * mendWithin)
	w.wantRunning(group, group+1)
}

func TestARestoredQueueKeepsTheOldCancelOfAGroupThatLackedAMember(t *testing.T) {
	w, group, restore := groupOnAnOldLedger(t)
	w.SetPaused(true)
	w.kill(group)
	w.settle()
	w.CancelJob(w.now, group)
	w.settle()
	w.wantState(Cancelled, group, group+1)
	var broken error
	if restore(); len(w.running()) > 0 {
		broken = fmt.Errorf("%d members run again", len(w.running()))
	}
	knownbug.Shows(t, "restore-loses-an-old-cancel", "^2 members run again", broken)
}
