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
	"sublet.example/sublet/mono"
)

// markingStore tells of each KeepMark that is over.
type markingStore struct {
	*store.Store
	kept chan error
}

func (s markingStore) KeepMark(ctx context.Context, a store.Attempt, isLatest func() bool) error {
	err := s.Store.KeepMark(ctx, a, isLatest)
	select {
	case s.kept <- err:
	case <-ctx.Done():
	}
	return err
}

func TestARunningContainerCanStillSaveToAStoreThatWasEmptied(t *testing.T) {
	dir, changed, kept := t.TempDir(), make(chan struct{}, 1), make(chan error)
	s, err := bucket.Flags{Store: dir}.Open()
	if err != nil {
		t.Fatal(err)
	}
	running := newTask(Layout{}, record{ID: "running", Checkpoint: "/tmp/saved", CheckpointKey: "task"})
	r := &Runner{suspect: make(chan struct{}, 1), live: liveSet{tasks: map[*task]*cgroup.OOMWatch{running: nil}}}
	r.cfg.Store, r.cfg.StoreChanged, r.cfg.Lapsed = markingStore{s, kept}, changed, func(mono.Time) bool { return false }
	_, err = s.RestoreCheckpoint(t.Context(), running.attempt(), t.TempDir(), os.Getuid(), os.Getgid())
	changed <- struct{}{}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go r.doubtStore(ctx)
	// The mark goes some time after the id.
	err = errors.Join(err, <-kept, os.RemoveAll(filepath.Join(dir, "v1/checkpoints")))
	for err == nil && !exists(filepath.Join(dir, "v1/checkpoints/task.busy")) {
		err = <-kept
	}
	running.kill(container.End{Reason: container.LeaseExpired})
	if err := errors.Join(err, s.SaveCheckpoint(t.Context(), running.attempt(), t.TempDir(), grant.MiB)); err != nil {
		t.Error(err)
	}

	err = errors.Join(os.RemoveAll(filepath.Join(dir, "v1/checkpoints")), s.KeepMark(t.Context(), running.attempt(), func() bool { return r.isLatest(running) }))
	if err := errors.Join(err, s.SaveCheckpoint(t.Context(), running.attempt(), t.TempDir(), grant.MiB)); !errors.Is(err, store.ErrSuperseded) {
		t.Errorf("one that was killed got its mark back: %v", err)
	}
}

func TestAContainerThatOutlivedItsLeaseInAPauseIsNotTheLatestAttempt(t *testing.T) {
	r := new(Runner)
	r.cfg.Lapsed = func(mono.Time) bool { return true }
	if r.isLatest(newTask(Layout{}, record{ID: "thawed"})) {
		t.Error("it may take its mark back")
	}
}
