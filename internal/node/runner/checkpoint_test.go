//go:build linux

package runner

import (
	"cmp"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/store"
)

// pulseStore says what is asked of it.
type pulseStore struct {
	Store
	calls chan string
}

func (s pulseStore) KeepBeating(context.Context, store.Attempt) func() {
	s.calls <- "beat"
	return sync.OnceFunc(func() { s.calls <- "quiet" })
}

func (s pulseStore) SaveCheckpoint(context.Context, store.Attempt, string, grant.Bytes) error {
	s.calls <- "save"
	return nil
}

func TestTheNextAttemptWaitsWhileADiskHoldsUpTheSave(t *testing.T) {
	r, task, _ := exitedTask(t, "text")
	calls := make(chan string, 10)
	r.logs, r.removals, r.cfg.Log = idleLogs(t.TempDir()), make(turnstile, 1), slog.New(slog.DiscardHandler)
	r.cfg.Store, task.record.Checkpoint = pulseStore{calls: calls}, "/tmp/saved"
	if err := cmp.Or(os.Mkdir(filepath.Join(r.cfg.scratch("c"), checkpointDir), 0o700), setLength(task.folder.path(storedFile), 0)); err != nil {
		t.Fatal(err)
	}
	seal := sync.OnceValue(func() error { // It stands for all that waits for the disk.
		calls <- "disk"
		return nil
	})
	r.tidy(task, seal, container.End{Reason: container.Drained, Usage: container.Usage{Started: 1}})
	close(calls)
	var order []string
	for call := range calls {
		order = append(order, call)
	}
	if !slices.Equal(order, []string{"beat", "disk", "quiet", "save"}) {
		t.Errorf("the order was %v", order)
	}
}
