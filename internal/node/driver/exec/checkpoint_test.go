//go:build linux

package exec

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/node/output"
	"sublet.example/sublet/internal/node/sandbox"
	"sublet.example/sublet/internal/node/scratch"
)

// pulseStore says what is asked of it.
type pulseStore struct {
	output.Store
	calls chan string
}

func (s pulseStore) KeepBeating(context.Context, store.Attempt) func() {
	s.calls <- "beat"
	return sync.OnceFunc(func() { s.calls <- "quiet" })
}

func (s pulseStore) SaveCheckpoint(context.Context, store.Attempt, string, grant.Bytes, func() error) error {
	s.calls <- "save"
	return nil
}

func TestTheNextAttemptWaitsWhileADiskHoldsUpTheSave(t *testing.T) {
	r, task := exitedTask(t)
	calls := make(chan string, 10)
	r.removals, r.cfg.Log = make(turnstile, 1), slog.New(slog.DiscardHandler)
	r.cfg.Store, task.record.Checkpoint = pulseStore{calls: calls}, "/tmp/saved"
	if err := cmp.Or(os.Mkdir(filepath.Join(r.disk.Path("c"), scratch.CheckpointDir), 0o700), os.WriteFile(task.Folder.Path(storedFile), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	i := &instance{task: task, d: r, tidy: make(chan struct{})}
	i.seal = func() (output.Defect, error) { // It stands for all that waits for the disk.
		calls <- "disk"
		return output.Defect{}, nil
	}
	i.Tidy(container.End{Reason: container.Drained, Usage: container.Usage{Started: 1}})
	close(calls)
	var order []string
	for call := range calls {
		order = append(order, call)
	}
	if !slices.Equal(order, []string{"beat", "disk", "quiet", "save"}) {
		t.Errorf("the order was %v", order)
	}
}

func TestACheckpointIsSavedThoughOtherFilesPassedTheScratchLimit(t *testing.T) {
	r, task := exitedTask(t)
	calls := make(chan string, 1)
	r.cfg.Store, task.record.Checkpoint = pulseStore{fullStore{}, calls}, "/tmp/saved"
	if err := os.Mkdir(filepath.Join(r.disk.Path("c"), scratch.CheckpointDir), 0o700); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		if err := r.saveCheckpoint(task, container.End{Reason: container.OverDisk, Usage: container.Usage{Started: 1}}, func() {}); err != nil || len(calls) == 0 {
			t.Errorf("it was not saved: %v", err)
		}
	})
}

// fullStore refuses small writes until one time, and saves until another.
type fullStore struct {
	output.Store
	small, large time.Time
}

func refusedUntil(at time.Time) error {
	if time.Now().Before(at) {
		return errors.New("the store is full")
	}
	return nil
}

func (s fullStore) ReleaseCheckpoint(context.Context, store.Attempt) error {
	return errors.New("it was released unsaved")
}

func (s fullStore) Check(context.Context) error { return refusedUntil(s.small) }

func (s fullStore) SaveCheckpoint(context.Context, store.Attempt, string, grant.Bytes, func() error) error {
	return refusedUntil(s.large)
}

func TestASaveOutlastsAStoreThatTakesNothing(t *testing.T) {
	const long = 10 * time.Minute
	for name, c := range map[string]struct {
		small          time.Duration
		leaving, saved bool
	}{"every write": {small: long, saved: true}, "large writes": {}, "a leaving agent's": {small: long, leaving: true}} {
		r, task := exitedTask(t)
		if err := os.Mkdir(filepath.Join(r.disk.Path("c"), scratch.CheckpointDir), 0o700); err != nil {
			t.Fatal(err)
		}
		r.closing.Store(c.leaving)
		synctest.Test(t, func(t *testing.T) {
			r.cfg.Store, task.record.Checkpoint = fullStore{small: time.Now().Add(c.small), large: time.Now().Add(long)}, "/tmp/saved"
			if err := r.saveCheckpoint(task, container.End{Reason: container.Drained, Usage: container.Usage{Started: 1}}, func() {}); (err == nil) != c.saved {
				t.Errorf("while the store refused %s, the save gave %v", name, err)
			}
		})
	}
}

// failingStore fails each restore.
type failingStore struct {
	output.Store
	err error
}

func (s failingStore) RestoreCheckpoint(context.Context, store.Attempt, container.ID, store.Folder) (store.Restored, error) {
	return store.Restored{}, s.err
}

func TestAFailedRestoreNamesTheDiskOrTheStoreAndClosesTheNode(t *testing.T) {
	for want, err := range map[string]error{"the store failed": unix.EIO, "the node's disk failed": store.OwnDiskError{Err: unix.EIO}} {
		synctest.Test(t, func(t *testing.T) {
			r := withDisk(t, new(Driver))
			r.cfg.Store = failingStore{err: err}
			task := newTask(Layout{RunDir: t.TempDir()}, record{ID: "c"})
			e := startFailed(r.restoreCheckpoint(task, &sandbox.Plan{UID: os.Getuid(), GID: os.Getgid()}, ""))
			end := e.decide()
			r.noteFailure(e.nodesFailure(), true)
			if end.Reason != container.NodeFault || !strings.Contains(end.Detail, want) || !strings.Contains(r.CantStart(), want) {
				t.Errorf("it ended as %+v, and the node says %q", end, r.CantStart())
			}
		})
	}
}
