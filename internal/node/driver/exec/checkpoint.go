//go:build linux

package exec

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/node/output"
	"sublet.example/sublet/internal/node/sandbox"
	"sublet.example/sublet/internal/node/scratch"
)

var agentBegan = container.UnixMilli(time.Now().UnixMilli())

// checkpoint takes the zero End while the container runs. This agent knows of no lapse from before it began.
func (d *Driver) checkpoint(t *task, end container.End) output.Checkpoint {
	unseen := end.Reason == container.LeaseExpired || end.Usage.Ended != 0 && end.Usage.Ended < agentBegan
	return output.Checkpoint{Store: d.cfg.Store, Range: t.record.IDRange, Dir: filepath.Join(d.disk.Path(t.ID), scratch.CheckpointDir), Attempt: store.Attempt{
		Pool: t.record.Pool, Key: t.record.CheckpointKey, ID: t.ID,
		Generation: max(1, t.record.Generation), // A record of 0.3.0 has none.
		Lapsed:     func() bool { return unseen || d.cfg.Lapsed(t.Started) },
	}}
}

func (d *Driver) hasCheckpoint(t *task) bool { return t.record.Checkpoint != "" && d.cfg.Store != nil }

// restoreCheckpoint fills the checkpoint folder. The spec's files in there are only what a first attempt starts with.
func (d *Driver) restoreCheckpoint(t *task, p *sandbox.Plan, after container.ID) error {
	if d.cfg.Store == nil {
		return errors.New("checkpoint: the node's agent has no --store")
	}
	restored, err := d.checkpoint(t, container.End{}).Restore(t.Doomed(), after, p.UID, p.GID)
	if errors.Is(err, store.ErrSuperseded) {
		t.Kill(container.End{Reason: container.LeaseExpired, Detail: "the node's grant ran out before the checkpoint was restored"})
	}
	switch {
	case err == nil:
		t.record.Checkpoint, t.record.Generation, p.Restored = p.Checkpoint, restored.Generation, restored.Found
		return nil
	case t.Doomed().Err() != nil:
		return t.Doomed().Err()
	case errors.Is(err, store.ErrDamaged): // No other node would do better.
		return fmt.Errorf("checkpoint: %w", err)
	}
	return sandbox.NodeFault(output.CopyFailed(fmt.Errorf("restoring its checkpoint: %w", err)))
}

// doubtStore has the node probed whenever its broker names another store than before, and mends what that may lack.
func (d *Driver) doubtStore(ctx context.Context) {
	stop := func() {}
	defer func() { stop() }()
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.cfg.StoreChanged:
		}
		select {
		case <-ctx.Done():
		case d.suspect <- struct{}{}:
		}
		stop()
		mending, cancel := context.WithCancel(ctx)
		stop = cancel
		go output.KeepPending(mending, d.runningCheckpoints)
	}
}

func (d *Driver) runningCheckpoints(yield func(output.Checkpoint) bool) {
	for t := range d.live.all() {
		if d.hasCheckpoint(t) && !yield(d.checkpoint(t, container.End{})) {
			return
		}
	}
}

func (d *Driver) announceSave(t *task, end container.End) (stop func()) {
	if !d.hasCheckpoint(t) || succeeded(end) {
		return func() {}
	}
	return d.checkpoint(t, end).Announce(func() bool { return offload.Within(scratch.HungAfter, func() { _ = d.disk.Vouch() }) })
}

// saveCheckpoint comes after the end is shown, so it delays no reclaim.
func (d *Driver) saveCheckpoint(t *task, end container.End, announced func()) error {
	defer announced()
	if !d.hasCheckpoint(t) || succeeded(end) { // See discardCheckpoint.
		return nil
	}
	ran := end.Usage.Started != 0 && !t.Launching() // Or else it may hold a part of the spec's files.
	c := d.checkpoint(t, end)
	c.Attempt.Omit = d.files(t).InCheckpoint(t.record.SecretFiles)
	return c.Save(output.Saving{Limit: d.cfg.Scratch, Leaving: d.closing.Load, Judge: func() (bool, func() error) {
		defer announced()                      // A save has beats of its own, and none may follow it.
		stillSound := d.disk.WhileWritesHold() // A file may be dropped from the cache while the save is on its way to it.
		return ran && d.checkScratch(t) == nil && !t.writtenBySurvivors(c.Dir), stillSound
	}})
}

func succeeded(end container.End) bool { return end.Reason == container.Exited && end.ExitCode == 0 }

// Doubt says that the ledger may have another end for a container than this node has: node_lost, say, so that its task
// runs again. Only the Table's caller calls it.
func (d *Driver) Doubt(id container.ID) {
	if t := d.byID[id]; t != nil {
		t.doubted = true
	}
}

// discardCheckpoint is for a container whose end the ledger has.
func (d *Driver) discardCheckpoint(t *task, doubted bool) error {
	if end := t.State().End; d.hasCheckpoint(t) && succeeded(end) {
		return d.checkpoint(t, end).Discard(doubted)
	}
	return nil
}
