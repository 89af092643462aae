package queue_test

import (
	"log/slog"
	"testing"

	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/store"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func init() {
	queue.EmptyStore = func(t *testing.T) queue.RealStore {
		s, err := store.Open(nil, t.TempDir(), slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = s.Close() })
		if err := s.SetHead(&pb.Head{Format: store.Format, Queue: "q"}); err != nil {
			t.Fatal(err)
		}
		return s
	}
}
