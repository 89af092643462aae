package queue

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// storedWorld is a world whose changes also go to a real store, and to a standby.
type storedWorld struct {
	*world
	store   RealStore
	standby *Core
}

func newStoredWorld(t *testing.T, n int) *storedWorld {
	w := &storedWorld{world: newWorld(t, n), store: EmptyStore(t), standby: NewCore("q", nil)}
	w.onSave = func(changes Changes) {
		change, tasks := commitTo(w.store, changes)
		w.standby.ReplayRecentUse(change.GetRecentUse())
		w.standby.ReplayJobs(change.GetJobs()...)
		w.standby.Replay(must(DecodeMark(change.GetProgress())), tasks...)
	}
	return w
}

func (w *storedWorld) restart() { w.takeOver(must(w.store.Load(nil))) }

func (w *storedWorld) failOver() {
	w.takeOver(w.standby)
	w.standby = must(w.store.Load(nil))
}

// lasting is what a Core knows that must outlive it.
type lasting struct {
	tasks   map[TaskID]Task
	jobs    []string
	toHear  map[[2]TaskID]bool // By the final job and the one that waits: whether the first succeeded.
	toStart int
}

func lastingOf(c *Core) lasting {
	l := lasting{tasks: map[TaskID]Task{}, toHear: map[[2]TaskID]bool{}, toStart: c.placer.Waiting()}
	for t := range c.tasks.values() {
		id := t.id
		l.toStart += oneIf(t.mayStart() && t.phase >= backingOff && t.phase <= running)
		view := t.view()
		view.State, view.Container, view.Node = Queued, "", ""
		l.tasks[id] = view
	}
	for _, id := range slices.Sorted(maps.Keys(c.open)) {
		j := c.open[id]
		row := proto.CloneOf(StateOf(j.row))
		row.Job.Queued, row.Job.Running, row.Job.State = 0, 0, 0
		l.jobs = append(l.jobs, fmt.Sprint(row, " held: ", j.held, " due: ", j.due))
	}
	for _, v := range c.verdicts {
		for _, j := range v.waiting {
			if c.open[j.ID] != nil && j.row.GetJob().GetCancelledBy() == 0 && slices.Contains(j.row.GetJob().GetAfter(), uint64(v.job)) {
				l.toHear[[2]TaskID{v.job, j.ID}] = v.succeeded
			}
		}
	}
	return l
}

func (w *storedWorld) wantOneState() {
	w.t.Helper()
	live := lastingOf(w.Core)
	for route, core := range map[string]*Core{"replay": w.standby, "load": must(w.store.Load(nil))} {
		got := lastingOf(core)
		for id, want := range live.tasks {
			if got.tasks[id] != want {
				w.t.Fatalf("by %s, a task is\n%+v, and live\n%+v", route, got.tasks[id], want)
			}
		}
		if len(got.tasks) != len(live.tasks) || got.toStart != live.toStart || !slices.Equal(got.jobs, live.jobs) || !maps.Equal(got.toHear, live.toHear) {
			w.t.Fatalf("by %s, %d of %d tasks may start, with the jobs %q and verdicts %v\nlive, %d of %d, with %q and %v", route,
				got.toStart, len(got.tasks), got.jobs, got.toHear, live.toStart, len(live.tasks), live.jobs, live.toHear)
		}
	}
}

func (w *world) wantOneContainerEach() {
	w.t.Helper()
	seen := map[TaskID]bool{}
	for _, id := range w.running() {
		if _, task := TaskOf(id); seen[task] {
			w.t.Fatalf("a task has two containers: %v", w.running())
		} else {
			seen[task] = true
		}
	}
}

// After each change, the leader, a standby and a scheduler that restarts must agree. Any of the three then goes on.
func TestRunningReplayingAndLoadingGiveOneState(t *testing.T) {
	for seed := range uint64(48) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runAllRoutes(t, rand.New(rand.NewPCG(seed, 0)), seed%4 == 0) })
	}
}

