package queue

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

const waitsForWindow = pb.WaitReason_WAIT_REASON_WINDOW

func limited(to time.Duration) func(*pb.SubmitJobRequest) {
	return func(m *pb.SubmitJobRequest) { m.Spec.Deadline = durationpb.New(to) }
}

func wide(cores int) func(*pb.SubmitJobRequest) {
	return func(m *pb.SubmitJobRequest) { m.Spec.Request = apipb.ResourcesTo(queuetest.Cores(cores)) }
}

func named(m *pb.SubmitJobRequest) { m.Name = "nightly" }

// announce gives the pool a window of an hour, with a cap of so many cores.
func (w *world) announce(in time.Duration, cores int) *grant.Window {
	from, most := time.UnixMicro(int64(w.wall(w.now))).Add(in).Unix(), grant.NoCap
	most.CPUShare = float64(cores) / 100
	w.windows = []grant.Window{{Name: "sale", From: from, Until: from + 3600, Cap: most}}
	return &w.windows[0]
}

// skip lets time pass in which nothing happens.
func (w *world) skip(d time.Duration) { w.wallAt0 = w.wallAt0.add(d) }

func (w *storedWorld) update(m *pb.UpdateJobRequest) {
	w.t.Helper()
	if err := errors.Join(CheckUpdate(m), w.UpdateJob("", m)); err != nil {
		w.t.Fatal(err)
	}
	w.save()
}

// everyRoute runs a test with the same leader throughout, with a takeover, and with a restart.
func everyRoute(t *testing.T, cores int, test func(w *storedWorld, change func())) {
	for name, change := range map[string]func(*storedWorld){
		"live": func(*storedWorld) {}, "takeover": (*storedWorld).failOver, "restart": (*storedWorld).restart,
	} {
		t.Run(name, func(t *testing.T) {
			w := newStoredWorld(t, cores)
			test(w, func() { w.save(); change(w) })
		})
	}
}

func TestNoTaskStartsThatAWindowWouldKillAndNoneWaitsBehindIt(t *testing.T) {
	everyRoute(t, 9, func(w *storedWorld, change func()) {
		w.announce(10*time.Minute, 0)
		long, group := w.array(2, limited(time.Hour)), w.array(2, all(limited(time.Hour), func(m *pb.SubmitJobRequest) { m.Together = true }))
		spec := queuetest.JobSpec()(0)
		spec.Deadline = time.Hour
		single := w.submit(spec)
		short, unknown := w.array(1, limited(time.Minute)), w.array(1, nil)
		change()
		w.settle()
		w.wantRunning(short, unknown)
		for _, id := range []TaskID{long, group, single} {
			w.wantWhy(id, waitsForWindow, `1h0m0s, going by its deadline, and would be killed when a cap falls: each node lends nothing from`)
		}
		e := w.Outstanding(w.now).Estimate().ByJob[long]
		if until := w.windows[0].Until; e.GetFinish().GetSeconds() < until || e.GetWindowUntil().GetSeconds() != until {
			w.t.Errorf("the window ends at %d, and the estimate is %v", until, e)
		}
		w.windows = nil
		w.settle()
		w.wantRunning(long, long+1, group, group+1, single, short, unknown)
	})
}

func TestAWindowThatHasBegunHoldsTasksBeforeTheGrantsFall(t *testing.T) {
	w := newStoredWorld(t, 1)
	sale := *w.announce(time.Minute, 0)
	w.array(1, limited(time.Hour))
	w.settle()
	sale.From = 0
	w.windows = []grant.Window{sale}
	w.settle()
	w.wantRunning()
}

func TestAKeptNodeStaysKeptWhileItsOwnTasksEndAmongBackfilledOnes(t *testing.T) {
	w := newStoredWorld(t, 4)
	blockers := w.array(3, nil)
	w.settle()
	w.skip(time.Hour)
	w.array(1, all(wide(4), func(m *pb.SubmitJobRequest) { m.Spec.Priority = 1 }))
	w.array(1, nil)
	short := w.array(9, limited(time.Minute))
	w.settle()
	w.run(6 * time.Minute)
	w.exit(0, blockers)
	w.run(6 * time.Minute)
	w.exit(0, short)
	w.wantRunning(blockers+1, blockers+2, short+1, short+2)
}

