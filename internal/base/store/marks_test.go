package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/knownbug"
)

// delaying is a Bucket whose first change of one object is sent at once, and arrives only after something else has happened.
type delaying struct {
	Bucket
	name      string
	meanwhile func()
}

func (d *delaying) arrive(name string) {
	if name == d.name {
		d.name = ""
		d.meanwhile()
	}
}

func (d *delaying) Put(ctx context.Context, name string, r io.Reader, size int64) error {
	sent, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	d.arrive(name)
	return d.Bucket.Put(ctx, name, bytes.NewReader(sent), size)
}

func (d *delaying) Delete(ctx context.Context, name string) error {
	d.arrive(name)
	return d.Bucket.Delete(ctx, name)
}

// running is an attempt that has begun, and left its id as the step.
type running struct {
	Attempt
	dir  string
	from Origin
}

func begin(t *testing.T, s *Store, id container.ID) running {
	t.Helper()
	r := running{Attempt: Attempt{"task", id}, dir: t.TempDir()}
	var err error
	r.from, err = s.RestoreCheckpoint(t.Context(), r.Attempt, r.dir, os.Getuid(), os.Getgid())
	check(t, err, os.WriteFile(filepath.Join(r.dir, "step"), []byte(id), 0o600))
	return r
}

func (r running) save(t *testing.T, s *Store) error {
	return s.SaveCheckpoint(t.Context(), r.Attempt, r.dir, grant.MiB, nil)
}

func (r running) keepMark(t *testing.T, s *Store) error {
	return s.KeepMark(t.Context(), r.Attempt, r.from, func() bool { return true })
}

// Each of these starts the attempt "live", and then costs it its mark.
var markFaults = map[string]func(t *testing.T, m *memory) running{
	"a removal": func(t *testing.T, m *memory) running {
		live := begin(t, New(m), "live")
		m.objects.Delete(live.busy())
		return live
	},
	"a late write": func(t *testing.T, m *memory) (live running) {
		begin(t, New(&delaying{m, Attempt{Key: "task"}.busy(), func() { live = begin(t, New(m), "live") }}), "frozen")
		return live
	},
	"a late delete": func(t *testing.T, m *memory) (live running) {
		frozen := begin(t, New(m), "frozen")
		later := New(m)
		later.busySilence = busyBeat / 2 // The other node stands still, and so does its pulse.
		check(t, frozen.save(t, New(&delaying{m, frozen.busy(), func() { live = begin(t, later, "live") }})))
		return live
	},
}

// afterFault returns an error unless the attempt after the live one starts from what that saved.
func afterFault(t *testing.T, fault string, looked bool) (broken error) {
	synctest.Test(t, func(t *testing.T) {
		m := new(memory)
		s := New(m)
		check(t, begin(t, s, "first").save(t, s))
		live := markFaults[fault](t, m)
		if looked {
			check(t, live.keepMark(t, s))
		}
		err := live.save(t, s)
		if _, step := resume(t, s, "last"); step != "live" {
			broken = fmt.Errorf("after %s the checkpoint is that of %q, and the save gave: %w", fault, step, err)
		}
	})
	return broken
}

func TestARunningAttemptGetsItsMarkBack(t *testing.T) {
	for fault := range markFaults {
		if err := afterFault(t, fault, true); err != nil {
			t.Error(err)
		}
	}
}

func TestAnAttemptThatLosesItsMarkJustBeforeItsEndStillSaves(t *testing.T) {
	for fault := range markFaults {
		knownbug.Shows(t, "checkpoint-mark-lost-late", ErrSuperseded.Error(), afterFault(t, fault, false))
	}
}

func TestNoMarkIsTakenFromAnAttemptThatWaitedForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(new(memory))
		first := begin(t, s, "first")
		second := begin(t, s, "second")
		check(t, first.keepMark(t, s), second.save(t, s))
	})
}

func TestNoMarkIsPutBackBesideACheckpointWhoseFirstFilesAreUnchanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(new(memory))
		save := func(r running) error { // Files in a folder come after those beside it.
			deep, always := filepath.Join(r.dir, "deep"), time.Unix(1, 0)
			return cmp.Or(os.Rename(filepath.Join(r.dir, "step"), filepath.Join(deep, "step")), os.Chtimes(deep, always, always), r.save(t, s))
		}
		first := begin(t, s, "first")
		check(t, os.Mkdir(filepath.Join(first.dir, "deep"), 0o700), os.WriteFile(filepath.Join(first.dir, "model"), make([]byte, 4*headSize), 0o600), save(first))
		stale := begin(t, s, "stale")
		check(t, save(begin(t, s, "later")), stale.keepMark(t, s))
		if err := stale.save(t, s); !errors.Is(err, ErrSuperseded) {
			t.Errorf("the stale attempt's save gave %v", err)
		}
	})
}

// This bucket is like an S3 server that ignores conditions.
func TestASaveWhoseLastByteArrivesLateLeavesANewerCheckpointAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := new(memory)
		frozen, later := begin(t, New(m), "frozen"), New(m)
		later.busySilence = busyBeat / 2
		_ = frozen.save(t, New(&delaying{m, frozen.archive(), func() { check(t, begin(t, later, "later").save(t, later)) }})) // The last attempt shows what became of it.
		var broken error
		if _, step := resume(t, later, "last"); step != "later" {
			broken = fmt.Errorf("the checkpoint is that of %q", step)
		}
		knownbug.Shows(t, "checkpoint-overtaken-in-s3", `"frozen"`, broken)
	})
}

func TestAFolderThatWasReadFromAFailingDiskReplacesNoCheckpoint(t *testing.T) {
	s, failed := New(new(memory)), errors.New("the disk has failed a write")
	check(t, begin(t, s, "first").save(t, s))
	second := begin(t, s, "second")
	err := s.SaveCheckpoint(t.Context(), second.Attempt, second.dir, grant.MiB, func() error { return failed })
	check(t, s.ReleaseCheckpoint(t.Context(), second.Attempt))
	if _, step := resume(t, s, "last"); step != "first" || !errors.Is(err, failed) {
		t.Errorf("the save gave %v, and the checkpoint is that of %q", err, step)
	}
}
