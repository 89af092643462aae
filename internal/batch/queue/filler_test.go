package queue

import (
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/batch/retry"
)

func TestATaskThatFillsADiskWaitsAndItsNeighbourDoesNot(t *testing.T) {
	const short = "the disk has under 2Gi free"
	w := newWorld(t, 2)
	filler, neighbour := w.submit(queuetest.JobSpec()(0)), w.submit(queuetest.JobSpec()(0))
	fault := func(id TaskID, cause container.Cause) {
		w.end(w.task(id).Container, container.NodeFault, 137)
		end := &w.ends[len(w.ends)-1].End
		end.Cause, end.Detail = cause, short
		w.hear()
	}
	w.settle()
	for i, wait := range []time.Duration{retry.FirstBackoff, retry.BackoffFactor * retry.FirstBackoff} {
		w.run(retry.EarlyKill)
		fault(neighbour, 0)
		fault(filler, container.CauseFilledDisk)
		if _, why := w.Explain(w.now, filler); !strings.Contains(why, "too little disk for it, so it waits another "+wait.String()) {
			t.Fatalf("it is told %q", why)
		}
		w.settle()
		w.want(neighbour, Running, uint32(i+1))
		w.want(filler, Queued, uint32(2*i+1))
		w.run(wait)
		fault(filler, 0) // Another is named this time, which does not shorten its next wait.
		w.settle()
		w.want(filler, Running, uint32(2*i+2))
	}
}
