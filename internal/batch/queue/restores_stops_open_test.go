package queue

import (
	"errors"
	"testing"

	"sublet.example/sublet/internal/base/knownbug"
)

// The ledger has what it would have if a user had cancelled the step.
func TestASecondRestoreCancelsNoStepWhileTheFirstHasYetToStartAgain(t *testing.T) {
	w := newStoredWorld(t, 3)
	steps, restore := w.runLastOfThreeSteps()
	restore()
	w.SetPaused(true)
	w.readOutput(true)
	restore()
	var broken error
	if w.readOutput(true); w.task(steps[2]).State == Cancelled {
		broken = errors.New("the last step is cancelled")
	}
	knownbug.Shows(t, "restore-takes-a-stop-for-a-cancel", "is cancelled", broken)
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
	var broken error
	if w.settle(); w.task(group).State == Running {
		broken = errors.New("it runs again")
	}
	knownbug.Shows(t, "restore-takes-a-cancel-for-a-restart", "runs again", broken)
}
