package store

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

// routed is a Bucket that asks, at each call, which other is to take it.
type routed func(ctx context.Context, name string) (Bucket, error)

func (to routed) Put(ctx context.Context, name string, r io.Reader, size int64) error {
	b, err := to(ctx, name)
	if err != nil {
		return err
	}
	return b.Put(ctx, name, r, size)
}

func (to routed) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	b, err := to(ctx, name)
	if err != nil {
		return nil, err
	}
	return b.Get(ctx, name, offset, length)
}

func (to routed) Delete(ctx context.Context, name string) error {
	b, err := to(ctx, name)
	if err != nil {
		return err
	}
	return b.Delete(ctx, name)
}

func TestOneCallWithNoAnswerCostsNoCheckpoint(t *testing.T) {
	first := Attempt{"task", "first"}
	for lost := range int64(12) {
		synctest.Test(t, func(t *testing.T) {
			m := new(memory)
			dir, _ := resume(t, New(m), first.ID)
			var calls atomic.Int64
			saver := New(routed(func(ctx context.Context, name string) (Bucket, error) {
				if calls.Add(1) == lost+1 {
					_ = mono.Sleep(ctx, Silence)
					return nil, ErrSilent
				}
				if name == first.archive() {
					return m, mono.Sleep(ctx, 3*busySilence+time.Millisecond)
				}
				return m, nil
			}))
			saved := make(chan struct{})
			go func() {
				defer close(saved)
				if saver.SaveCheckpoint(t.Context(), first, dir, grant.MiB, nil) != nil {
					_ = saver.SaveCheckpoint(t.Context(), first, dir, grant.MiB, nil) // The next attempt shows what became of it.
				}
			}()
			if _, step := resume(t, New(m), "second"); step != "first" {
				t.Errorf("with call %d lost, the next attempt found %q", lost, step)
			}
			<-saved
		})
	}
}

func TestAMountThatGoesDuringARestoreIsNotTakenForNoCheckpoint(t *testing.T) {
	first, second := Attempt{"task", "first"}, Attempt{"task", "second"}
	for goes := range 7 {
		m, mountPoint := new(memory), new(memory)
		s := New(m)
		dir, _ := resume(t, s, first.ID)
		id, err := s.ID(t.Context())
		check(t, err, s.SaveCheckpoint(t.Context(), first, dir, grant.MiB, nil))
		calls := 0
		node := New(routed(func(context.Context, string) (Bucket, error) {
			if calls++; calls > goes {
				return mountPoint, nil
			}
			return m, nil
		}))
		node.Expect(link.StoreSeen{ID: id})
		dir = t.TempDir()
		if _, err := node.RestoreCheckpoint(t.Context(), second, dir, os.Getuid(), os.Getgid()); err != nil {
			continue
		}
		if step, _ := os.ReadFile(filepath.Join(dir, "step")); string(step) != "first" || s.holds(t.Context(), second) != nil {
			t.Errorf("the mount went after %d calls, and the attempt began at %q (%v)", goes, step, s.holds(t.Context(), second))
		}
	}
}

func TestOneSlowCallDoesNotCostTheNextAttemptItsMark(t *testing.T) {
	first, second := Attempt{"task", "first"}, Attempt{"task", "second"}
	for slow := range int64(8) {
		synctest.Test(t, func(t *testing.T) {
			m := new(memory)
			dir, _ := resume(t, New(m), first.ID)
			var calls atomic.Int64
			saver := New(routed(func(ctx context.Context, _ string) (Bucket, error) {
				if calls.Add(1) == slow+1 {
					return m, mono.Sleep(ctx, 2*busySilence)
				}
				return m, nil
			}))
			saved := make(chan error)
			go func() { saved <- saver.SaveCheckpoint(t.Context(), first, dir, grant.MiB, nil) }()
			next := New(m)
			resume(t, next, second.ID)
			if err := errors.Join(<-saved, next.holds(t.Context(), second)); err != nil {
				t.Errorf("with call %d slow: %v", slow, err)
			}
		})
	}
}

func TestANodeThatThawsInARestoreLeavesALaterAttemptItsMark(t *testing.T) {
	first, frozen, later := Attempt{"task", "first"}, Attempt{"task", "frozen"}, Attempt{"task", "later"}
	m := new(memory)
	s := New(m)
	dir, _ := resume(t, s, first.ID)
	check(t, s.SaveCheckpoint(t.Context(), first, dir, grant.MiB, nil))
	slow := New(routed(func(_ context.Context, name string) (Bucket, error) {
		if name == frozen.archive() {
			dir, _ = resume(t, s, later.ID)
		}
		return m, nil
	}))
	if _, err := slow.RestoreCheckpoint(t.Context(), frozen, t.TempDir(), os.Getuid(), os.Getgid()); err == nil {
		t.Error("the overtaken restore succeeded")
	}
	check(t, s.SaveCheckpoint(t.Context(), later, dir, grant.MiB, nil))
}

func TestNoMarkIsPutBackBesideACheckpointThatALaterAttemptSaved(t *testing.T) {
	s, first, later := New(new(memory)), Attempt{"task", "first"}, Attempt{"task", "later"}
	dir, _ := resume(t, s, later.ID)
	check(t, s.SaveCheckpoint(t.Context(), later, dir, grant.MiB, nil), s.KeepMark(t.Context(), first, "", func() bool { return true }))
	if s.holds(t.Context(), first) == nil {
		t.Error("the first attempt may save over it")
	}
}

func TestAnArchiveThatCannotBeReadIsNotBlamedOnTheNodesDisk(t *testing.T) {
	var archive bytes.Buffer
	check(t, tar.NewWriter(&archive).WriteHeader(&tar.Header{Name: "model", Size: 4 * headSize}))
	archive.Write(make([]byte, 2*headSize))
	root, err := os.OpenRoot(t.TempDir())
	check(t, err)
	defer root.Close()
	_, err = unpackFrom(root, io.MultiReader(&archive, iotest.ErrReader(syscall.EIO)), os.Getuid(), os.Getgid())
	if _, own := errors.AsType[OwnDiskError](err); own || !errors.Is(err, syscall.EIO) {
		t.Errorf("got %#v", err)
	}
}