func runAllRoutes(t *testing.T, random *rand.Rand, withLarge bool) {
	w, after, spec := newStoredWorld(t, 4), map[TaskID][]uint64{}, queuetest.JobSpec()(0)
	pickJob := func() TaskID {
		return slices.Sorted(maps.Keys(w.open))[random.IntN(len(w.open))]
	}
	large := 2 * oneIf(withLarge)
	for range 120 {
		switch n, running := random.IntN(12), w.running(); {
		case n < 2:
			m := &pb.Job{Tasks: 1 + random.Uint32N(3), Retries: random.Uint32N(2)}
			if large > 0 && random.IntN(2) == 0 {
				large, m.Tasks = large-1, m.GetTasks()+SliceTasks
			}
			if len(w.open) > 0 && random.IntN(3) > 0 {
				m.After = slices.Compact([]uint64{uint64(pickJob()), uint64(pickJob())})
			}
			waits := slices.Clone(m.GetAfter())
			w.SubmitJob(w.now, &pb.JobRow{Job: m, Spec: must(EncodeSpec(spec))}, spec, nil)
			for i := range uint64(m.GetTasks()) {
				w.specs[TaskID(m.GetId()+i)], after[TaskID(m.GetId()+i)] = spec, waits
			}
		case n == 2 && len(w.open) > 0 && random.IntN(2) == 0:
			w.CancelJob(w.now, pickJob())
		case n == 3 && len(w.open) > 0 && random.IntN(3) == 0:
			w.Core.Cancel(w.now, pickJob())
		case n < 8 && len(running) > 0:
			w.end(running[random.IntN(len(running))], []container.Reason{container.Exited, container.Exited, container.ReclaimedMemory}[n%3], int32(oneIf(n == 4)))
			w.ends[len(w.ends)-1].End.OutputOnNode = n == 7
		default:
			if e, ok := w.NextExit(w.now); ok && n%2 == 0 {
				w.OutputLost(w.now, e, errAway)
			} else if ok {
				w.Collected(w.now, e, []*pb.OutputPart{{}})
			}
		}
		if random.IntN(3) > 0 {
			w.save()
			w.wantOneState()
		}
		switch random.IntN(14) {
		case 0:
			w.restart()
		case 1:
			w.failOver()
		}
		for range random.IntN(3) {
			w.step()
			w.deliver()
			w.hear()
		}
		w.wantTrueCounts()
		if w.wantOneContainerEach(); w.gap != 0 {
			t.Fatal("a whole queue raised the alarm")
		}
		for _, id := range w.running() {
			_, task := TaskOf(id)
			if w.tasks.get(task) == nil {
				t.Fatalf("%s runs, and its task is over", id)
			}
			for _, other := range after[task] {
				if row := must(w.store.Job(TaskID(other))); row.GetJob().GetState() != pb.JobState_JOB_STATE_SUCCEEDED {
					t.Fatalf("%s runs, and waits for %v", id, row)
				}
			}
		}
	}
}

func TestARestartDuringALargeCancelStopsTheJobsContainersAndStartsNone(t *testing.T) {
	for _, cancelsAgain := range []bool{false, true} {
		w := newStoredWorld(t, 2)
		row := &pb.JobRow{Job: &pb.Job{Tasks: largeJob}, Spec: must(EncodeSpec(queuetest.JobSpec()(0)))}
		w.SubmitJob(w.now, row, queuetest.JobSpec()(0), nil)
		job := TaskID(row.GetJob().GetId())
		w.specs[job], w.specs[job+1] = queuetest.JobSpec()(0), queuetest.JobSpec()(0)
		w.settle()
		w.CancelJob(w.now, job)
		w.save()
		if w.restart(); cancelsAgain { // The caller tries again, and the brokers are away until that is done.
			for w.CancelJob(w.now, job); w.Busy(job); {
				w.save()
			}
		}
		w.target = queuetest.Cores(4)
		if w.settle(); len(w.order) != 2 || len(w.running()) != 0 || w.storedJob(job).GetCancelled() != largeJob {
			t.Errorf("%v, after the containers %v, of which %v run", w.storedJob(job), w.order, w.running())
		}
	}
}

func TestAJobThatWaitsInARestoredQueueGetsNoSecondContainers(t *testing.T) {
	w := newWorld(t, 4)
	first := w.submitJob(&pb.Job{Tasks: 1})
	second := w.submitJob(&pb.Job{Tasks: 2, After: []uint64{uint64(first)}})
	w.settle()
	backup := slices.Clone(w.disk)
	w.end(w.running()[0], container.Exited, 0)
	w.settle()
	w.disk, w.keepsEnds = backup, true
	w.crash()
	if w.settle(); len(w.order) != 3 || w.Job(second).GetRunning() != 2 {
		t.Errorf("%v, after the containers %v", w.Job(second), w.order)
	}
}
