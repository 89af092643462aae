package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/container"
)

// freezing is a node's view of a bucket. One of its calls has been sent whole, and arrives only after something else has happened.
type freezing struct {
	Bucket
	at        int64
	calls     atomic.Int64
	meanwhile func()
}

func (f *freezing) arrive() {
	if f.calls.Add(1) == f.at+1 {
		f.meanwhile()
	}
}

func (f *freezing) Put(ctx context.Context, name string, r io.Reader, size int64) error {
	sent, err := io.ReadAll(r)
	if err != nil {
		return err
	}
	f.arrive()
	return f.Bucket.Put(ctx, name, bytes.NewReader(sent), size)
}

func (f *freezing) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	r, err := f.Bucket.Get(ctx, name, offset, length)
	f.arrive() // It is the answer that is late.
	return r, err
}

func (f *freezing) List(ctx context.Context, dir string) ([]string, error) {
	names, err := f.Bucket.List(ctx, dir)
	f.arrive()
	return names, err
}

func (f *freezing) Delete(ctx context.Context, name string) error {
	f.arrive()
	return f.Bucket.Delete(ctx, name)
}

// atEachCall tells a story again and again, with the node frozen in its first call, then in its second, and so on.
func atEachCall(t *testing.T, story func(t *testing.T, m *memory, frozen *freezing)) {
	t.Helper()
	for at, reached := int64(0), true; reached; at++ {
		t.Run(fmt.Sprint("call ", at), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := new(memory)
				frozen := &freezing{Bucket: m, at: at}
				defer func() { reached = frozen.calls.Load() > at+1 }()
				story(t, m, frozen)
			})
		})
	}
}

// lastWork has each way in which an attempt ends.
var lastWork = map[string]func(*testing.T, *Store, running) error{
	"save":    func(t *testing.T, s *Store, r running) error { return r.save(t, s) },
	"release": func(t *testing.T, s *Store, r running) error { return s.ReleaseCheckpoint(t.Context(), r.Attempt) },
	"discard": func(t *testing.T, s *Store, r running) error { return s.DiscardCheckpoint(t.Context(), r.Attempt) },
}

// The bucket is like an S3 server that ignores conditions. The lease has not lapsed if only the way to the store was cut.
func TestNoLateCallOfAnAttemptHarmsALaterOnesCheckpoint(t *testing.T) {
	for what, finish := range lastWork {
		for _, lapses := range []bool{false, true} {
			for _, laterRuns := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, lapses %v, still runs %v", what, lapses, laterRuns), func(t *testing.T) {
					atEachCall(t, func(t *testing.T, m *memory, frozen *freezing) {
						s := impatient(m)
						check(t, begin(t, s, "first").save(t, s))
						old := begin(t, s, "frozen")
						var later running
						frozen.meanwhile = func() {
							old.lapsed.Store(lapses)
							if later = begin(t, s, "later"); !laterRuns {
								check(t, later.save(t, s))
							}
						}
						err := finish(t, New(frozen), old)
						if laterRuns {
							check(t, later.save(t, s))
						}
						if step := begin(t, s, "last").found; step != "later" {
							t.Errorf("it gave %v, and the checkpoint is that of %q", err, step)
						}
					})
				})
			}
		}
	}
}

// A node starts no container whose lease has lapsed, and so releases the checkpoint if the restore succeeds.
func TestANodeThatThawsInARestoreHarmsNoLaterAttempt(t *testing.T) {
	for _, before := range []string{"", "first"} {
		atEachCall(t, func(t *testing.T, m *memory, frozen *freezing) {
			s, lapsed := impatient(m), new(atomic.Bool)
			check(t, s.Check(t.Context()))
			if before != "" {
				check(t, begin(t, s, container.ID(before)).save(t, s))
			}
			var later running
			frozen.meanwhile = func() {
				lapsed.Store(true)
				later = begin(t, s, "later")
			}
			if thawed, err := tryToBegin(t, New(frozen), "frozen", "", lapsed); err == nil {
				_ = s.ReleaseCheckpoint(t.Context(), thawed.Attempt) // It is superseded if the later one gave up waiting for it.
			}
			check(t, s.stillPending(t.Context(), later.Attempt), later.save(t, s))
			if step := begin(t, s, "last").found; later.found != before || step != "later" {
				t.Errorf("the later attempt began at %q, and the last at %q", later.found, step)
			}
		})
	}
}

func TestARestoreWhoseLeaseHasLapsedGivesUpNoRunningAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, lapsed := New(new(memory)), new(atomic.Bool)
		check(t, begin(t, s, "first").save(t, s))
		live := begin(t, s, "live")
		lapsed.Store(true)
		if _, err := tryToBegin(t, s, "thawed", "", lapsed); !errors.Is(err, ErrSuperseded) {
			t.Errorf("its restore gave %v", err)
		}
		check(t, s.stillPending(t.Context(), live.Attempt))
	})
}

