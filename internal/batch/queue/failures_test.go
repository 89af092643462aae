package queue

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
)

// runningTasks returns them in order of id.
func (w *world) runningTasks() []TaskID {
	return slices.Sorted(slices.Values(apipb.Each(w.running(), func(id container.ID) TaskID {
		_, task := TaskOf(id)
		return task
	})))
}

func (w *world) wantRunning(tasks ...TaskID) {
	w.t.Helper()
	if got := w.runningTasks(); !slices.Equal(got, tasks) {
		w.t.Fatalf("the tasks %v run; want %v", got, tasks)
	}
}

func (w *world) wantWhy(id TaskID, want pb.WaitReason, text string) {
	w.t.Helper()
	if why, detail := w.Explain(w.now, id); why != want || !strings.Contains(detail, text) {
		w.t.Errorf("task %d: %v: %s; want %v, with %q", id, why, detail, want, text)
	}
}

// exit ends some tasks' containers, and runs for a second.
func (w *world) exit(code int32, tasks ...TaskID) {
	for _, id := range tasks {
		w.end(w.task(id).Container, container.Exited, code)
	}
	w.run(time.Second)
}

func TestACappedJobKeepsItsLimitAndItsPlaceInLineAcrossAFailover(t *testing.T) {
	w := newStoredWorld(t, 3)
	job := w.array(6, func(m *pb.SubmitJobRequest) { m.MaxRunning = 2 })
	later := w.array(100, nil)
	w.settle()
	w.wantRunning(job, job+1, later)
	w.wantWhy(job+2, pb.WaitReason_WAIT_REASON_MAX_RUNNING, "at most 2 tasks at once: 2 run")
	w.exit(0, job+1)
	w.wantRunning(job, job+2, later)
	w.failOver()
	w.settle()
	w.exit(0, job, later)
	w.wantRunning(job+2, job+3, later+1)
}

func TestATaskThatWaitsForItsRetryLeavesItsSlotAndTakesNoOtherAfterAFailover(t *testing.T) {
	w := newStoredWorld(t, 3)
	job := w.array(2, func(m *pb.SubmitJobRequest) { m.MaxRunning, m.Retries = 1, 1 })
	w.settle()
	w.exit(1, job)
	w.wantRunning(job + 1)
	w.settle()
	w.restart()
	w.settle()
	w.wantRunning(job + 1)
}

func TestTheContainersOfALostRetryHoldTheirJobsSlots(t *testing.T) {
	w := newStoredWorld(t, 6)
	job := w.array(6, func(m *pb.SubmitJobRequest) { m.MaxRunning = 2 })
	w.settle()
	w.exit(1, job, job+1)
	w.settle()
	restore := w.backUpQueue()
	must(0, w.retry(job))
	w.settle()
	w.exit(0, job+2, job+3)
	w.settle()
	w.wantRunning(job, job+1)
	first := w.task(job).Container
	restore()
	w.settle()
	w.wantRunning(job, job+1)
	w.wantWhy(job+4, pb.WaitReason_WAIT_REASON_MAX_RUNNING, "2 run, and 0 more")
	w.end(first, container.Exited, 1)
	w.settle()
	w.wantRunning(job+1, job+4)
	must(0, w.retry(job))
	w.settle()
	w.wantRunning(job+1, job+4)
	w.exit(0, job+1, job+4)
	w.wantRunning(job, job+5)
}

func TestARangeGivesEachTaskItsIndex(t *testing.T) {
	w := newStoredWorld(t, 2)
	w.array(2, func(m *pb.SubmitJobRequest) { m.FirstIndex, m.Spec.Outputs = 5, []string{"part-{index}"} })
	w.settle()
	if env := w.lastSpec.WholeEnv(); env[container.IndexVar] != "6" || env[container.CountVar] != "2" || w.lastSpec.Outputs[0] != "part-6" {
		t.Errorf("the second task has %v, and the outputs %v", w.lastSpec.Place, w.lastSpec.Outputs)
	}
	w.exitWithNoStore(w.running()[1], 0)
	w.hear()
	if recipe := w.nextExit().Recipe; recipe.Index != 6 {
		t.Errorf("its output is read by %+v", recipe)
	}
}

func TestRetriesWaitTwiceAsLongEachTimeWhoeverLeads(t *testing.T) {
	w := newStoredWorld(t, 1)
	job := w.array(1, func(m *pb.SubmitJobRequest) { m.Retries = 4 })
	w.settle()
	for _, least := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second, 8 * time.Second} {
		w.end(w.running()[0], container.Exited, 3)
		failed := w.now
		w.run(4 * session.Tick)
		w.failOver()
		w.run(10 * session.Tick)
		w.wantWhy(job, pb.WaitReason_WAIT_REASON_BACKING_OFF, "exited with code 3")
		for len(w.running()) == 0 && w.now.Sub(failed) < time.Minute {
			w.run(session.Tick)
		}
		if waited := w.now.Sub(failed); waited < least || waited > least*3/2+4*session.Tick {
			t.Errorf("it waited %v; want %v, and up to half more", waited, least)
		}
	}
}

