package queue

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// backUpLedger returns what restores the ledger to its present state.
func (w *world) backUpLedger() (restore func()) {
	order, ends, confirmed := slices.Clone(w.order), slices.Clone(w.ends), w.confirmed
	records := map[container.ID]container.Record{}
	for id, r := range w.records {
		records[id] = *r
	}
	return func() {
		old := w.records
		w.cluster += 1 << 40
		w.order, w.ends, w.confirmed, w.inbound, w.answers = slices.Clone(order), slices.Clone(ends), confirmed, nil, nil
		w.records, w.followed, w.opened = map[container.ID]*container.Record{}, 0, nil
		for id, r := range records {
			w.records[id] = &r
		}
		w.fence()
		w.step()
		w.hear()
		for _, id := range w.running() {
			if r := old[id]; r == nil || r.State.Final() {
				w.end(id, container.NodeLost, 0)
			}
		}
	}
}

func (w *world) fence() {
	if session, ok := w.link.Session(); ok {
		w.link.Fenced(w.now, session)
	} else {
		w.crash()
	}
}

func (w *world) settleFor(d time.Duration) {
	for until := w.now.Add(d); w.now < until; {
		w.settle()
	}
}

func TestARestoredLedgersOldEndsAndContainersCountNoSecondTime(t *testing.T) {
	for seed := range uint64(100) {
		w, random := newWorld(t, 1), rand.New(rand.NewPCG(seed, 0))
		const exits = 4
		job, at := w.submitJob(&pb.Job{Tasks: 1, Retries: exits}), random.IntN(exits)
		var restore func()
		for i := range exits {
			if w.settle(); i == at && seed%2 == 0 {
				restore = w.backUpLedger()
			}
			if w.endUsing(w.running()[0], container.Exited, 1, time.Hour); i == at && seed%2 == 1 {
				restore = w.backUpLedger()
			}
			if random.IntN(2) == 0 {
				w.crash()
			}
		}
		w.settle()
		restore()
		w.settle()
		delivered, lost := w.usageByDay()
		if task := w.task(job); task.State != Running || task.Retries != exits || task.Kills != 0 || len(w.running()) != 1 || int(delivered[1]+0.5) != exits || lost[1] != 0 {
			t.Fatalf("seed %d: %+v, with the containers %v, %v delivered and %v lost", seed, task, w.running(), delivered, lost)
		}
	}
}

func TestRestoringBothBackupsRaisesTheAlarmAndRunsNothingAgain(t *testing.T) {
	w := newWorld(t, 2)
	w.settle()
	job := w.submitJob(&pb.Job{Tasks: 2})
	w.save()
	queue := slices.Clone(w.disk)
	w.settle()
	for _, id := range w.running() {
		w.end(id, container.Exited, 0)
	}
	w.settle()
	restore := w.backUpLedger()
	w.disk, w.keepsEnds = queue, true
	w.crash()
	restore()
	if w.settleFor(time.Minute); w.storedJob(job).GetSucceeded() != 2 || len(w.order) != 2 || w.gap == 0 {
		t.Errorf("%v, after the containers %v; the gap was found at %v", w.storedJob(job), w.order, w.gap)
	}
}

func TestASchedulerThatLosesItsSessionKeepsItsPlaceInTheEnds(t *testing.T) {
	w := newWorld(t, 1)
	id := w.submit(queuetest.JobSpec()(0))
	w.settle()
	w.fence()
	w.save()
	w.end(w.running()[0], container.Exited, 0)
	w.confirmed, w.keepsEnds = w.head().Seq, true // Another scheduler has had the pool.
	if w.settle(); w.task(id).State != Succeeded || len(w.order) != 1 {
		t.Errorf("%+v, after the containers %v", w.task(id), w.order)
	}
}

func TestAWholeQueueRaisesNoAlarm(t *testing.T) {
	w := newWorld(t, 1)
	w.sessions = 1 << 24 // The ledger's members have all restarted.
	w.submitJob(&pb.Job{Tasks: 3})
	w.settle()
	w.end(w.running()[0], container.Exited, 0)
	w.settle()
	restore := w.backUpLedger()
	w.end(w.running()[0], container.Exited, 0)
	w.settle()
	restore()
	if w.settle(); w.gap != 0 || w.read.Cluster == cluster {
		t.Errorf("%+v", w.Mark())
	}
}

func TestALeaderThatFindsALaterContainerOfATaskThatHasExitedStartsNoOther(t *testing.T) {
	for _, lostAgain := range []bool{true, false} {
		w := newWorld(t, 2)
		job := w.submitJob(&pb.Job{Tasks: 1})
		w.settle()
		w.exitWithNoStore(w.running()[0], 0)
		w.settle()
		queue := slices.Clone(w.disk)
		w.OutputLost(w.now, w.nextExit(), errAway)
		w.settle()
		w.disk = queue
		w.crash()
		if w.settle(); lostAgain {
			w.Dropped(w.now, w.nextExit(), errAway)
			w.settle()
			w.Core.Cancel(w.now, job)
		} else {
			w.Collected(w.now, w.nextExit(), []*pb.OutputPart{{}})
		}
		if w.settle(); !w.task(job).State.Final() || len(w.running()) != 0 || len(w.order) != 2 {
			t.Errorf("%+v, after %v, of which %v run", w.task(job), w.order, w.running())
		}
	}
}

func TestAnOldQueueRaisesTheAlarmThoughNoContainerHasEnded(t *testing.T) {
	for name, change := range map[string]func(*world){
		"a submission": func(w *world) { w.submit(queuetest.JobSpec()(1)) },
		"a cancel":     func(w *world) { w.Core.Cancel(w.now, 1) },
	} {
		w := newWorld(t, 0)
		w.submit(queuetest.JobSpec()(0))
		w.settle()
		queue := slices.Clone(w.disk)
		change(w)
		w.settle()
		w.disk = queue
		w.crash()
		for range 5 { // It takes tasks before it reaches the ledger.
			w.submit(queuetest.JobSpec()(2))
			w.save()
		}
		w.crash()
		w.settle()
		found := w.gap
		w.crash()
		if w.settle(); found == 0 || w.gap != found {
			t.Errorf("with %s lost, the gap was found at %v, and after a restart at %v", name, found, w.gap)
		}
	}
}
