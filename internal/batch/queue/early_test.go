package queue

import (
	"fmt"
	"slices"
	"testing"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// runInTurn fails unless each step runs alone and in order, and succeeds.
func (w *storedWorld) runInTurn(steps ...TaskID) {
	w.t.Helper()
	for i, step := range steps {
		w.settle()
		if running := w.running(); len(running) != 1 || w.task(step).Container != running[0] {
			w.t.Fatalf("in the turn of step %d, %v run", step, running)
		}
		if slices.ContainsFunc(steps[i:], func(id TaskID) bool { return w.task(id).State.Final() }) {
			w.t.Fatalf("a step has ended before step %d", step)
		}
		w.exit(0, step)
	}
	if w.settle(); slices.ContainsFunc(steps, func(id TaskID) bool { return w.task(id).State != Succeeded }) {
		w.t.Errorf("not all of %v have succeeded", steps)
	}
}

func TestAStepThatALostRetryStartedRunsAgainAfterTheNextRetry(t *testing.T) {
	for ticks := range 8 { // Before a new leader takes over.
		for reached := 1; reached <= 2; reached++ {
			t.Run(fmt.Sprint(ticks, reached), func(t *testing.T) {
				w := newStoredWorld(t, 3)
				steps := []TaskID{w.array(1, nil)}
				for i := range 2 {
					steps = append(steps, w.array(1, after(steps[i])))
				}
				w.settle()
				w.exit(1, steps[0])
				restore := w.backUpQueue()
				must(0, w.retry(steps[0]))
				for _, step := range steps[:reached] {
					w.settle()
					w.exit(0, step)
				}
				w.settle()
				restore()
				w.settle()
				must(0, w.retry(steps[0]))
				for range ticks {
					w.run(session.Tick)
				}
				if ticks > 0 {
					w.crash()
				}
				w.runInTurn(steps...)
			})
		}
	}
}

func TestStepsRunAgainAfterOneWhoseSuccessARestoreHasLost(t *testing.T) {
	w := newStoredWorld(t, 3)
	first := w.array(1, nil)
	second := w.array(1, after(first))
	third := w.array(1, after(second))
	w.settle()
	restore := w.backUpQueue()
	w.exit(0, first)
	w.settle()
	w.exit(0, second)
	w.settle()
	w.ends[0] = container.Record{ID: "forgotten", State: container.Ended}
	restore()
	w.runInTurn(first, second, third)
}

func TestARestoreRepeatsNoStepThatFollowedAFailure(t *testing.T) {
	w := newStoredWorld(t, 3)
	first := w.array(1, nil)
	report := w.array(1, afterAny(w.array(1, after(first))))
	last := w.array(1, after(report))
	w.settle()
	restore := w.backUpQueue()
	w.exit(3, first)
	w.runInTurn(report, last)
	restore()
	w.settle()
	w.want(report, Succeeded, 0)
	w.want(last, Succeeded, 0)
}

func TestARestoredStepsSuccessWaitsForTheOutputOfTheStepBefore(t *testing.T) {
	for _, lost := range []bool{true, false} {
		w := newStoredWorld(t, 3)
		first := w.array(1, nil)
		second := w.array(1, after(first))
		third := w.array(1, after(second))
		w.settle()
		restore := w.backUpQueue()
		w.exitWithNoStore(w.running()[0], 0)
		w.settle()
		w.Collected(w.now, w.nextExit(), []*pb.OutputPart{{}})
		w.settle()
		w.exit(1, second)
		must(0, w.retry(second))
		w.settle()
		w.exit(0, second)
		w.settle()
		restore()
		w.settle()
		w.restart()
		if w.settle(); lost {
			w.OutputLost(w.now, w.nextExit(), errAway)
			w.runInTurn(first, second, third)
			continue
		}
		w.Collected(w.now, w.nextExit(), []*pb.OutputPart{{}})
		w.runInTurn(third)
		w.want(second, Succeeded, 0)
		w.want(third, Succeeded, 0)
	}
}

// runLastOfThreeSteps takes its backup before the first has ended, whose output is on its node.
func (w *storedWorld) runLastOfThreeSteps() (steps []TaskID, restore func()) {
	steps = []TaskID{w.array(1, nil)}
	for i := range 2 {
		steps = append(steps, w.array(1, after(steps[i])))
	}
	return steps, w.runLast(steps)
}

func (w *storedWorld) runLast(steps []TaskID) (restore func()) {
	w.settle()
	restore = w.backUpQueue()
	w.exitWithNoStore(w.running()[0], 0)
	w.readOutput(false)
	for _, step := range steps[1 : len(steps)-1] {
		w.exit(0, step)
		w.settle()
	}
	w.wantRunning(steps[len(steps)-1])
	return restore
}

func (w *storedWorld) readOutput(lost bool) {
	if w.settle(); lost {
		w.OutputLost(w.now, w.nextExit(), errAway)
	} else {
		w.Collected(w.now, w.nextExit(), []*pb.OutputPart{{}})
	}
	w.settle()
}

func TestASecondRestoreDoesNotCancelAStepThatTheFirstStopped(t *testing.T) {
	for _, ended := range []bool{true, false} { // The first step's second run.
		for _, lostAgain := range []bool{true, false} {
			w := newStoredWorld(t, 3)
			steps, restore := w.runLastOfThreeSteps()
			restore()
			if w.readOutput(true); ended {
				w.exitWithNoStore(w.running()[0], 0)
			}
			restore()
			if w.readOutput(lostAgain); !lostAgain {
				steps = steps[2:]
			}
			w.runInTurn(steps...)
		}
	}
}

func TestASecondRestoreDoesNotCancelAGroupThatTheFirstStopped(t *testing.T) {
	w := newStoredWorld(t, 3)
	first := w.array(1, nil)
	steps := []TaskID{first, w.array(1, all(together, after(first)))}
	restore := w.runLast(steps)
	for range 2 {
		restore()
		w.readOutput(true)
	}
	w.runInTurn(steps...)
}

func TestACancelledStepStaysSoThoughARestoreRepeatsThoseBefore(t *testing.T) {
	w := newStoredWorld(t, 3)
	steps, restore := w.runLastOfThreeSteps()
	w.CancelJob(w.now, steps[2])
	w.settle()
	restore()
	w.readOutput(true)
	w.runInTurn(steps[:2]...)
	w.want(steps[2], Cancelled, 0)
}

func TestARestoreKeepsNoStepOfAJobThatItShowsAsFailed(t *testing.T) {
	for _, outputOnNode := range []bool{true, false} {
		for ended := range 3 {
			t.Run(fmt.Sprint(outputOnNode, ended), func(t *testing.T) {
				w := newStoredWorld(t, 3)
				first := w.array(2, nil)
				second := w.array(1, after(first))
				later := []TaskID{second, w.array(1, after(second))}
				w.settle()
				w.exit(1, first)
				restore := w.backUpQueue()
				must(0, w.retry(first))
				w.settle()
				if w.exit(0, first); outputOnNode {
					w.exitWithNoStore(w.running()[0], 0)
					w.readOutput(false)
				} else {
					w.exit(0, first+1)
				}
				w.runInTurn(later[:ended]...)
				w.slowStops = true
				if restore(); outputOnNode {
					w.settle()
					w.Collected(w.now, w.nextExit(), []*pb.OutputPart{{}})
					w.step() // Before the verdict is passed on.
				}
				w.settle()
				for _, id := range w.running() {
					w.end(id, container.Exited, 0)
				}
				w.settle()
				w.wantState(Cancelled, later...)
				must(0, w.retry(first))
				w.runInTurn(first, later[0], later[1])
			})
		}
	}
}

func TestASecondRestoreDoesNotCancelAStepThatWentWithAFailure(t *testing.T) {
	w := newStoredWorld(t, 3)
	first := w.array(1, nil)
	steps := []TaskID{first, w.array(1, after(first))}
	restore := w.runLast(steps)
	restore()
	w.settle()
	w.NoRoom(w.now, w.nextExit(), errAway)
	w.settle()
	w.wantState(Cancelled, steps[1])
	restore()
	w.readOutput(false)
	w.runInTurn(steps[1])
}

func TestACleanUpRunsAgainAfterAJobThatARestoreRepeats(t *testing.T) {
	for _, lost := range []bool{true, false} {
		for _, ended := range []bool{true, false} {
			t.Run(fmt.Sprint(lost, ended), func(t *testing.T) {
				w := newStoredWorld(t, 3)
				first := w.array(1, nil)
				second := w.array(1, afterAny(first))
				steps := []TaskID{first, second, w.array(1, afterAny(second))}
				restore := w.runLast(steps)
				if ended {
					w.exit(0, steps[2])
				}
				restore()
				if w.readOutput(lost); lost {
					w.runInTurn(steps...)
				} else if !ended {
					w.runInTurn(steps[2])
				}
				w.want(steps[2], Succeeded, uint32(oneIf(lost)))
			})
		}
	}
}

func TestARestoreRepeatsNoCleanUpOfAJobThatDoesNotRunAgain(t *testing.T) {
	for name, c := range map[string]struct {
		options func(*pb.SubmitJobRequest)
		end     func(*storedWorld, TaskID)
	}{
		"a failed group": {together, func(w *storedWorld, job TaskID) { w.exit(1, job) }},
		"a cancel": {
			func(m *pb.SubmitJobRequest) { m.MaxRunning = 1 },
			func(w *storedWorld, job TaskID) { w.CancelJob(w.now, job) },
		},
		"a failure with output": {nil, func(w *storedWorld, job TaskID) {
			w.exit(0, job)
			w.exitWithNoStore(w.running()[0], 1)
			w.readOutput(false)
		}},
	} {
		for between := range 3 {
			t.Run(fmt.Sprint(name, between), func(t *testing.T) {
				w := newStoredWorld(t, 3)
				first := w.array(2, c.options)
				last := first
				for range between {
					last = w.array(1, after(last))
				}
				cleanUp := w.array(1, afterAny(last))
				w.settle()
				restore := w.backUpQueue()
				c.end(w, first)
				w.runInTurn(cleanUp)
				restore()
				if w.settle(); w.HasExits() {
					w.readOutput(true)
				}
				w.want(cleanUp, Succeeded, 0)
			})
		}
	}
}

func TestASecondRestoreCountsNoAttemptThatTheFirstFoundEarly(t *testing.T) {
	for name, c := range map[string]struct {
		follows  func(...TaskID) func(*pb.SubmitJobRequest)
		repeated bool
	}{"a step": {after, true}, "a step that waits for room": {after, false}, "a clean-up": {afterAny, true}} {
		t.Run(name, func(t *testing.T) {
			w := newStoredWorld(t, 3)
			first := w.array(1, nil)
			second := w.array(1, c.follows(first))
			restore := w.runLast([]TaskID{first, second})
			early := w.running()[0]
			w.exit(0, second)
			w.ends[0] = container.Record{ID: "forgotten", State: container.Ended}
			restore()
			w.settle()
			w.SetPaused(!c.repeated)
			if w.exit(0, first); c.repeated {
				w.runInTurn(second)
			}
			if restore(); !c.repeated {
				w.runInTurn(second)
			}
			if w.settle(); w.task(second).State != Succeeded || w.task(second).Last == early || len(w.order) != 4 {
				t.Errorf("after %v: %+v", w.order, w.task(second))
			}
		})
	}
}

func TestARestoreRepeatsNoCleanUpThatAFinishedRetryFollowed(t *testing.T) {
	w := newStoredWorld(t, 3)
	first := w.array(1, nil)
	cleanUp := w.array(1, afterAny(first))
	w.settle()
	restore := w.backUpQueue()
	w.exit(1, first)
	w.runInTurn(cleanUp)
	must(0, w.retry(first))
	w.runInTurn(first)
	restore()
	w.settle()
	w.want(cleanUp, Succeeded, 0)
}
