package adapter

import (
	"testing"
	"time"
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
	if w.pass(10 * time.Second); w.planOf("single").ungate {
		t.Error("the group lost its room in a short dip")
	}
	if w.pass(30 * time.Second); !w.planOf("single").ungate {
		t.Error("a pod waits for room that the group can't use")
	}
}
