package server

import (
	"testing"
	"time"

	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/pki/pkitest"
	"sublet.example/sublet/mono"
)

func TestLargeJobsTakeNoIDsAheadOfTheClock(t *testing.T) {
	s, ctx := alone(t, pkitest.New(t), t.TempDir(), false), t.Context()
	first := must(s.SubmitJob(ctx, anyone, queuetest.ArrayOf(1))).GetId()
	must(s.CancelJob(ctx, anyone, queue.TaskID(first)))
	request := queuetest.ArrayOf(queue.MaxJobTasks)
	request.After = []uint64{first}
	for range 2 {
		last := must(s.SubmitJob(ctx, anyone, request)).GetId() + queue.MaxJobTasks - 1
		if ahead := time.Duration(last) - time.Since(idEpoch); ahead > 0 {
			t.Errorf("an id is %v ahead", ahead)
		}
	}
}

// idTerm is a term that began at some reading of the wall clock, with a folder whose next id was stored.
type idTerm struct {
	idClock
	core *queue.Core
	now  mono.Time
	wall time.Time
}

func newIDTerm(clock time.Duration, stored queue.TaskID) *idTerm {
	k := &idTerm{core: queue.NewCore("q", nil), now: 1, wall: idEpoch.Add(clock)}
	k.core.SkipTo(stored)
	k.set(k.now, k.wall, stored)
	return k
}

func (k *idTerm) sleep(d time.Duration) *idTerm {
	k.now, k.wall = k.now.Add(d), k.wall.Add(d)
	return k
}

func (k *idTerm) hear(mark queue.TaskID) *idTerm {
	k.pass(k.now, k.core, mark)
	return k
}

// take waits for some ids, and returns the first.
func (k *idTerm) take(ids int) queue.TaskID {
	for wait := time.Duration(1); wait > 0; k.sleep(wait) {
		wait = must(k.wait(k.now, k.wall, k.core, ids))
	}
	return k.core.NextID()
}

func TestIDsGoOnWithNoLongWaitWhenTheClockIsPutBackOrForward(t *testing.T) {
	const longest, stored = time.Duration(startSpread + queue.MaxJobTasks), queue.TaskID(2 * time.Hour)
	k := newIDTerm(time.Hour, stored)
	if id := k.take(queue.MaxJobTasks); k.now.Sub(1) > longest || id < stored+leastLeap {
		t.Errorf("after a step back, it waited %v for id %d", k.now.Sub(1), id)
	}
	k.wall = idEpoch.Add(100 * time.Hour)
	if past := time.Duration(k.take(1)) - 100*time.Hour; past < 0 || past > longest {
		t.Errorf("after a step forward, the next id is %v past the clock", past)
	}
}

func TestNoIDIsAheadOfTheClockAtTheStartOfATerm(t *testing.T) {
	for range 100 {
		k := newIDTerm(time.Hour, 1)
		if end := k.take(queue.MaxJobTasks) + queue.MaxJobTasks; time.Duration(end) > k.wall.Sub(idEpoch) {
			t.Fatalf("at %v, the ids end at %v", k.wall.Sub(idEpoch), time.Duration(end))
		}
	}
}

// Chance parts the rows of some stories, and fails to about once in 25 million runs.
func TestNoIDIsUsedAgainWhenTheClockIsPutBackWithTheFolder(t *testing.T) {
	const length, stored, later = 10, queue.TaskID(2 * time.Hour), queue.TaskID(3 * time.Hour)
	at := func(clock time.Duration) *idTerm { return newIDTerm(clock, stored).sleep(time.Second) }
	for story, rows := range map[string][2]queue.TaskID{
		"the lost copy went on from the folder":                {stored, at(time.Hour).take(length)},
		"the clock passed the folder before a task came":       {stored, at(time.Hour).sleep(2 * time.Hour).take(length)},
		"the lost copy had the same folder and clock":          {at(time.Hour).take(length), at(time.Hour).take(length)},
		"the lost copy went on from the mark":                  {later, at(150 * time.Minute).hear(later).take(length)},
		"the lost copy began at the same time, with a broker":  {later, at(3 * time.Hour).hear(later).take(length)},
		"the lost copy began at the same time, with no broker": {at(3 * time.Hour).take(length), at(3 * time.Hour).take(length)},
	} {
		if max(rows[0], rows[1])-min(rows[0], rows[1]) < length {
			t.Errorf("%s, and the rows start at %v", story, rows)
		}
	}
}
