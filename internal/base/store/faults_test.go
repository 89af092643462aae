package store

import (
	"archive/tar"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"sublet.example/sublet/internal/base/knownbug"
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

func (to routed) List(ctx context.Context, dir string) ([]string, error) {
	b, err := to(ctx, dir)
	if err != nil {
		return nil, err
	}
	return b.List(ctx, dir)
}

func TestOneCallWithNoAnswerCostsNoCheckpoint(t *testing.T) {
	for lost := range int64(12) {
		synctest.Test(t, func(t *testing.T) {
			m := new(memory)
			first := begin(t, New(m), "first")
			var calls atomic.Int64
			saver := New(routed(func(ctx context.Context, name string) (Bucket, error) {
				if calls.Add(1) == lost+1 {
					_ = mono.Sleep(ctx, Silence)
					return nil, ErrSilent
				}
				if name == first.object(kindArchive) {
					return m, mono.Sleep(ctx, 3*giveUpAfter+time.Millisecond)
				}
				return m, nil
			}))
			saved := make(chan struct{})
			go func() {
				defer close(saved)
				if first.save(t, saver) != nil {
					_ = first.save(t, saver) // The next attempt shows what became of it.
				}
			}()
			if step := begin(t, New(m), "second").found; step != "first" {
				t.Errorf("with call %d lost, the next attempt found %q", lost, step)
			}
			<-saved
		})
	}
}

func TestAMountThatGoesIsTakenNeitherForNoCheckpointNorForASave(t *testing.T) {
	const calls = 14 // More than a restore and a save make.
	for goes := range calls {
		m, mountPoint := new(memory), new(memory)
		s := New(m)
		check(t, begin(t, s, "first").save(t, s))
		id, err := s.ID(t.Context())
		check(t, err)
		made := 0
		node := New(routed(func(context.Context, string) (Bucket, error) {
			if made++; made > goes {
				return mountPoint, nil
			}
			return m, nil
		}))
		node.Expect(link.StoreSeen{ID: id})
		second, err := tryToBegin(t, node, "second", "", new(atomic.Bool))
		if err == nil {
			if err := s.stillPending(t.Context(), second.Attempt); err != nil || second.found != "first" {
				t.Errorf("the mount went after %d calls, and the attempt began at %q (%v)", goes, second.found, err)
			}
			err = second.save(t, node)
		}
		if _, saved := m.objects.Load(second.object(kindArchive)); err == nil && !saved || errors.Is(err, ErrSuperseded) || err != nil && goes == calls-1 {
			t.Errorf("the mount went after %d calls, which gave %v", goes, err)
		}
	}
}

func TestOneSlowCallDoesNotCostTheNextAttemptItsSave(t *testing.T) {
	for slow := range int64(8) {
		synctest.Test(t, func(t *testing.T) {
			m := new(memory)
			first := begin(t, New(m), "first")
			var calls atomic.Int64
			saver := New(routed(func(ctx context.Context, _ string) (Bucket, error) {
				if calls.Add(1) == slow+1 {
					return m, mono.Sleep(ctx, 2*giveUpAfter)
				}
				return m, nil
			}))
			saved := make(chan error)
			go func() { saved <- first.save(t, saver) }()
			next := New(m)
			second := begin(t, next, "second")
			if err := errors.Join(<-saved, next.stillPending(t.Context(), second.Attempt)); err != nil || second.found != "first" {
				t.Errorf("with call %d slow, it began at %q: %v", slow, second.found, err)
			}
		})
	}
}

// torn is a bucket whose first listing has only the names that were there both before and after something happened.
type torn struct {
	*memory
	meanwhile func()
}

func (b torn) List(ctx context.Context, dir string) ([]string, error) {
	before, _ := b.memory.List(ctx, dir)
	b.meanwhile()
	after, err := b.memory.List(ctx, dir)
	return slices.DeleteFunc(after, func(name string) bool { return !slices.Contains(before, name) }), err
}

func TestASaveThatEndsDuringAListingIsNotMissed(t *testing.T) {
	m := new(memory)
	s := New(m)
	first := begin(t, s, "first")
	next := New(torn{m, sync.OnceFunc(func() { check(t, first.save(t, s)) })})
	if found := begin(t, next, "second").found; found != "first" {
		t.Errorf("it began at %q", found)
	}
}

func TestAnArchiveThatCannotBeReadIsNotBlamedOnTheNodesDisk(t *testing.T) {
	var archive bytes.Buffer
	check(t, tar.NewWriter(&archive).WriteHeader(&tar.Header{Name: "model", Size: 32 << 10}))
	archive.Write(make([]byte, 16<<10))
	err := unpackInto(Folder{Path: t.TempDir(), UID: os.Getuid(), GID: os.Getgid()}, io.MultiReader(&archive, iotest.ErrReader(syscall.EIO)))
	if _, own := errors.AsType[OwnDiskError](err); own || !errors.Is(err, syscall.EIO) {
		t.Errorf("got %#v", err)
	}
}

func TestAFolderThatWasReadFromAFailingDiskReplacesNoCheckpoint(t *testing.T) {
	s, failed := New(new(memory)), errors.New("the disk has failed a write")
	check(t, begin(t, s, "first").save(t, s))
	second := begin(t, s, "second")
	err := s.SaveCheckpoint(t.Context(), second.Attempt, second.dir, 1<<20, func() error { return failed })
	check(t, s.ReleaseCheckpoint(t.Context(), second.Attempt))
	if step := begin(t, s, "last").found; step != "first" || !errors.Is(err, failed) {
		t.Errorf("the save gave %v, and the checkpoint is that of %q", err, step)
	}
}

func TestAWriteThatTheStoreCarriesOutLateLeavesNothingOfADeletedTask(t *testing.T) {
	m, held := new(memory), new(memory)
	s := New(m)
	last := begin(t, s, "last")
	check(t, New(held).putPulse(t.Context(), last.Attempt), last.save(t, s), s.DeleteCheckpoint(t.Context(), "default", "task"))
	for name, content := range held.objects.Range {
		m.objects.Store(name, content)
	}
	var broken error
	if left := m.checkpoints(); len(left) > 0 {
		broken = fmt.Errorf("the store has %v", left)
	}
	knownbug.Shows(t, "late-write-outlives-checkpoint", `^the store has \[\S+\.last\.pending\]$`, broken)
}
