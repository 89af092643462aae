//go:build linux

package exec

import (
	"context"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/output"
	"sublet.example/sublet/internal/node/sandbox"
	"sublet.example/sublet/mono"
)

// countingStore counts the calls of KeepPending that have the generation which it gave.
type countingStore struct {
	output.Store
	calls *atomic.Int64
}

func (s countingStore) RestoreCheckpoint(context.Context, store.Attempt, container.ID, store.Folder) (store.Restored, error) {
	return store.Restored{Generation: 7}, nil
}

func (s countingStore) KeepPending(_ context.Context, a store.Attempt) error {
	if a.Generation == 7 {
		s.calls.Add(1)
	}
	return nil
}

func TestAPendingObjectIsKeptForAsLongAsItsContainerRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		running, changed := newTask(Layout{}, record{ID: "running"}), make(chan struct{}, 1)
		r := withDisk(t, &Driver{suspect: make(chan struct{}, 1), live: liveSet{tasks: map[*task]*cgroup.OOMWatch{running: nil}}})
		s := countingStore{calls: new(atomic.Int64)}
		r.cfg.Store, r.cfg.StoreChanged = s, changed
		if err := r.restoreCheckpoint(running, &sandbox.Plan{Checkpoint: "/tmp/saved", UID: os.Getuid(), GID: os.Getgid()}, ""); err != nil {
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

func TestAnAttemptCountsAsLapsedUnlessThisAgentSawItsLeaseHold(t *testing.T) {
	for name, c := range map[string]struct {
		end          container.End
		paused, want bool
	}{
		"running":                 {},
		"drained":                 {end: container.End{Reason: container.Drained, Usage: container.Usage{Ended: agentBegan + 1}}},
		"running after a pause":   {paused: true, want: true},
		"killed by the keeper":    {end: container.End{Reason: container.LeaseExpired}, want: true},
		"ended before this agent": {end: container.End{Reason: container.Drained, Usage: container.Usage{Ended: agentBegan - 1}}, want: true},
	} {
		r := withDisk(t, new(Driver))
		r.cfg.Lapsed = func(mono.Time) bool { return c.paused }
		if got := r.checkpoint(newTask(Layout{}, record{ID: "c"}), c.end).Attempt.Lapsed(); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestARestoreThatOutlivedItsLeaseIsNoFaultOfTheStore(t *testing.T) {
	r, task := withDisk(t, new(Driver)), newTask(Layout{RunDir: t.TempDir()}, record{ID: "c"})
	r.cfg.Store = failingStore{err: store.ErrSuperseded}
	err := r.restoreCheckpoint(task, &sandbox.Plan{UID: os.Getuid(), GID: os.Getgid()}, "")
	if end := task.State().End; err == nil || end.Reason != container.LeaseExpired {
		t.Errorf("it gave %v, and ends as %+v", err, end)
	}
}

// withDisk gives a Driver folders of its own.
func withDisk(t *testing.T, r *Driver) *Driver {
	r.at.RunDir, r.cfg.StateDir = t.TempDir(), t.TempDir()
	if err := r.openDisk(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.disk.Close)
	return r
}
