package scheduler

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/pki/pkitest"
)

func TestLargeJobsTakeNoIDsAheadOfTheClock(t *testing.T) {
	s, ctx := alone(t, pkitest.New(t), t.TempDir(), false), t.Context()
	first := must(s.SubmitJob(ctx, anyone, arrayOf(1))).GetId()
	must(s.CancelJob(ctx, anyone, TaskID(first)))
	request := arrayOf(MaxJobTasks)
	request.After = []uint64{first}
	for range 2 {
		last := must(s.SubmitJob(ctx, anyone, request)).GetId() + MaxJobTasks - 1
		if ahead := int64(last) - time.Since(idEpoch).Microseconds(); ahead > 0 {
			t.Errorf("an id is %d µs ahead", ahead)
		}
	}
}

func TestIDsGoOnWithNoLongWaitWhenTheClockIsPutBackOrForward(t *testing.T) {
	var k idClock
	c, wall := NewCore("q", nil), idEpoch.Add(time.Hour)
	c.SkipTo(TaskID((2 * time.Hour).Microseconds()))
	if wait := must(k.wait(1, wall, c, 1000)); wait != time.Millisecond || c.next != TaskID((2*time.Hour).Microseconds()) {
		t.Errorf("after a step back, it waits %v for id %d", wait, c.next)
	}
	if must(k.wait(1, wall.Add(2*time.Hour), c, 1)); c.next != TaskID((3 * time.Hour).Microseconds()) {
		t.Errorf("after a step forward, the next id is %d", c.next)
	}
}

func TestNoIDIsUsedAgainWhenTheClockIsPutBackWithTheFolderAndNoBrokerAnswers(t *testing.T) {
	firstID := func() TaskID {
		c := NewCore("q", nil)
		must(new(idClock).wait(1, idEpoch.Add(time.Hour), c, 1))
		return c.next
	}
	var broken error
	if lost, next := firstID(), firstID(); lost == next {
		broken = fmt.Errorf("id %d was given twice", lost)
	}
	knownbug.Shows(t, "restore-unseen-by-the-ledger", "given twice", broken)
}
