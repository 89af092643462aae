//go:build linux

package output

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/mono"
)

// Store is where output and checkpoints outlive the node. Package store says what each method does.
type Store interface {
	Check(ctx context.Context) error
	Putter
	ReadChunk(ctx context.Context, at store.ChunkPlace, content *bytes.Buffer) error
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

// CopyFailed says which of the two is at fault.
func CopyFailed(err error) error {
	if _, own := errors.AsType[store.OwnDiskError](err); own {
		return copyError{fmt.Errorf("the node's disk failed: %w", err)}
	}
	return copyError{fmt.Errorf("the store failed: %w", err)}
}

// IsCopyError reports whether an error comes from CopyFailed.
func IsCopyError(err error) bool {
	_, is := errors.AsType[copyError](err)
	return is
}

// Persist tries a call to the store until it works, its patience runs out, or ctx ends. The time that a call spent moving
// bytes does not count, so a long transfer gets another try too.
func Persist(ctx context.Context, call func(context.Context) error) error {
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
	return err == nil || errors.Is(err, store.ErrTooLarge) || errors.Is(err, store.ErrSuperseded) || errors.Is(err, store.ErrNoChunk) ||
		errors.Is(err, store.ErrDamaged) || errors.Is(err, store.ErrUnchecked)
}

// outlastStore is Persist for the only copy of something. It goes on for as long as the store takes nothing at all from this node,
// which keeps nobody waiting, unless the agent is leaving.
func outlastStore(s Store, leaving func() bool, call func(context.Context) error) error {
	ctx := context.Background()
	for back := false; ; back = s.Check(ctx) == nil { // It may have come back only after the last try.
		if err := Persist(ctx, call); isFinal(err) || back && s.Check(ctx) == nil || leaving() {
			return err
		}
	}
}
