package queue

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
)

func (w *world) submitJob(m *pb.Job) TaskID {
	spec := queuetest.JobSpec()(0)
	w.SubmitJob(w.now, &pb.JobRow{Job: m}, spec, nil)
	for i := range uint64(m.GetTasks()) {
		w.specs[TaskID(m.GetId()+i)] = spec
	}
	return TaskID(m.GetId())
}

// storedJob returns a job's last row.
func (w *world) storedJob(id TaskID) (job *pb.Job) {
	w.save()
	for _, changes := range w.disk {
		for _, row := range changes.Jobs {
			if row.GetJob().GetId() == uint64(id) {
				job = row.GetJob()
			}
		}
	}
	return job
}

// usageByDay returns the stored core-hours that were delivered, and those that were lost.
func (w *world) usageByDay() (delivered, lost map[uint32]float64) {
	delivered, lost = map[uint32]float64{}, map[uint32]float64{}
	for _, changes := range w.disk {
		for _, row := range changes.Usage {
			delivered[row.GetDay()] += row.GetUsage().GetDelivered().GetCoreHours()
			lost[row.GetDay()] += row.GetUsage().GetLost().GetCoreHours()
		}
	}
	return delivered, lost
}

func (w *world) endUsing(id container.ID, reason container.Reason, code int32, used time.Duration) {
	w.end(id, reason, code)
	w.ends[len(w.ends)-1].End.Usage = container.Usage{Started: 1, Ended: 1 + container.UnixMilli(used.Milliseconds()), CPU: used}
}

// In the first job each task fails twice and then succeeds. In the second each fails for ever, so the third never runs.
func TestRetriesDependenciesAndUsageCountOnceAcrossCrashes(t *testing.T) {
	for seed := range uint64(200) {
		w, random := newWorld(t, 3), rand.New(rand.NewPCG(seed, 0))
		first := w.submitJob(&pb.Job{Team: "a", Tasks: 4, Retries: 2})
		second := w.submitJob(&pb.Job{Team: "b", Tasks: 3, Retries: 1, After: []uint64{uint64(first)}})
		third := w.submitJob(&pb.Job{Team: "a", Tasks: 2, After: []uint64{uint64(first), uint64(second)}})
		w.save()
		exits, kills, succeeded := map[TaskID]int{}, 0, 0
		endOne := func(id container.ID) {
			_, task := TaskOf(id)
			switch {
			case task >= third || task >= second && succeeded < 4:
				t.Fatalf("seed %d: task %d ran too early", seed, task)
			case random.IntN(4) == 0:
				kills++
				w.endUsing(id, container.ReclaimedCPU, 137, time.Hour)
			case task < second && exits[task] == 2:
				exits[task], succeeded = 3, succeeded+1
				w.endUsing(id, container.Exited, 0, time.Hour)
			default:
				exits[task]++
				w.endUsing(id, container.Exited, 1, time.Hour)
			}
		}
		steps := []func(){w.step, w.step, w.deliver, w.deliver, w.hear, w.hear, w.save}
		for range 1500 {
			switch n, running := random.IntN(60), w.running(); {
			case n == 0:
				w.crash()
			case n < 8 && len(running) > 0:
				endOne(running[random.IntN(len(running))])
			default:
				steps[random.IntN(len(steps))]()
			}
		}
		for w.settle(); len(w.running()) > 0; w.settle() {
			endOne(w.running()[0])
		}
		a, b, c := w.storedJob(first), w.storedJob(second), w.storedJob(third)
		if a.GetSucceeded() != 4 || b.GetFailed() != 3 || c.GetCancelled() != 2 || c.GetCancelledBy() != uint64(second) || !JobIsFinal(c) {
			t.Fatalf("seed %d:\n%v\n%v\n%v", seed, a, b, c)
		}
		delivered, lost := w.usageByDay()
		if math.Abs(delivered[1]-(4*3+3*2)) > 1e-6 || math.Abs(lost[1]-float64(kills)) > 1e-6 {
			t.Fatalf("seed %d: %v were delivered and %v lost, after the exits %v and %d kills", seed, delivered, lost, exits, kills)
		}
		if held := w.placer.Used(w.teamNumber("a")).Add(w.placer.Used(w.teamNumber("b"))); !held.IsZero() || len(w.open)+len(w.dependents) > 0 {
			t.Fatalf("seed %d: the teams still hold %v, and %d jobs are open", seed, held, len(w.open))
		}
	}
}

func TestAnEndThatComesTwiceUsesOneRetry(t *testing.T) {
	w := newWorld(t, 1)
	id := w.submitJob(&pb.Job{Tasks: 1, Retries: 1})
	w.settle()
	w.end(w.running()[0], container.Exited, 1)
	w.settle()
	w.crash()
	w.ends = append(w.ends, w.ends[0])
	w.settle()
	w.want(id, Running, 0)
}

