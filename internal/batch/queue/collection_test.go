package queue

import (
	"math/rand/v2"
	"strings"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func (w *world) exitWithNoStore(id container.ID, code int32) {
	w.end(id, container.Exited, code)
	w.ends[len(w.ends)-1].End.OutputOnNode = true
}

func (w *world) nextExit() Exit {
	w.t.Helper()
	e, ok := w.NextExit(w.now)
	if !ok {
		w.t.Fatal("there is no output to read")
	}
	return e
}

func TestATaskSucceedsOnlyOnceTheQueueHasItsOutput(t *testing.T) {
	for seed := range uint64(100) {
		w, random := newWorld(t, 3), rand.New(rand.NewPCG(seed, 0))
		job := w.submitJob(&pb.Job{Tasks: 6})
		w.save()
		lost, kept := map[container.ID]bool{}, map[TaskID]container.ID{}
		for !JobIsFinal(w.storedJob(job)) {
			w.step()
			w.deliver()
			if running := w.running(); len(running) > 0 && random.IntN(3) == 0 {
				w.exitWithNoStore(running[random.IntN(len(running))], 0)
			}
			w.hear()
			switch e, ok := w.NextExit(w.now); {
			case !ok:
			case lost[e.Container] || random.IntN(4) == 0:
				lost[e.Container] = true
				w.OutputLost(w.now, e, errAway)
			case random.IntN(3) == 0:
				w.Unreachable(w.now, e, false, errAway)
			default:
				kept[e.Task] = e.Container
				w.Collected(w.now, e, []*pb.OutputPart{{}})
			}
			if random.IntN(20) == 0 {
				w.crash()
			}
		}
		for id := job; id < job+6; id++ {
			if task := w.task(id); task.State != Succeeded || task.Last != kept[id] {
				t.Fatalf("seed %d: %+v, and the queue has the output of %q", seed, task, kept[id])
			}
		}
		ran := 0
		for _, r := range w.ends {
			ran += oneIf(r.State == container.Ended)
		}
		if ran != 6+len(lost) {
			t.Fatalf("seed %d: %d containers ran for 6 tasks and %d lost outputs", seed, ran, len(lost))
		}
	}
}

func TestOutputThatStaysOutOfReachOrHasNoRoomIsNoSuccess(t *testing.T) {
	w := newWorld(t, 4)
	job, plain := w.submitJob(&pb.Job{Tasks: 3}), w.Submit(w.now, "", Submission{Spec: queuetest.JobSpec()(0), DiscardOutput: true})
	w.settle()
	for _, id := range w.running() {
		_, task := TaskOf(id)
		w.exitWithNoStore(id, int32(oneIf(task == job+2)))
	}
	w.hear()
	w.want(plain, Succeeded, 0)
	exits := map[TaskID]Exit{}
	for range 3 {
		e := w.nextExit()
		exits[e.Task] = e
	}
	w.NoRoom(w.now, exits[job+1], ErrFull)
	w.OutputLost(w.now, exits[job+2], errAway)
	w.want(job+1, Failed, 0)
	w.want(job+2, Failed, 0)

	began := w.now
	for w.Unreachable(w.now, exits[job], false, errAway); w.task(job).Kills == 0; w.hear() {
		if e, ok := w.NextExit(w.now); ok {
			w.Unreachable(w.now, e, false, errAway)
		}
		w.step()
	}
	if waited := w.now.Sub(began); waited < collectPatience || waited > collectPatience+2*CollectRetry {
		t.Errorf("it waited %v for the node", waited)
	}
	w.settle()
	w.want(job, Running, 1)
}

func TestATaskWhoseOutputIsAlwaysDroppedFailsInTheEnd(t *testing.T) {
	w := newWorld(t, 1)
	job := w.submitJob(&pb.Job{Tasks: 1})
	for range maxDropped {
		w.settle()
		w.exitWithNoStore(w.running()[0], 0)
		w.hear()
		w.Dropped(w.now, w.nextExit(), errAway)
	}
	w.want(job, Failed, maxDropped-1)
}

func TestPlacementWaitsWhileOutputPilesUp(t *testing.T) {
	w := newWorld(t, 1)
	w.submitJob(&pb.Job{Tasks: 3})
	w.settle()
	w.exitWithNoStore(w.running()[0], 0)
	for began := w.now; w.now.Sub(began) <= collectLag; {
		w.settle()
	}
	w.exitWithNoStore(w.running()[0], 0)
	if w.settle(); len(w.running()) != 0 {
		t.Fatal("another task started")
	}
	w.nextExit()
	w.nextExit()
	if w.settle(); len(w.running()) != 1 {
		t.Fatal("placement did not go on")
	}
}

func TestOutputIsNotLostWhileItsCopyAdvances(t *testing.T) {
	w := newWorld(t, 1)
	job := w.submitJob(&pb.Job{Tasks: 1})
	w.settle()
	w.exitWithNoStore(w.running()[0], 0)
	for _, advanced := range []bool{false, true, false, true, false} {
		w.settleFor(collectPatience * 2 / 3)
		w.Unreachable(w.now, w.nextExit(), advanced, errAway)
		w.want(job, Running, 0)
	}
}

func TestOutputThatIsOutOfReachLeavesCollectorsForTheRest(t *testing.T) {
	w := newWorld(t, Collectors)
	w.submitJob(&pb.Job{Tasks: Collectors})
	w.settle()
	for _, id := range w.running() {
		w.exitWithNoStore(id, 0)
	}
	w.settle()
	for range Collectors {
		w.Unreachable(w.now, w.nextExit(), false, errAway)
	}
	w.settleFor(CollectRetry)
	var again []Exit
	for e, ok := w.NextExit(w.now); ok; e, ok = w.NextExit(w.now) {
		again = append(again, e)
	}
	if len(again) != Collectors/2 {
		t.Fatalf("%d of %d collectors try again", len(again), Collectors)
	}
	w.Collected(w.now, again[0], []*pb.OutputPart{{}})
	w.Unreachable(w.now, again[1], false, errAway)
	w.nextExit()
	w.nextExit()
}

func TestOneFrozenNodesOutputDelaysNoStartOrCopyElsewhere(t *testing.T) {
	w := newWorld(t, 2*Collectors)
	w.submitJob(&pb.Job{Tasks: 2 * Collectors})
	w.settle()
	for _, id := range w.running() {
		w.exitWithNoStore(id, 0)
	}
	w.settleFor(2 * collectLag)
	var hung []Exit
	for e, ok := w.NextExit(w.now); ok && len(hung) < Collectors; e, ok = w.NextExit(w.now) {
		hung = append(hung, e)
	}
	job := w.submitJob(&pb.Job{Tasks: 2})
	w.settle()
	if _, why := w.Explain(w.now, job); !strings.Contains(why, "has been copied from them") {
		t.Errorf("it is said to wait because %s", why)
	}

	w.addWillingNode(queuetest.Cores(1))
	if w.settle(); w.task(job).Node != "willing" || w.task(job+1).State != Queued {
		t.Fatalf("beside an idle node, %+v and %+v", w.task(job), w.task(job+1))
	}
	w.exitWithNoStore(w.task(job).Container, 0)
	w.hear()
	if e := w.nextExit(); e.Task != job || len(hung) == Collectors {
		t.Fatalf("%d collectors hang, and the next takes %+v", len(hung), e)
	}

	for _, e := range hung {
		w.Collected(w.now, e, []*pb.OutputPart{{}})
	}
	for e, ok := w.NextExit(w.now); ok; e, ok = w.NextExit(w.now) {
		w.Collected(w.now, e, []*pb.OutputPart{{}})
	}
	w.settle()
	large := w.submitJob(&pb.Job{Tasks: 2})
	if w.settle(); w.task(large).Node != "n" || w.task(large+1).Node != "n" {
		t.Errorf("once its output is copied, %+v and %+v", w.task(large), w.task(large+1))
	}
}
