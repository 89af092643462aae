package scheduler

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/pki/pkitest"
	"sublet.example/sublet/mono"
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
	if wait := must(k.wait(1, wall, c, 1000)); wait != time.Millisecond || c.next < TaskID((2*time.Hour).Microseconds())+leastLeap {
		t.Errorf("after a step back, it waits %v for id %d", wait, c.next)
	}
	if must(k.wait(1, wall.Add(99*time.Hour), c, 1)); c.next != TaskID((100 * time.Hour).Microseconds()) {
		t.Errorf("after a step forward, the next id is %d", c.next)
	}
}

func TestNoIDIsUsedAgainWhenTheClockIsPutBackWithTheFolder(t *testing.T) {
	const length = 10
	stored := TaskID((2 * time.Hour).Microseconds())
	// row returns the first id of a term that began a second ago, at some reading of the clock.
	row := func(clock time.Duration, mark TaskID) TaskID {
		k, c, now := new(idClock), NewCore("q", nil), mono.Time(1).Add(time.Second)
		c.SkipTo(stored)
		if k.set(1, idEpoch.Add(clock)); mark != 0 {
			k.pass(now, c, mark)
		}
		must(k.wait(now, idEpoch.Add(clock+time.Second), c, length))
		return c.next
	}
	later := TaskID((3 * time.Hour).Microseconds())
	for story, rows := range map[string][2]TaskID{
		"the lost copy went on from the folder":               {stored, row(time.Hour, 0)},
		"the lost copy had the same folder and clock":         {row(time.Hour, 0), row(time.Hour, 0)},
		"the lost copy went on from the mark":                 {later, row(150*time.Minute, later)},
		"the lost copy began at the same time, with a broker": {later, row(3*time.Hour, later)},
	} {
		if max(rows[0], rows[1])-min(rows[0], rows[1]) < length {
			t.Errorf("%s, and the rows start at %v", story, rows)
		}
	}
}

func TestNoIDIsUsedAgainWhenTheClockIsPutBackToTheStartOfALostTermAndNoBrokerAnswers(t *testing.T) {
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