func TestUsageIsSplitAtMidnight(t *testing.T) {
	for _, dated := range []bool{true, false} {
		w := newWorld(t, 1)
		w.submitJob(&pb.Job{Tasks: 1})
		w.settle()
		w.SetClock(w.now, time.Unix(0, 0).AddDate(0, 0, 20_000).Add(time.Hour))
		if w.endUsing(w.running()[0], container.Exited, 0, 4*time.Hour); !dated {
			w.ends[len(w.ends)-1].EndedAt = 0
		}
		w.settle()
		if delivered, _ := w.usageByDay(); math.Abs(delivered[19_999]-3) > 0.01 || math.Abs(delivered[20_000]-1) > 0.01 {
			t.Errorf("the ledger knows when it ended: %v, and the days have %v", dated, delivered)
		}
	}
}

func TestAQuotaAndAHighestPriorityHoldAfterAFailover(t *testing.T) {
	w := newWorld(t, 8)
	w.SetTeams(&pb.Teams{Teams: []*v1.Team{{Name: "*", Weight: 1, Quota: apipb.ResourcesTo(grant.Resources{CPU: 3 * grant.Core}), MaxPriority: new(int32(-1))}}})
	w.submitJob(&pb.Job{Team: "a", Tasks: 10})
	w.settle()
	w.crash()
	w.end(w.running()[0], container.Exited, 0)
	w.settle()
	if len(w.running()) != 3 || w.lastSpec.Priority != -1 || w.lastSpec.WholeEnv()["SUBLET_TASK_INDEX"] != "3" {
		t.Fatalf("%d run; the last is %+v", len(w.running()), w.lastSpec)
	}
}

func TestEachReasonForWaitingIsNamed(t *testing.T) {
	w := newWorld(t, 0)
	wantWhy := func(id TaskID, want pb.WaitReason, text string) {
		t.Helper()
		if why, detail := w.Explain(w.now, id); why != want || !strings.Contains(detail, text) {
			t.Errorf("task %d: %v: %s; want %v", id, why, detail, want)
		}
	}
	first := w.submitJob(&pb.Job{Team: "a", Tasks: 3})
	wantWhy(first, pb.WaitReason_WAIT_REASON_NO_SESSION, "")
	w.settle()
	wantWhy(first, pb.WaitReason_WAIT_REASON_NOTHING_LENT, "")

	w = newWorld(t, 2)
	first = w.submitJob(&pb.Job{Team: "a", Tasks: 3})
	next, large := w.submitJob(&pb.Job{Team: "a", Tasks: 1, After: []uint64{uint64(first)}}), queuetest.JobSpec()(0)
	large.Request = queuetest.Cores(3)
	tooLarge := w.submit(large)
	w.settle()
	wantWhy(first, pb.WaitReason_WAIT_REASON_UNSPECIFIED, "")
	wantWhy(first+2, pb.WaitReason_WAIT_REASON_BEHIND_OTHERS, "Team a holds 2 cores")
	wantWhy(next, pb.WaitReason_WAIT_REASON_AFTER_JOB, ": 1")
	wantWhy(tooLarge, pb.WaitReason_WAIT_REASON_FITS_NO_NODE, "the most on any is 2 cores")
	w.SetTeams(&pb.Teams{Teams: []*v1.Team{{Name: "a", Weight: 1, Quota: apipb.ResourcesTo(queuetest.Cores(2))}}})
	wantWhy(first+2, pb.WaitReason_WAIT_REASON_OVER_QUOTA, "its quota is 2 cores")

	for range 2 {
		w.settle()
		w.end(w.task(first).Container, container.ReclaimedMemory, 137)
		w.ends[len(w.ends)-1].End.Detail = "it wanted more memory than the node could free in time"
		w.hear()
	}
	wantWhy(first, pb.WaitReason_WAIT_REASON_BACKING_OFF, "another 10s. The last one said: it wanted more memory")
}

func TestACancelledJobShowsNoTaskAsQueuedUnderALeaderWithNoSession(t *testing.T) {
	w := newWorld(t, 2)
	job := w.submitJob(&pb.Job{Tasks: 3})
	w.settle()
	w.crash()
	w.CancelJob(w.now, job)
	for range 2 {
		if got := w.Job(job); got.GetQueued() != 0 || got.GetRunning() != 3 {
			t.Errorf("while its tasks are being stopped, it is %v", got)
		}
		w.save()
		w.crash()
	}
	for w.settle(); len(w.running()) > 0; w.settle() {
		w.end(w.running()[0], container.Stopped, 137)
	}
	if got := w.storedJob(job); got.GetCancelled() != 3 || got.GetQueued() != 0 || got.GetRunning() != 0 {
		t.Errorf("in the end, it is %v", got)
	}
}

func TestAJobsOutputsAreNamedByEachTasksIndex(t *testing.T) {
	w := newWorld(t, 2)
	w.specs[w.submitJob(&pb.Job{Tasks: 2})].Outputs = []string{"{index}/part-{index}.csv", "model"}
	if w.settle(); !slices.Equal(w.lastSpec.Outputs, []string{"1/part-1.csv", "model"}) {
		t.Errorf("the second task's node is told of %q", w.lastSpec.Outputs)
	}
}
