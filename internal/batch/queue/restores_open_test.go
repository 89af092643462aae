package queue

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"sublet.example/sublet/internal/base/knownbug"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// The ledger has three failures, as it would of a task that was retried after the second, and has a retry left.
func TestARestoredQueueGivesNoFurtherTryToATaskThatWasCancelledAndRetried(t *testing.T) {
	w := newStoredWorld(t, 1)
	job := w.array(1, func(m *pb.SubmitJobRequest) { m.Retries, m.RetryDelay = 1, durationpb.New(time.Minute) })
	w.settle()
	restore := w.backUpQueue()
	w.exit(3, job)
	w.Core.Cancel(w.now, job)
	w.save()
	must(0, w.retry(job))
	for range 2 {
		w.settleFor(2 * time.Minute)
		w.exit(3, job)
	}
	w.want(job, Failed, 0)
	restore()
	var broken error
	if w.settleFor(2 * time.Minute); len(w.order) > 3 {
		broken = errors.New("it ran a fourth time")
	}
	knownbug.Shows(t, "restore-reruns-a-failed-task", "a fourth time", broken)
}
