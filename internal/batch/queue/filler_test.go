package queue

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/knownbug"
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

// A node kills all of its batch for a short disk, so a neighbour has only as long as the filler waits.
func TestALongTaskFinishesBesideOneThatFillsTheDisk(t *testing.T) {
	const needs = 7 * time.Hour
	w := newWorld(t, 2)
	filler, longest := w.submit(queuetest.JobSpec()(0)), time.Duration(0)
	for range 10 {
		w.settle()
		w.end(w.task(filler).Container, container.NodeFault, 137)
		w.ends[len(w.ends)-1].End.Cause = container.CauseFilledDisk
		w.hear()
		longest = max(longest, w.backoffs.until(w.tasks[filler]).Sub(w.now))
		w.endFirstBackoff()
	}
	var broken error
	if longest < needs {
		broken = fmt.Errorf("a task of %v is killed at least every %v", needs, longest)
	}
	knownbug.Shows(t, "disk-filler-kills-neighbours", "every 6h0m0s", broken)
}
