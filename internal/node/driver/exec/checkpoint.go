//go:build linux

package exec

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/node/sandbox"
	"sublet.example/sublet/internal/node/scratch"
	"sublet.example/sublet/mono"
)

var agentBegan = container.UnixMilli(time.Now().UnixMilli())

// attempt takes the zero End while the container runs. This agent knows of no lapse from before it began.
func (d *Driver) attempt(t *task, end container.End) store.Attempt {
	unseen := end.Reason == container.LeaseExpired || end.Usage.Ended != 0 && end.Usage.Ended < agentBegan
	return store.Attempt{
		Key: t.record.CheckpointKey, ID: t.ID, Generation: t.record.Generation,
		Lapsed: func() bool { return unseen || d.cfg.Lapsed(t.Started) },
	}
}

// restoreCheckpoint fills the checkpoint folder. The spec's files in there are only what a first attempt starts with.
func (d *Driver) restoreCheckpoint(t *task, p *sandbox.Plan, after container.ID) error {
	if d.cfg.Store == nil {
		return errors.New("checkpoint: the node's agent has no --store")
	}
	to, attempt := store.Folder{Path: filepath.Join(p.Scratch, scratch.CheckpointDir), UID: p.UID, GID: p.GID}, d.attempt(t, container.End{})
	var restored store.Restored
	done := make(chan error, 1) // A disk that hangs must not hold up a kill.
	go func() {
		done <- persist(t.Doomed(), func(ctx context.Context) (err error) {
			if err := errors.Join(os.RemoveAll(to.Path), os.MkdirAll(to.Path, 0o755), os.Chown(to.Path, to.UID, to.GID)); err != nil {
				return store.OwnDiskError{Err: err}
			}
			restored, err = d.cfg.Store.RestoreCheckpoint(ctx, attempt, after, to)
			return err
		})
	}()
	select {
	case err := <-done:
		if errors.Is(err, store.ErrSuperseded) {
			t.Kill(container.End{Reason: container.LeaseExpired, Detail: "the node's grant ran out before the checkpoint was restored"})
			return t.Doomed().Err()
		} else if err != nil {
			return sandbox.NodeFault(copyFailed(fmt.Errorf("restoring its checkpoint: %w", err)))
		}
	case <-t.Doomed().Done():
		return t.Doomed().Err()
	}
	t.record.Checkpoint, t.record.Generation, p.Restored = p.Checkpoint, restored.Generation, restored.Found
	return nil
}

const (
	// emptyingTakes is how long after a change of the store's id other files may still be vanishing from it.
	emptyingTakes = 10 * time.Minute
	// Pending objects are read more often in that time. S3 charges for each read.
	pendingOften, pendingEvery = 2 * time.Second, 15 * time.Second
)

// keepPending has later attempts wait for the containers that are running, even if their scheduler does not set CheckpointAfter,
// and someone has emptied the store.
func (d *Driver) keepPending(ctx context.Context) {
	for began, pause := time.Now(), pendingOften; ; {
		for t := range d.live.all() {
			if t.record.Checkpoint != "" {
				_ = d.cfg.Store.KeepPending(ctx, d.attempt(t, container.End{})) // The next pass tries again.
			}
		}
		if time.Since(began) > emptyingTakes {
			pause = pendingEvery
		}
		if mono.Sleep(ctx, pause) != nil {
			return
		}
	}
}

// announceSave has the next attempt wait through all that comes between an end and its save, unless the disk hangs for so long
// that there will be none. The result may be called many times.
func (d *Driver) announceSave(t *task, end container.End) (stop func()) {
	if t.record.Checkpoint == "" || d.cfg.Store == nil || succeeded(end) {
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	quiet := d.cfg.Store.KeepBeating(ctx, d.attempt(t, end))
	go func() {
		defer cancel()
		for mono.Sleep(ctx, time.Second) == nil && offload.Within(scratch.HungAfter, func() { _ = d.disk.Vouch() }) {
		}
	}()
	return func() {
		cancel()
		quiet()
	}
}

// saveCheckpoint comes after the end is shown, so it delays no reclaim.
func (d *Driver) saveCheckpoint(t *task, end container.End, announced func()) error {
	defer announced()
	dir := filepath.Join(d.cfg.scratch(t.ID), scratch.CheckpointDir)
	if _, err := os.Stat(dir); err != nil || t.record.Checkpoint == "" || d.cfg.Store == nil {
		return nil // It was never whole, or an earlier agent has saved it.
	}
	if succeeded(end) { // See discardCheckpoint.
		return nil
	}
	ran := end.Usage.Started != 0 && !t.Launching() // Or else it may hold a part of the spec's files.
	err := d.outlastStore(func(ctx context.Context) error {
		stillSound := d.disk.WhileWritesHold() // A file may be dropped from the cache while the save is on its way to it.
		sound := end.Reason != container.OverDisk && ran && d.checkScratch(t) == nil
		if announced(); !sound { // A save has beats of its own, and none may follow it.
			return d.cfg.Store.ReleaseCheckpoint(ctx, d.attempt(t, end))
		}
		return d.cfg.Store.SaveCheckpoint(ctx, d.attempt(t, end), dir, d.cfg.Scratch, stillSound)
	})
	// An agent that died while it removed the folder would leave a part of it for the next to save.
	return errors.Join(err, os.Rename(dir, dir+".saved"))
}

func succeeded(end container.End) bool { return end.Reason == container.Exited && end.ExitCode == 0 }

// Doubt says that the ledger may have another end for a container than this node has: node_lost, say, so that its task
// runs again. Only the Table's caller calls it.
func (d *Driver) Doubt(id container.ID) {
	if t := d.byID[id]; t != nil {
		t.doubted = true
	}
}

// discardCheckpoint is for a container whose end the ledger has. Only an exit 0 that was surely taken deletes the checkpoint.
func (d *Driver) discardCheckpoint(t *task, doubted bool) error {
	if t.record.Checkpoint == "" || d.cfg.Store == nil || !succeeded(t.State().End) {
		return nil
	}
	call := d.cfg.Store.DiscardCheckpoint
	if doubted {
		call = d.cfg.Store.ReleaseCheckpoint
	}
	return persist(context.Background(), func(ctx context.Context) error { return call(ctx, d.attempt(t, t.State().End)) })
}
