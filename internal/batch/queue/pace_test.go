package queue

import (
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// largestChange returns the size of the largest change since it was called.
func (w *world) largestChange() func() grant.Bytes {
	from := len(w.disk)
	return func() (most grant.Bytes) {
		for _, changes := range w.disk[from:] {
			most = max(most, grant.Bytes(proto.Size(must(EncodeChange(changes, 0)))))
		}
		return most
	}
}

var longOutputs = slices.Repeat([]string{strings.Repeat("x", 4096)}, 64)

func TestJobsHearOfOneThatTheyWaitedForAFewAtATime(t *testing.T) {
	for _, c := range []struct {
		tasks   uint32
		outputs []string
		code    int32
		crash   bool
	}{{SliceTasks, nil, 1, false}, {1, longOutputs, 1, false}, {1, longOutputs, 0, false}, {1, longOutputs, 1, true}, {1, longOutputs, 0, true}} {
		w := newWorld(t, 1)
		first := w.submitJob(&pb.Job{Tasks: 1})
		var last TaskID
		for range 40 {
			last = w.submitJob(&pb.Job{Tasks: c.tasks, Outputs: c.outputs, After: []uint64{uint64(first)}})
		}
		w.settle()
		largest := w.largestChange()
		w.end(w.running()[0], container.Exited, c.code)
		w.hear()
		if w.save(); c.crash {
			w.crash()
		}
		w.settle()
		if job := w.storedJob(last); len(job.GetAfter()) > 0 || JobIsFinal(job) != (c.code != 0) || c.code != 0 && len(w.order) != 1 {
			t.Errorf("after an exit with %d, %d containers ran, and the last job is %v and waits for %v", c.code, len(w.order), job.GetState(), job.GetAfter())
		}
		if !c.crash && largest() > 4*grant.MiB {
			t.Errorf("after an exit with %d, a change has %v", c.code, largest())
		}
	}
}

func TestALongChainOfJobsIsCancelledInSmallChangesAndOnASmallStack(t *testing.T) {
	defer debug.SetMaxStack(debug.SetMaxStack(8 << 20))
	w := newWorld(t, 1)
	last := w.submitJob(&pb.Job{Tasks: 1})
	for range 20_000 {
		last = w.submitJob(&pb.Job{Tasks: 1, After: []uint64{uint64(last)}})
	}
	w.settle()
	w.disk = nil
	w.end(w.running()[0], container.Exited, 1)
	if w.settle(); w.storedJob(last).GetCancelledBy() != uint64(last-1) || len(w.open) > 0 {
		t.Errorf("the last is %v, and %d are open", w.storedJob(last), len(w.open))
	}
	w.wantSmallChanges()
}

func TestEndsThatFillAChangeWaitForTheNextAndCountOnce(t *testing.T) {
	const jobs = 400
	for saves := range 3 {
		w := newWorld(t, jobs)
		for range jobs {
			w.submitJob(&pb.Job{Tasks: 1, Outputs: longOutputs})
		}
		w.settle()
		largest := w.largestChange()
		for _, id := range w.running() {
			w.end(id, container.Exited, 0)
		}
		w.hear()
		for range saves {
			w.save()
			w.step()
		}
		w.crash()
		if w.settle(); len(w.order) != jobs || len(w.open) > 0 || w.confirmed != jobs || largest() > 2*fullChange+grant.MiB {
			t.Errorf("%d containers, %d open jobs, %d ends confirmed, and a change of %v", len(w.order), len(w.open), w.confirmed, largest())
		}
	}
}

func TestTasksThatWereCancelledWithNoSessionEndInBoundedChanges(t *testing.T) {
	const tasks = 3 * int(fullChange/rowWeight)
	w := newWorld(t, 1)
	row := &pb.JobRow{Job: &pb.Job{Tasks: uint32(tasks)}}
	for w.SubmitJob(w.now, row, queuetest.JobSpec()(0), nil); w.Busy(1); {
		w.save()
	}
	w.save()
	w.crash()
	for w.CancelJob(w.now, 1); w.Busy(1); {
		w.save()
	}
	if w.settle(); w.tasks.len()+len(w.order) > 0 || slices.ContainsFunc(w.disk, func(c Changes) bool { return len(c.Tasks) > tasks*2/3 }) {
		t.Errorf("%d tasks are left, %d ran, or one change has most of them", w.tasks.len(), len(w.order))
	}
}