func TestLateTasksOfManyShapesTakeFewLanesAndAllRunAfterwards(t *testing.T) {
	const jobs = 2 * maxLateLanes
	w := newStoredWorld(t, 4*jobs)
	w.announce(10*time.Minute, 0)
	var last TaskID
	for i := range jobs {
		last = w.array(2, all(limited(time.Hour+time.Duration(i)*time.Minute), func(m *pb.SubmitJobRequest) {
			m.MaxRunning, m.Together = uint32(2*oneIf(i%3 == 0)), i%3 == 1
		}))
	}
	w.run(unparkEvery * 3 / 2)
	if w.wantRunning(); w.placer.Shapes() > maxLateLanes {
		t.Errorf("they take %d lanes", w.placer.Shapes())
	}
	w.wantWhy(last, waitsForWindow, "going by its deadline")
	w.update(&pb.UpdateJobRequest{Id: uint64(last), Deadline: durationpb.New(time.Minute)})
	w.run(2 * unparkEvery)
	w.wantRunning(last, last+1)
	w.windows = nil
	if w.settle(); len(w.running()) != 2*jobs {
		t.Errorf("%d run once the window is lifted", len(w.running()))
	}
}

func TestLongTasksFillOnlyWhatACapLeaves(t *testing.T) {
	everyRoute(t, 6, func(w *storedWorld, change func()) {
		w.announce(10*time.Minute, 2)
		short := w.array(3, limited(time.Minute))
		long := w.array(3, limited(time.Hour))
		w.settle()
		change()
		w.settle()
		w.wantRunning(short, short+1, short+2, long, long+1)
		w.exit(0, long)
		w.wantRunning(short, short+1, short+2, long+1, long+2)
	})
}

func TestACapInPercentHoldsNothingOnANodeOfUnknownCapacity(t *testing.T) {
	w := newStoredWorld(t, 0)
	w.noCapacity, w.target = true, queuetest.Cores(2)
	w.announce(time.Minute, 0)
	job := w.array(1, limited(time.Hour))
	w.settle()
	w.wantRunning()
	w.announce(time.Minute, 90)
	w.settle()
	w.wantRunning(job)
}

func TestARunTimeIsLearnedFromTheLastJobOfItsName(t *testing.T) {
	everyRoute(t, 2, func(w *storedWorld, change func()) {
		first := w.array(1, named)
		w.run(100 * time.Second)
		w.exit(0, first)
		change()
		w.announce(80*time.Second, 0)
		w.run(time.Second)
		next, declared := w.array(1, named), w.array(1, all(named, limited(time.Minute)))
		w.settle()
		w.wantRunning(declared)
		w.wantWhy(next, waitsForWindow, "the last job of its name")
	})
}

func TestAJobsOwnTasksCorrectItsDeadline(t *testing.T) {
	everyRoute(t, 3, func(w *storedWorld, change func()) {
		job := w.array(5, limited(24*time.Hour))
		w.settle()
		w.announce(time.Hour, 0)
		w.exit(0, job, job+1)
		change()
		w.settle()
		w.wantRunning(job + 2)
		w.exit(0, job+2)
		w.wantRunning(job+3, job+4)
	})
}

func TestNoRunTimeHoldsAJobForGood(t *testing.T) {
	w := newStoredWorld(t, 2)
	w.announce(time.Hour, 0).Gap = 22 * time.Hour
	fitsAGap, fitsNone := w.array(1, limited(19*time.Hour)), w.array(1, limited(21*time.Hour))
	w.settle()
	w.wantRunning(fitsNone)
	w.skip(longestHold)
	w.announce(time.Hour, 0)
	w.settle()
	w.wantRunning(fitsAGap, fitsNone)

	w = newStoredWorld(t, 2)
	w.announce(time.Hour, 1).Until = 0
	lastChance := w.array(1, all(wide(2), limited(2*time.Hour)))
	w.settle()
	w.wantRunning(lastChance)
}

func TestAJobThatIsCappedNowEndsAfterTheWindow(t *testing.T) {
	w := newStoredWorld(t, 0)
	w.announce(0, 0).From = 0
	job := w.array(1, nil)
	w.settle()
	w.wantWhy(job, pb.WaitReason_WAIT_REASON_NOTHING_LENT, "The pool is capped: each node lends nothing until")
	if e := w.Outstanding(w.now).Estimate().ByJob[job]; !e.GetLowerBound() || e.GetFinish().GetSeconds() < w.windows[0].Until-1 || e.GetWindow() == "" {
		t.Error(e)
	}
}

