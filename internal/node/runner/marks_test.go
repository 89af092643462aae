//go:build linux

package runner

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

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

func (s markingStore) KeepMark(ctx context.Context, a store.Attempt, from store.Origin, isLatest func() bool) error {
	err := s.Store.KeepMark(ctx, a, from, isLatest)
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
	if err := errors.Join(err, s.SaveCheckpoint(t.Context(), running.attempt(), t.TempDir(), grant.MiB, nil)); err != nil {
		t.Error(err)
	}

	err = errors.Join(os.RemoveAll(filepath.Join(dir, "v1/checkpoints")), s.KeepMark(t.Context(), running.attempt(), "", func() bool { return r.isLatest(running) }))
	if err := errors.Join(err, s.SaveCheckpoint(t.Context(), running.attempt(), t.TempDir(), grant.MiB, nil)); !errors.Is(err, store.ErrSuperseded) {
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

// countingStore counts the calls of KeepMark that have a given origin.
type countingStore struct {
	Store
	from  store.Origin
	calls *atomic.Int64
}

func (s countingStore) RestoreCheckpoint(context.Context, store.Attempt, string, int, int) (store.Origin, error) {
	return s.from, nil
}

func (s countingStore) KeepMark(_ context.Context, _ store.Attempt, from store.Origin, _ func() bool) error {
	if from == s.from {
		s.calls.Add(1)
	}
	return nil
}

func TestAMarkIsKeptForAsLongAsItsContainerRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		running, changed := newTask(Layout{}, record{ID: "running"}), make(chan struct{}, 1)
		r := &Runner{suspect: make(chan struct{}, 1), live: liveSet{tasks: map[*task]*cgroup.OOMWatch{running: nil}}}
		s := countingStore{from: "the first attempt's", calls: new(atomic.Int64)}
		r.cfg.Store, r.cfg.StoreChanged = s, changed
		if err := r.restoreCheckpoint(running, &plan{Scratch: t.TempDir(), Checkpoint: "/tmp/saved", UID: os.Getuid(), GID: os.Getgid()}); err != nil {
			t.Fatal(err)
		}
		changed <- struct{}{}
		go r.doubtStore(t.Context())
		time.Sleep(time.Hour + time.Millisecond)
		s.calls.Store(0)
		if time.Sleep(time.Minute); s.calls.Load() != 4 {
			t.Errorf("an hour after its store last changed, it is looked at %d times a minute", s.calls.Load())
		}
	})
}
