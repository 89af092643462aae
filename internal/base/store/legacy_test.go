package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

// saveAs030 leaves an archive where that release would.
func saveAs030(t *testing.T, s *Store, step string) {
	t.Helper()
	dir := t.TempDir()
	check(t, os.WriteFile(filepath.Join(dir, "step"), []byte(step), 0o600), s.putFolder(t.Context(), legacyArchive("task"), dir, grant.MiB, sound))
}

// beginAs030 takes the mark as that release would, and returns the attempt as a newer agent adopts it.
func beginAs030(t *testing.T, m *memory, id container.ID) running {
	r := running{Attempt: Attempt{Key: "task", ID: id, Lapsed: func() bool { return false }}, dir: t.TempDir()}
	m.objects.Store(legacyMark("task"), []byte(id+" TQ5PZ2MCKBE7LXN4RVJ6HWDY3A "))
	check(t, os.WriteFile(filepath.Join(r.dir, "step"), []byte(id), 0o600))
	return r
}

// restoreAs030 reads only the shared archive. That release's unpack fails where this one's does.
func restoreAs030(t *testing.T, m *memory) (step string, _ error) {
	archive, found := m.objects.Load(legacyArchive("task"))
	if !found {
		return "", nil
	}
	dir := t.TempDir()
	err := unpackInto(Folder{Path: dir, UID: os.Getuid(), GID: os.Getgid()}, bytes.NewReader(archive.([]byte)))
	text, _ := os.ReadFile(filepath.Join(dir, "step"))
	return string(text), err
}

func TestAnOlderNodeFailsOnAKeyThatHasMovedOn(t *testing.T) {
	for _, before := range []string{"", "old"} {
		m := new(memory)
		s := New(m)
		if before != "" {
			saveAs030(t, s, before)
		}
		found := begin(t, s, "new").found
		step, err := restoreAs030(t, m)
		if _, own := errors.AsType[OwnDiskError](err); found != before || err == nil || own || !strings.Contains(err.Error(), "0.4.0 or later") {
			t.Errorf("a newer node began at %q, and then an older one at %q: %v", found, step, err)
		}
	}
}

func TestAnOldArchiveOutlivesANodeThatDiesWhileItTakesItOver(t *testing.T) {
	for _, next := range []string{"a newer node", "an older node first"} {
		t.Run(next, func(t *testing.T) {
			atEachCall(t, func(t *testing.T, m *memory, frozen *freezing) {
				s, want := impatient(m), "old"
				saveAs030(t, s, want)
				var last running
				frozen.meanwhile = func() {
					if step, err := restoreAs030(t, m); err == nil && step != want {
						t.Errorf("an older node would begin at %q", step)
					} else if err == nil && next != "a newer node" {
						want = "old again"
						saveAs030(t, s, want)
					}
					last = begin(t, s, "last")
				}
				_, _ = tryToBegin(t, New(frozen), "dies", "", new(atomic.Bool))
				if last.found != want {
					t.Errorf("the last attempt began at %q, not %q", last.found, want)
				}
			})
		})
	}
}

func TestASaveOfAContainerThat030BeganIsAwaitedAndCanBeReadByEither(t *testing.T) {
	for _, after := range []container.ID{"", "adopted"} {
		synctest.Test(t, func(t *testing.T) {
			m := new(memory)
			s, adopted, saved := New(m), beginAs030(t, m, "adopted"), make(chan time.Time, 1)
			m.midway = func(name string) {
				if name == legacyArchive("task") && len(saved) == 0 {
					time.Sleep(3 * giveUpAfter)
					saved <- time.Now()
				}
			}
			go func() {
				err := adopted.save(t, s)
				if step, unread := restoreAs030(t, m); errors.Join(err, unread) != nil || step != "adopted" {
					t.Errorf("an older node would begin at %q: %v, %v", step, err, unread)
				}
			}()
			time.Sleep(time.Millisecond) // The two then never act at the same instant.
			step := beginAfter(t, s, "next", after).found
			if late := time.Since(<-saved); step != "adopted" || late > time.Second {
				t.Errorf("the next attempt began at %q, %v after the save", step, late)
			}
		})
	}
}

func TestAnOlderNodeThatWasGivenUpCanSaveNoMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := new(memory)
		s, lost := New(m), beginAs030(t, m, "lost")
		begin(t, s, "next")
		err := lost.save(t, s)
		if _, unread := restoreAs030(t, m); !errors.Is(err, ErrSuperseded) || unread == nil {
			t.Errorf("its save gave %v, and an older node's restore then %v", err, unread)
		}
	})
}

func TestADeletionRemovesWhatOlderNodesLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := new(memory)
		s := New(m)
		saveAs030(t, s, "old")
		check(t, s.beat(t.Context(), beginAs030(t, m, "lost").Attempt))
		has, _, err := s.HasCheckpoint(t.Context(), "default", "task")
		if check(t, err, s.DeleteCheckpoint(t.Context(), "default", "task")); !has || len(m.checkpoints()) > 0 {
			t.Errorf("it was found: %v, and the store has %v", has, m.checkpoints())
		}
	})
}