func TestTheAttemptThatIsNamedIsAwaitedThoughTheStoreWasEmptiedJustBeforeItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := new(memory)
		s := New(m)
		check(t, begin(t, s, "first").save(t, s))
		live := begin(t, s, "live")
		m.objects.Clear()
		saved := make(chan error)
		time.AfterFunc(giveUpAfter/2, func() { saved <- live.save(t, s) })
		if step := beginAfter(t, s, "next", live.ID).found; step != "live" {
			t.Errorf("the next attempt began at %q", step)
		}
		check(t, <-saved)
	})
}

func TestAnAttemptThatBeganInAnEmptiedStoreStillOutranksTheOneBefore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := new(memory)
		s := New(m)
		check(t, begin(t, s, "first").save(t, s))
		slow := begin(t, s, "slow")
		m.objects.Clear()
		time.Sleep(time.Second)
		next := begin(t, s, "next")
		check(t, slow.save(t, s), next.save(t, s))
		if step := begin(t, s, "last").found; step != "next" {
			t.Errorf("the checkpoint is that of %q", step)
		}
	})
}

func TestOnlyARunningAttemptGetsItsPendingObjectBack(t *testing.T) {
	for _, lapsed := range []bool{false, true} {
		m := new(memory)
		s := New(m)
		r := begin(t, s, "running")
		m.objects.Clear()
		r.lapsed.Store(lapsed)
		err := s.KeepPending(t.Context(), r.Attempt)
		if _, back := m.objects.Load(r.object(kindPending)); back == lapsed {
			t.Errorf("lapsed %v: it gave %v, and left %v", lapsed, err, m.checkpoints())
		}
	}
}

func TestNoAttemptWaitsForOneThatIsOver(t *testing.T) {
	for what, finish := range lastWork {
		synctest.Test(t, func(t *testing.T) {
			s := New(new(memory))
			begin(t, s, "lost")
			second := begin(t, s, "second") // It waits in vain.
			check(t, finish(t, s, second))
			after := second.ID
			if what == "discard" { // The end of a success announces no save.
				after = ""
			}
			began := time.Now()
			if beginAfter(t, s, "third", after); time.Since(began) > 0 {
				t.Errorf("after a %s, the next attempt waited for %v", what, time.Since(began))
			}
		})
	}
}

func TestASaveLeavesOnlyItsOwnArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := new(memory)
		s := New(m)
		check(t, begin(t, s, "first").save(t, s), s.ReleaseCheckpoint(t.Context(), begin(t, s, "released").Attempt))
		cutOff, last := begin(t, s, "cut-off"), begin(t, s, "last")
		check(t, last.save(t, s))
		if err := cutOff.save(t, s); !errors.Is(err, ErrSuperseded) {
			t.Errorf("a late save gave %v", err)
		}
		if left := m.checkpoints(); !slices.Equal(left, []string{last.object(kindArchive)}) {
			t.Errorf("the store has %v", left)
		}
	})
}

func TestADeletionWaitsForTheLastSaveAndLeavesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := new(memory)
		s := New(m)
		check(t, begin(t, s, "first").save(t, s))
		last, saved := begin(t, s, "last"), make(chan error)
		m.midway = func(name string) {
			if name == last.object(kindArchive) {
				time.Sleep(3 * giveUpAfter)
			}
		}
		go func() { saved <- last.save(t, s) }()
		before, _, unread := s.HasCheckpoint(t.Context(), "default", "task")
		check(t, unread, s.DeleteCheckpoint(t.Context(), "default", "task"), <-saved)
		after, _, err := s.HasCheckpoint(t.Context(), "default", "task")
		if left := m.checkpoints(); !before || after || err != nil || len(left) > 0 {
			t.Errorf("it was found before: %v, and after: %v, %v; the store has %v", before, after, err, left)
		}
	})
}

func TestABeatThatArrivesAfterADeletionLeavesNothing(t *testing.T) {
	m := new(memory)
	s := New(m)
	last := begin(t, s, "last")
	m.read = func(name string) {
		if _, saved := m.objects.Load(last.object(kindArchive)); saved && name == idName {
			m.read = nil
			check(t, s.DeleteCheckpoint(t.Context(), "default", "task"), s.putPulse(t.Context(), last.Attempt))
		}
	}
	if check(t, last.save(t, s)); len(m.checkpoints()) > 0 {
		t.Errorf("the store has %v", m.checkpoints())
	}
}

func TestANodeThatComesBackStoresNothingForATaskThatWasDeleted(t *testing.T) {
	for _, midway := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			m := new(memory)
			s := impatient(m)
			lost := begin(t, s, "lost")
			forget := func() {
				lost.lapsed.Store(true)
				check(t, s.DeleteCheckpoint(t.Context(), "default", "task"))
			}
			m.midway = func(name string) {
				if name == lost.object(kindArchive) {
					forget()
				}
			}
			if !midway {
				forget()
			}
			if err := lost.save(t, s); !errors.Is(err, ErrSuperseded) || len(m.checkpoints()) > 0 {
				t.Errorf("midway %v: its save gave %v, and the store has %v", midway, err, m.checkpoints())
			}
		})
	}
}