func TestAClockThatIsSetBackDoesNotLengthenARetrysWait(t *testing.T) {
	w := newStoredWorld(t, 1)
	job := w.array(1, func(m *pb.SubmitJobRequest) { m.Retries, m.RetryDelay = 1, durationpb.New(2*time.Second) })
	w.SetClock(w.now, time.Unix(1e9, 0))
	w.settle()
	w.exit(1, job)
	w.failOver()
	w.SetClock(w.now, time.Unix(1e9, 0).Add(-24*time.Hour))
	w.settle()
	w.wantRunning(job)
}

func TestMemoryDoublesUpToTheJobsMostAndARetryCanGiveMore(t *testing.T) {
	w := newStoredWorld(t, 8)
	job := w.array(1, func(m *pb.SubmitJobRequest) { m.MaxMemoryBytes = int64(3 * grant.GiB) })
	for _, want := range []grant.Bytes{grant.GiB, 2 * grant.GiB, 3 * grant.GiB} {
		w.settle()
		w.wantRunning(job)
		if got := w.lastSpec.Request.Memory; got != want {
			t.Fatalf("it has %v; want %v", got, want)
		}
		w.end(w.running()[0], container.OverMemory, 137)
		w.hear()
		w.save()
		w.failOver()
	}
	w.want(job, Failed, 0)
	must(0, w.beginRetry(&pb.RetryJobRequest{Id: uint64(job), MemoryBytes: int64(5 * grant.GiB)}))
	w.reviveSome()
	w.settle()
	if got := w.lastSpec.Request.Memory; got != 5*grant.GiB {
		t.Fatalf("after the retry it has %v", got)
	}
}

func TestARetryRerunsOnlyTheFailuresAndRevivesWhatTheyCancelled(t *testing.T) {
	w := newStoredWorld(t, 4)
	maps, other := w.array(2, nil), w.array(1, nil)
	reduce := w.array(1, after(maps, other))
	report, cleanUp := w.array(1, after(reduce)), w.array(1, afterAny(reduce))
	w.settle()
	w.exit(0, maps)
	w.exit(1, maps+1, other)
	w.wantRunning(cleanUp)
	w.exit(0, cleanUp)
	if err := w.retry(report); !errors.Is(err, ErrNoRetry) {
		t.Fatalf("the retry of a job whose input has not succeeded: %v", err)
	}
	must(0, w.retry(maps))
	w.settle()
	w.wantRunning(maps + 1)
	w.exit(0, maps+1)
	w.want(reduce, Cancelled, 0)
	must(0, w.retry(other))
	w.settle()
	for _, id := range []TaskID{other, reduce, report} {
		w.wantRunning(id)
		w.exit(0, id)
	}
	w.wantRunning()
}

func TestAStepAfterAnyOutcomeThatHasNotStartedWaitsForARetry(t *testing.T) {
	w := newStoredWorld(t, 4)
	first, second := w.array(1, nil), w.array(1, nil)
	cleanUp := w.array(1, afterAny(first, second))
	w.settle()
	w.exit(1, first)
	must(0, w.retry(first))
	w.failOver()
	w.settle()
	w.exit(0, second)
	w.wantRunning(first)
	w.wantWhy(cleanUp, pb.WaitReason_WAIT_REASON_AFTER_JOB, "ended in any way: 1")
	w.exit(1, first)
	w.wantRunning(cleanUp)
}

func TestAJobThatHasNotYetHeardOfAFailureWaitsForItsRetry(t *testing.T) {
	w := newStoredWorld(t, 1)
	first := w.array(1, nil)
	w.array(SliceTasks, after(first)) // Cancelling it fills one change.
	last := w.array(1, after(first))
	w.settle()
	w.end(w.running()[0], container.Exited, 1)
	w.hear()
	w.save()
	must(0, w.retry(first))
	if job := w.Job(last); job.GetState() != pb.JobState_JOB_STATE_WAITING || job.GetReruns() > 0 {
		t.Errorf("it is %v", job)
	}
}

func TestARepeatedRetryChangesNothingEvenAfterTheJobHasFailedAgain(t *testing.T) {
	w := newStoredWorld(t, 1)
	job := w.array(1, nil)
	for range 2 {
		w.settle()
		w.exit(1, job)
		w.failOver()
		must(0, w.beginRetry(&pb.RetryJobRequest{Id: uint64(job), Key: "k"}))
		w.reviveSome()
	}
	w.settle()
	w.want(job, Failed, 0)
}

func TestARevivedTaskDoesNotTakeItsOldEndAgain(t *testing.T) {
	w := newStoredWorld(t, 1)
	job := w.array(1, nil)
	w.settle()
	w.exit(1, job)
	must(0, w.retry(job))
	w.settle()
	w.ends = append(w.ends, w.ends[0])
	w.settle()
	w.wantRunning(job)
	w.want(job, Running, 0)
}

