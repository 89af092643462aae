//go:build linux

package runner

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/base/store/bucket"
	"sublet.example/sublet/internal/node/cgroup"
)

// markingStore tells of each KeepMark that is over.
type markingStore struct {
	*store.Store
	kept chan error
}

func (s markingStore) KeepMark(ctx context.Context, a store.Attempt, runs func() bool) error {
	err := s.Store.KeepMark(ctx, a, runs)
	s.kept <- err
	return err
}

func TestARunningContainerCanStillSaveToAStoreThatWasEmptied(t *testing.T) {
	dir, changed, kept := t.TempDir(), make(chan struct{}, 1), make(chan error, 1)
	s, err := bucket.Flags{Store: dir}.Open()
	if err != nil {
		t.Fatal(err)
	}
	running := newTask(Layout{}, record{ID: "running", Checkpoint: "/tmp/saved", CheckpointKey: "task"})
	r := &Runner{suspect: make(chan struct{}, 1), live: liveSet{tasks: map[*task]*cgroup.OOMWatch{running: nil}}}
	r.cfg.Store, r.cfg.StoreChanged = markingStore{s, kept}, changed
	_, err = s.RestoreCheckpoint(t.Context(), running.attempt(), t.TempDir(), os.Getuid(), os.Getgid())
	err = errors.Join(err, os.RemoveAll(filepath.Join(dir, "v1")))
	changed <- struct{}{}
	go r.doubtStore(t.Context())
	if err := errors.Join(err, <-kept, s.SaveCheckpoint(t.Context(), running.attempt(), t.TempDir(), grant.MiB)); err != nil {
		t.Error(err)
	}

	running.kill(container.End{Reason: container.LeaseExpired})
	err = s.KeepMark(t.Context(), running.attempt(), running.runs)
	if err := errors.Join(err, s.SaveCheckpoint(t.Context(), running.attempt(), t.TempDir(), grant.MiB)); !errors.Is(err, store.ErrSuperseded) {
		t.Errorf("one that was killed got its mark back: %v", err)
	}
}
