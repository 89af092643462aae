//go:build linux

package exec

import (
	"context"
	"errors"
	"fmt"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

// Store is where output and checkpoints outlive the node. Package store says what each method does.
type Store interface {
	Check(ctx context.Context) error
	PutOutput(ctx context.Context, id container.ID, pool string, parts []link.LogPart) error
	RestoreCheckpoint(ctx context.Context, a store.Attempt, after container.ID, to store.Folder) (store.Restored, error)
	KeepPending(ctx context.Context, a store.Attempt) error
	KeepBeating(ctx context.Context, a store.Attempt) (stop func())
	SaveCheckpoint(ctx context.Context, a store.Attempt, dir string, limit grant.Bytes, sound func() error) error
	ReleaseCheckpoint(ctx context.Context, a store.Attempt) error
	DiscardCheckpoint(ctx context.Context, a store.Attempt) error
}

// storePatience is how long the store may fail before the node gives up on it.
const storePatience = time.Minute

// copyError is the failure of a copy between the node and the store.
type copyError struct{ error }

func (e copyError) Unwrap() error { return e.error }

// copyFailed says which of the two is at fault.
func copyFailed(err error) error {
	if _, own := errors.AsType[store.OwnDiskError](err); own {
		return copyError{fmt.Errorf("the node's disk failed: %w", err)}
	}
	return copyError{fmt.Errorf("the store failed: %w", err)}
}

func isCopyError(err error) bool {
	_, is := errors.AsType[copyError](err)
	return is
}

// persist tries a call to the store until it works, its patience runs out, or ctx ends. The time that a call spent moving
// bytes does not count, so a long transfer gets another try too.
func persist(ctx context.Context, call func(context.Context) error) error {
	var failingSince time.Time
	for pause := 100 * time.Millisecond; ; pause = min(2*pause, 5*time.Second) {
		err := call(ctx)
		if isFinal(err) {
			return err
		}
		if failingSince.IsZero() {
			if failingSince = time.Now(); errors.Is(err, store.ErrSilent) {
				failingSince = failingSince.Add(-store.Silence)
			}
		}
		if time.Since(failingSince) >= storePatience || mono.Sleep(ctx, pause) != nil {
			return err
		}
	}
}

func isFinal(err error) bool {
	return err == nil || errors.Is(err, store.ErrTooLarge) || errors.Is(err, store.ErrSuperseded)
}

// outlastStore is persist for the only copy of something. It goes on for as long as the store takes nothing at all from this node,
// which keeps nobody waiting, unless the agent is leaving.
func (d *Driver) outlastStore(call func(context.Context) error) error {
	ctx := context.Background()
	for back := false; ; back = d.cfg.Store.Check(ctx) == nil { // It may have come back only after the last try.
		if err := persist(ctx, call); isFinal(err) || back && d.cfg.Store.Check(ctx) == nil || d.closing.Load() {
			return err
		}
	}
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
		go d.keepPending(mending)
	}
}