func TestAnotherLeaderFinishesALargeRevival(t *testing.T) {
	w := newStoredWorld(t, 1)
	first := w.array(1, nil)
	w.settle()
	w.exit(1, first)
	large := w.array(largeJob, after(first))
	must(0, w.beginRetry(&pb.RetryJobRequest{Id: uint64(first)}))
	for w.reviveSome() {
		if len(w.unsaved.Tasks) > 2*SliceTasks {
			t.Fatalf("one change has %d tasks", len(w.unsaved.Tasks))
		}
		w.save()
		w.wantOneState()
		w.failOver()
	}
	w.settle()
	w.exit(0, first)
	if job := w.Job(large); job.GetRunning() != 1 || job.GetQueued() != largeJob-1 || w.Unfinished() != largeJob {
		t.Fatalf("%v, with %d tasks in the queue", job, w.Unfinished())
	}
}

func TestARetryKeepsTheOutputOfTheAttemptThatFailedUntilTheNextReplacesIt(t *testing.T) {
	w := newStoredWorld(t, 1)
	job := w.array(1, nil)
	want := func(e Exit, text string, held grant.Bytes) {
		t.Helper()
		kept, charged := must(w.store.ReadOutput(job, &v1.ReadLogsRequest{Id: string(e.Container)})), must(w.store.OutputHeldBy(DefaultTeam))
		if string(kept.GetData()) != text || (kept == nil) != (text == "") || charged != held {
			t.Errorf("the queue has %v of %s, and charges the team %v", kept, e.Container, charged)
		}
	}
	beginCopy := func(text string) Exit {
		w.settle()
		w.exitWithNoStore(w.running()[0], 1)
		w.hear()
		defer w.save()
		w.AddPieces([]*pb.Piece{{Task: uint64(job), Data: []byte(text)}})
		return w.nextExit()
	}
	first := beginCopy("old")
	w.Collected(w.now, first, []*pb.OutputPart{{Size: 3}})
	w.save()
	must(0, w.retry(job))
	want(first, "old", 3)

	second := beginCopy("newer")
	want(first, "", 0)
	w.Collected(w.now, second, []*pb.OutputPart{{Size: 5}})
	w.save()
	want(second, "newer", 5)
}

func TestARetryResumesFromACheckpointWhichStaysUntilTheJobIsCancelled(t *testing.T) {
	w := newStoredWorld(t, 0)
	w.settle()
	w.lend("n", 2, 1)
	job := w.array(1, func(m *pb.SubmitJobRequest) { m.Spec.Checkpoint = "/saved" })
	var saver container.ID
	for attempt := range 2 {
		if attempt > 0 {
			must(0, w.retry(job))
		}
		w.settle()
		if got := w.lastSpec.CheckpointAfter; got != saver {
			t.Errorf("attempt %d waits for the save of %q, and not of %q", attempt, got, saver)
		}
		saver = w.running()[0]
		w.end(saver, container.Exited, 1)
		w.ends[len(w.ends)-1].End.SavesCheckpoint = true
		w.settle()
		w.want(job, Failed, 0)
		if doomed := must(w.store.CheckpointsToDelete(0)); len(doomed) > 0 {
			t.Errorf("after attempt %d, the checkpoint is to be deleted", attempt)
		}
	}
	w.DropSpecs(must(w.store.Job(job)))
	w.save()
	if doomed := must(w.store.CheckpointsToDelete(0)); len(doomed) != 1 || doomed[0] != job {
		t.Errorf("after the job's cancellation, the checkpoints to delete are %v", doomed)
	}
	w.CheckpointsDeleted([]uint64{uint64(job)})
	w.save()
	if doomed := must(w.store.CheckpointsToDelete(0)); len(doomed) > 0 {
		t.Errorf("%v are to be deleted again", doomed)
	}
}

func TestABadOptionIsRefusedByName(t *testing.T) {
	for field, change := range map[string]func(*pb.SubmitJobRequest){
		"first_index":      func(m *pb.SubmitJobRequest) { m.FirstIndex = MaxIndex },
		"retry_delay":      func(m *pb.SubmitJobRequest) { m.RetryDelay = durationpb.New(-1) },
		"max_memory_bytes": func(m *pb.SubmitJobRequest) { m.MaxMemoryBytes = 1 },
		"together":         func(m *pb.SubmitJobRequest) { m.Array, m.Together = MaxGroup+1, true },
		"max_running":      func(m *pb.SubmitJobRequest) { m.MaxRunning, m.Together = 1, true },
		"finish_by":        dueIn(100 * 366 * 24 * time.Hour),
		"after_any":        func(m *pb.SubmitJobRequest) { m.After, m.AfterAny = []uint64{7}, []uint64{7} },
	} {
		m := queuetest.ArrayOf(2)
		change(m)
		_, err := CheckJob(m)
		if bad, ok := errors.AsType[*apipb.FieldError](err); !ok || bad.Field != field {
			t.Errorf("%s: %v", field, err)
		}
	}
}
