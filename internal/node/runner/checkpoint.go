//go:build linux

package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/scratch"
	"sublet.example/sublet/mono"
)

func (t *task) attempt() store.Attempt {
	return store.Attempt{Key: t.record.CheckpointKey, ID: t.record.ID}
}

// restoreCheckpoint fills the checkpoint folder. The spec's files in there are only what a first attempt starts with.
func (r *Runner) restoreCheckpoint(t *task, p *plan) error {
	if r.cfg.Store == nil {
		return errors.New("checkpoint: the node's agent has no --store")
	}
	dir, attempt, uid, gid := filepath.Join(p.Scratch, checkpointDir), t.attempt(), p.UID, p.GID
	var from store.Origin
	restored := make(chan error, 1) // A disk that hangs must not hold up a kill.
	go func() {
		restored <- persist(t.doomed, func(ctx context.Context) (err error) {
			if err := cmp.Or(os.RemoveAll(dir), os.MkdirAll(dir, 0o755), os.Chown(dir, uid, gid)); err != nil {
				return store.OwnDiskError{Err: err}
			}
			from, err = r.cfg.Store.RestoreCheckpoint(ctx, attempt, dir, uid, gid)
			return err
		})
	}()
	select {
	case err := <-restored:
		if err != nil {
			return NodeFault(fmt.Errorf("%srestoring its checkpoint: %w", culprit(err), err))
		}
	case <-t.doomed.Done():
		return t.doomed.Err()
	}
	t.record.Checkpoint, t.record.Origin, p.Restored = p.Checkpoint, from, from != ""
	return nil
}

// isLatest reports whether no later attempt can have begun. A node that has just thawed still lists what was reported lost long ago.
func (r *Runner) isLatest(t *task) bool {
	return t.snapshot().Phase < host.Dying && !r.cfg.Lapsed(t.record.Started)
}

const (
	// emptyingTakes is how long after a change of the store's id other files may still be vanishing from it.
	emptyingTakes = 10 * time.Minute
	// Marks are read more often in that time. S3 charges for each read.
	marksOften, marksEvery = 2 * time.Second, 15 * time.Second
)

// keepMarks lets the containers that are running save, whatever becomes of their marks.
func (r *Runner) keepMarks(ctx context.Context) {
	for began, pause := time.Now(), marksOften; ; {
		for t := range r.live.all() {
			if t.record.Checkpoint != "" {
				_ = r.cfg.Store.KeepMark(ctx, t.attempt(), t.record.Origin, func() bool { return r.isLatest(t) }) // The next round tries again.
			}
		}
		if time.Since(began) > emptyingTakes {
			pause = marksEvery
		}
		if mono.Sleep(ctx, pause) != nil {
			return
		}
	}
}

// announceSave has the next attempt wait through all that comes between an end and its save, unless the disk hangs for so long
// that there will be none. The result may be called many times.
func (r *Runner) announceSave(t *task, end container.End) (stop func()) {
	if t.record.Checkpoint == "" || r.cfg.Store == nil || succeeded(end) {
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	quiet := r.cfg.Store.KeepBeating(ctx, t.attempt())
	go func() {
		defer cancel()
		for mono.Sleep(ctx, time.Second) == nil && offload.Within(scratch.HungAfter, func() { _ = r.disk.Vouch() }) {
		}
	}()
	return func() {
		cancel()
		quiet()
	}
}

// saveCheckpoint comes after the end is shown, so it delays no reclaim.
func (r *Runner) saveCheckpoint(t *task, end container.End, announced func()) error {
	defer announced()
	dir := filepath.Join(r.cfg.scratch(t.record.ID), checkpointDir)
	if _, err := os.Stat(dir); err != nil || t.record.Checkpoint == "" || r.cfg.Store == nil {
		return nil // It was never whole, or an earlier agent has saved it.
	}
	if succeeded(end) { // See discardCheckpoint.
		return nil
	}
	ran := end.Usage.Started != 0 && t.folder.evidence().failure == "" // Or else it may hold a part of the spec's files.
	err := r.outlastStore(func(ctx context.Context) error {
		stillSound := r.disk.WhileWritesHold() // A file may be dropped from the cache while the save is on its way to it.
		sound := end.Reason != container.OverDisk && ran && r.checkScratch(t) == nil
		if announced(); !sound { // A save has beats of its own, and none may follow it.
			return r.cfg.Store.ReleaseCheckpoint(ctx, t.attempt())
		}
		return r.cfg.Store.SaveCheckpoint(ctx, t.attempt(), dir, r.cfg.Scratch, stillSound)
	})
	// An agent that died while it removed the folder would leave a part of it for the next to save.
	return errors.Join(err, os.Rename(dir, dir+".saved"))
}

func succeeded(end container.End) bool { return end.Reason == container.Exited && end.ExitCode == 0 }

// Doubt says that the ledger may have another end for a container than this node has: node_lost, say, so that its task
// runs again. Only the Table's caller calls it.
func (r *Runner) Doubt(id container.ID) {
	if t := r.byID[id]; t != nil {
		t.doubted = true
	}
}

// discardCheckpoint is for a container whose end the ledger has. Only an exit 0 that was surely taken deletes the checkpoint.
func (r *Runner) discardCheckpoint(t *task, doubted bool) error {
	if t.record.Checkpoint == "" || r.cfg.Store == nil || !succeeded(t.snapshot().End) {
		return nil
	}
	call := r.cfg.Store.DiscardCheckpoint
	if doubted {
		call = r.cfg.Store.ReleaseCheckpoint
	}
	return persist(context.Background(), func(ctx context.Context) error { return call(ctx, t.attempt()) })
}