// keptWorld has a node of 3 cores that is kept for a large task, which needs the core of a blocker too.
func keptWorld(w *storedWorld, blockers func(*pb.SubmitJobRequest)) (blocker, large TaskID) {
	blocker = w.array(1, blockers)
	w.settle()
	return blocker, w.array(1, all(wide(3), func(m *pb.SubmitJobRequest) { m.Spec.Priority = 1 }))
}

func TestShortTasksBackfillAKeptNodeWithoutDelayingTheLargeOne(t *testing.T) {
	everyRoute(t, 3, func(w *storedWorld, change func()) {
		blocker, large := keptWorld(w, limited(55*time.Second))
		unknown, long := w.array(1, nil), w.array(1, limited(time.Minute))
		w.settle()
		w.wantRunning(blocker)
		w.wantWhy(unknown, pb.WaitReason_WAIT_REASON_BEHIND_OTHERS, "kept for another task, and take only those that will end before that could start. This one's run time is not known")
		w.wantWhy(long, pb.WaitReason_WAIT_REASON_BEHIND_OTHERS, "may run for 1m0s")
		short := w.array(9, limited(10*time.Second))
		change()
		w.settle()
		w.wantRunning(blocker, short, short+1)
		w.exit(0, short)
		w.wantRunning(blocker, short+1, short+2)
		w.skip(15 * time.Second) // The blocker may now end before another would.
		w.exit(0, short+1, short+2)
		w.wantRunning(blocker)
		w.exit(0, blocker)
		w.wantRunning(large)
	})
}

func TestABackfilledTaskThatOverrunsLetsNoOtherIn(t *testing.T) {
	w := newStoredWorld(t, 3)
	blocker, large := keptWorld(w, nil)
	short := w.array(9, limited(10*time.Minute))
	w.settle()
	w.wantRunning(blocker) // Nothing is known of it, and it is young.
	w.skip(2 * time.Hour)
	w.settle()
	w.wantRunning(blocker, short, short+1)
	w.update(&pb.UpdateJobRequest{Id: uint64(short), Deadline: durationpb.New(0)})
	w.array(1, limited(time.Second))
	w.exit(0, blocker)
	w.skip(time.Hour)
	w.exit(0, short)
	w.wantRunning(short + 1)
	w.exit(0, short+1)
	w.wantRunning(large)
}

func TestAnUpdateMovesAJobInLineAndReachesItsContainers(t *testing.T) {
	everyRoute(t, 1, func(w *storedWorld, change func()) {
		w.announce(time.Hour, 0)
		plain, wasDue, due := w.array(1, nil), w.array(1, dueIn(time.Hour)), w.array(1, nil)
		step := w.array(1, after(due))
		urgent := w.array(2, all(limited(9*time.Hour), func(m *pb.SubmitJobRequest) { m.MaxRunning = 1 }))
		w.update(&pb.UpdateJobRequest{Id: uint64(wasDue), ClearFinishBy: true})
		w.update(&pb.UpdateJobRequest{Id: uint64(step), FinishBy: timestamppb.New(midnight.Add(2 * time.Hour))})
		w.update(&pb.UpdateJobRequest{Id: uint64(urgent), Priority: new(int32(3)), Deadline: durationpb.New(time.Minute)})
		w.wantOneState()
		change()
		w.settle()
		if w.lastSpec.Priority != 3 || w.lastSpec.Deadline != time.Minute {
			w.t.Errorf("the node was sent %+v", w.lastSpec)
		}
		for _, id := range []TaskID{urgent, urgent + 1, due, step, plain, wasDue} {
			w.wantRunning(id)
			w.exit(0, id)
		}
		if err := w.UpdateJob("", &pb.UpdateJobRequest{Id: uint64(plain), ClearFinishBy: true}); !errors.Is(err, ErrNoUpdate) {
			w.t.Errorf("a job that has ended: %v", err)
		}
	})
}

func TestATaskThatWasStoredWithNoDeadlineTakesItsSpecs(t *testing.T) {
	w := newStoredWorld(t, 1)
	w.announce(time.Minute, 0)
	job := w.array(1, limited(time.Hour))
	w.tasks.get(job).deadline = 0
	w.settle()
	w.wantRunning()
	w.update(&pb.UpdateJobRequest{Id: uint64(job), Deadline: durationpb.New(time.Second)})
	w.settle()
	w.wantRunning(job)
}
