//go:build linux

package output

import (
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/idrange"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/mono"
)

// Checkpoint is one container's checkpoint folder, on its way from the store and back.
type Checkpoint struct {
	Store   Store
	Attempt store.Attempt
	Dir     string        // On the node.
	Range   idrange.Range // Of its user namespace, if it has one.
}

// Restore makes the folder, and fills it. It returns as soon as ctx ends, since a disk that hangs must not hold up a kill.
func (c Checkpoint) Restore(ctx context.Context, after container.ID, uid, gid int) (store.Restored, error) {
	var restored store.Restored
	done := make(chan error, 1)
	go func() {
		done <- Persist(ctx, func(ctx context.Context) (err error) {
			if err := errors.Join(os.RemoveAll(c.Dir), os.MkdirAll(c.Dir, 0o755), os.Chown(c.Dir, uid, gid)); err != nil {
				return store.OwnDiskError{Err: err}
			}
			restored, err = c.Store.RestoreCheckpoint(ctx, c.Attempt, after, store.Folder{Path: c.Dir, UID: uid, GID: gid, Range: c.Range})
			return err
		})
	}()
	select {
	case err := <-done:
		return restored, err
	case <-ctx.Done():
		return store.Restored{}, ctx.Err()
	}
}

const (
	// emptyingTakes is how long after a change of the store's id other files may still be vanishing from it.
	emptyingTakes = 10 * time.Minute
	// Pending objects are read more often in that time. S3 charges for each read.
	pendingOften, pendingEvery = 2 * time.Second, 15 * time.Second
)

// KeepPending has later attempts wait for the containers that are running, even if their scheduler does not set CheckpointAfter,
// and someone has emptied the store. Start it anew whenever the store's id changes.
func KeepPending(ctx context.Context, running iter.Seq[Checkpoint]) {
	for began, pause := time.Now(), pendingOften; ; {
		for c := range running {
			_ = c.Store.KeepPending(ctx, c.Attempt) // The next pass tries again.
		}
		if time.Since(began) > emptyingTakes {
			pause = pendingEvery
		}
		if mono.Sleep(ctx, pause) != nil {
			return
		}
	}
}

// Announce has the next attempt wait through all that comes between an end and its save, unless the disk stops answering, so
// that there will be none. The result may be called many times.
func (c Checkpoint) Announce(diskAnswers func() bool) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	quiet := c.Store.KeepBeating(ctx, c.Attempt)
	go func() {
		defer cancel()
		for mono.Sleep(ctx, time.Second) == nil && diskAnswers() {
		}
	}()
	return func() {
		cancel()
		quiet()
	}
}

// Saving is what a save needs to know of its node.
type Saving struct {
	Limit grant.Bytes
	// Judge comes before each try. It says whether the folder is as its container left it, and returns a check that fails once it may no longer be.
	Judge func() (sound bool, stillSound func() error)
	// Leaving reports whether the agent is stopping.
	Leaving func() bool
}

// Save stores the folder, or lets the next attempt go without it if it is not sound.
func (c Checkpoint) Save(s Saving) error {
	if _, err := os.Stat(c.Dir); errors.Is(err, fs.ErrNotExist) {
		return nil // An earlier agent has saved it.
	}
	err := outlastStore(c.Store, s.Leaving, func(ctx context.Context) error {
		sound, stillSound := s.Judge()
		if !sound {
			return c.Store.ReleaseCheckpoint(ctx, c.Attempt)
		}
		err := c.Store.SaveCheckpoint(ctx, c.Attempt, c.Dir, s.Limit, stillSound)
		if errors.Is(err, store.ErrTooLarge) {
			_ = c.Store.ReleaseCheckpoint(ctx, c.Attempt) // Or else the next attempt waits a while.
		}
		return err
	})
	// An agent that died while it removed the folder would leave a part of it for the next to save.
	return errors.Join(err, os.Rename(c.Dir, c.Dir+".saved"))
}

// Discard is for an exit with 0 that the ledger has settled. If the ledger may have taken another end, the task may run again,
// so the checkpoint stays.
func (c Checkpoint) Discard(doubted bool) error {
	call := c.Store.DiscardCheckpoint
	if doubted {
		call = c.Store.ReleaseCheckpoint
	}
	return Persist(context.Background(), func(ctx context.Context) error { return call(ctx, c.Attempt) })
}
