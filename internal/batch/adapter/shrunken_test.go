package adapter

import (
	"errors"
	"testing"
	"time"

	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/batch/gang"
)

func TestAGroupGivesUpItsRoomSoonAfterThePoolHasBecomeTooSmallForIt(t *testing.T) {
	w := newLentPool(t, 3)
	w.submit("first")
	w.schedule("first")
	w.answerFor("first", 0)
	w.update("first", func(f *lentFacts) { f.boundTo = "0" })
	w.submitGroup("g", 3, "a", "b", "c")
	w.lend(0, 2)
	w.submit("single")
	var broken error
	if w.pass(2 * time.Minute); !w.planOf("single").ungate {
		broken = errors.New("a pod waits for room that the group can't use")
	}
	for waited := time.Duration(0); !w.planOf("single").ungate; waited += time.Second {
		if w.pass(0); waited > gang.Patience {
			t.Fatal("the pod never gets the room")
		}
	}
	knownbug.Shows(t, "pod-group-keeps-room", "the group can't use", broken)
}
