package queue

import (
	"fmt"
	"testing"

	"sublet.example/sublet/internal/base/knownbug"
)

func TestARestoredQueueKeepsAGroupsCancelFromBeforeTheUpgrade(t *testing.T) {
	restoreAfterCancel := func(upgraded bool) error {
		w := newStoredWorld(t, 2)
		w.keepsNoReasons = !upgraded
		group := w.array(2, together)
		w.settle()
		restore := w.backUpQueue()
		w.CancelJob(w.now, group)
		w.settle()
		w.wantState(Cancelled, group, group+1)
		w.keepsNoReasons = false
		restore()
		if w.settleFor(mendWithin); len(w.running()) > 0 {
			return fmt.Errorf("%d members run again", len(w.running()))
		}
		return nil
	}
	if err := restoreAfterCancel(true); err != nil {
		t.Errorf("with a cancel after the upgrade, %v", err)
	}
	knownbug.Shows(t, "restore-loses-an-old-cancel", "^2 members run again", restoreAfterCancel(false))
}
