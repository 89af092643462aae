package store

import (
	"log/slog"
	"testing"

	"sublet.example/sublet/internal/batch/placement"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// BenchmarkLoad times how long a scheduler that starts, or has lost the lead, takes to read two million waiting tasks.
func BenchmarkLoad(b *testing.B) {
	const tasks, job = 2_000_000, 2000
	s := must(Open(nil, b.TempDir(), slog.New(slog.DiscardHandler)))
	defer s.db.Close()
	for first := queue.TaskID(1); first <= tasks; first += job {
		var changes queue.Changes
		for id := first; id < first+job; id++ {
			task := queue.Task{ID: id, Job: queue.Job{ID: first, Owner: "submitter/team", Team: "team", Submitted: 1}, Shape: placement.ShapeOf(queuetest.ReleasedSpec("")), SpecSize: 1024}
			changes.Tasks = append(changes.Tasks, task)
		}
		must(s.Apply(&pb.Entry{Change: must(queue.EncodeChange(changes, 0))}))
	}
	for b.Loop() {
		if core := must(s.Load(nil)); core.Unfinished() != tasks {
			b.Fatal(core.Unfinished())
		}
	}
}
