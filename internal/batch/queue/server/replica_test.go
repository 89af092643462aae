package server

import (
	"log/slog"
	"testing"

	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/batch/queue/store"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// Reading two million rows would take longer than the grants last.
func TestAStandbyReadsNothingWhenItTakesOver(t *testing.T) {
	const tasks = 100
	options := &Options{Logger: slog.New(slog.DiscardHandler)}
	r := &replica{options: options}
	must(0, r.swap(must(store.Open(nil, t.TempDir(), options.Logger))))
	defer r.close()
	must(0, r.warmUp())
	leader := queue.NewCore("q", nil)
	for i := range tasks {
		leader.Submit(0, "", queue.Submission{Spec: queuetest.JobSpec()(i)})
	}
	must(r.Apply(1, must(store.Pack(&pb.Entry{Term: 1, Sequence: 1, Change: must(queue.EncodeChange(leader.Unsaved(queue.Changes{}), 0))}))))

	must(0, r.swap(nil))
	if core, _ := r.lend(); core.Counts().ByState[queue.Queued] != tasks {
		t.Errorf("without its database, it has %+v", core.Counts())
	}
}
