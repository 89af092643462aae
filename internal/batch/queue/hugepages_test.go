package queue

import (
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func (w *world) outgrow(t *testing.T) {
	t.Helper()
	if w.settle(); !w.lastSpec.HugePages {
		t.Fatal("the first container did not start in huge pages")
	}
	w.end(w.running()[0], container.OverMemory, 137)
	w.ends[len(w.ends)-1].End.Cause = container.CauseHugePages
}

func TestATaskFailsForItsMemoryOnlyInSmallPages(t *testing.T) {
	w := newWorld(t, 0)
	w.settle()
	w.lend("n", 2, 1)
	id := w.submit(queuetest.JobSpec()(0))
	w.outgrow(t)
	w.lend("n", 3, 0)
	w.settle()
	w.crash()
	w.settle()
	w.lend("n", 4, 1)
	w.settle()
	if w.want(id, Running, 1); w.lastSpec.HugePages {
		t.Error("it ran in huge pages again after a restart of the scheduler")
	}
	w.end(w.running()[0], container.OverMemory, 137)
	w.settle()
	w.want(id, Failed, 1)
}

func TestOneTaskShowsThatItsJobOutgrowsHugePages(t *testing.T) {
	const tasks = 3
	w := newWorld(t, 1)
	job := w.submitJob(&pb.Job{Tasks: tasks})
	w.outgrow(t)
	for range tasks {
		if w.settle(); w.lastSpec.HugePages {
			t.Errorf("%s started in huge pages", w.running()[0])
		}
		w.end(w.running()[0], container.Exited, 0)
	}
	w.settle()
	w.want(job, Succeeded, 1)
}

func TestATaskWithAStreamedInputNeverRisksARerun(t *testing.T) {
	w, spec := newWorld(t, 0), queuetest.JobSpec()(0)
	spec.StreamStdin, spec.HugePages = true, true
	w.settle()
	w.lend("n", 2, 1)
	id := w.submit(spec)
	w.settle()
	if w.want(id, Running, 0); w.lastSpec.HugePages {
		t.Error("it started in huge pages")
	}
}
