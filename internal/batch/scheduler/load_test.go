package scheduler

import (
	"log/slog"
	"testing"

	"sublet.example/sublet/internal/batch/placement"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// BenchmarkLoad times how long a scheduler that starts, or has lost the lead, takes to read two million waiting tasks.
func BenchmarkLoad(b *testing.B) {
	const tasks, job = 2_000_000, 2000
	s := must(openStore(b.TempDir(), slog.New(slog.DiscardHandler)))
	defer s.db.Close()
	for first := TaskID(1); first <= tasks; first += job {
		change := new(pb.Change)
		for id := first; id < first+job; id++ {
			task := Task{ID: id, Job: Job{ID: first, Owner: "submitter/team", Team: "team", Submitted: 1}, Shape: placement.ShapeOf(releasedSpec("")), specSize: 1024}
			change.Rows = append(change.Rows, must(encodeRow(&task)))
		}
		must(s.apply(&pb.Entry{Change: change}))
	}
	for b.Loop() {
		if core := must(s.load(nil)); len(core.tasks) != tasks {
			b.Fatal(len(core.tasks))
		}
	}
}
