package queue

import (
	"fmt"
	"testing"
)

// markUnmarked is what a new leader's driver does first.
func (w *storedWorld) markUnmarked(afterOlder bool) {
	for _, task := range must(ReadUnmarked(w.store, afterOlder)) {
		must(0, w.Dismiss(w.now, task))
	}
	w.settle()
}

func TestAnotherJobsRetryRevivesNoTaskThatAnOlderLeaderCancelled(t *testing.T) {
	for _, c := range []struct{ inSession, failedBefore, afterOlder bool }{
		{true, true, true}, {true, false, true}, {true, false, false}, {false, false, true},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			w := newStoredWorld(t, 4)
			first := w.array(1, nil)
			second := w.array(3, after(first))
			third := w.array(2, after(second))
			if w.settle(); !c.inSession {
				w.restart()
			}
			w.cancel(w.now, second+1) // As 0.4.0 does it.
			if w.save(); c.failedBefore {
				w.settle()
				w.exit(1, first)
				w.settle()
			}
			w.restart()
			if w.markUnmarked(c.afterOlder); !c.failedBefore {
				w.exit(1, first)
			}
			must(0, w.retry(first))
			w.settle()
			w.exit(0, first)
			w.wantRunning(second, second+2)
			w.wantState(Queued, third, third+1)
		})
	}
}

func TestAnotherJobsRetryRevivesNoTaskWhoseCancelARestoreRepeated(t *testing.T) {
	w := newStoredWorld(t, 3)
	first := w.array(1, nil)
	second := w.array(2, after(first))
	w.settle()
	restore := w.backUpQueue()
	w.exitWithNoStore(w.running()[0], 0)
	w.readOutput(false)
	w.Core.Cancel(w.now, second+1)
	w.settle()
	restore()
	w.readOutput(true)
	w.exit(1, first)
	must(0, w.retry(first))
	w.settle()
	w.exit(0, first)
	w.wantRunning(second)
}
