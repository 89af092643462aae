package queue

import (
	"errors"
	"testing"

	"sublet.example/sublet/internal/base/knownbug"
)

func TestARestoredQueueKeepsAGroupsCancelFromBeforeTheLedgerKeptReasons(t *testing.T) {
	w := newStoredWorld(t, 2)
	w.keepsNoReasons = true
	group := w.array(2, together)
	w.settle()
	restore := w.backUpQueue()
	w.CancelJob(w.now, group)
	w.settle()
	w.wantState(Cancelled, group, group+1)
	w.keepsNoReasons = false
	restore()
	var broken error
	if w.settleFor(mendWithin); len(w.running()) > 0 {
		broken = errors.New("it runs again")
	}
	knownbug.Shows(t, "cancel-during-an-upgrade", "runs again", broken)
}
