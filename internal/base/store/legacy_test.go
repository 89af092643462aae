package store

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"sublet.example/sublet/grant"
)

// saveAs030 leaves an archive where that release would.
func saveAs030(t *testing.T, s *Store, step string) {
	t.Helper()
	dir := t.TempDir()
	check(t, os.WriteFile(filepath.Join(dir, "step"), []byte(step), 0o600), s.putFolder(t.Context(), legacyArchive("task"), dir, grant.MiB, sound))
}

func TestAnOldArchiveOutlivesANodeThatDiesWhileItTakesItOver(t *testing.T) {
	atEachCall(t, func(t *testing.T, m *memory, frozen *freezing) {
		s := impatient(m)
		saveAs030(t, s, "old")
		var last running
		frozen.meanwhile = func() { last = begin(t, s, "last") }
		_, _ = tryToBegin(t, New(frozen), "dies", "", new(atomic.Bool))
		if last.found != "old" {
			t.Errorf("the last attempt began at %q", last.found)
		}
	})
}

func TestTheStubOfAnEarlierReleaseIsNoCheckpoint(t *testing.T) {
	m := new(memory)
	m.objects.Store(legacyArchive("task"), stub)
	if first := begin(t, New(m), "first"); first.found != "" {
		t.Errorf("it began at %q", first.found)
	}
}

func TestTheSaveOfAContainerThat030BeganReplacesTheSharedArchive(t *testing.T) {
	s := New(new(memory))
	saveAs030(t, s, "old")
	adopted := running{Attempt: Attempt{Key: "task", ID: "adopted", Generation: 1, Lapsed: func() bool { return false }}, dir: t.TempDir()}
	check(t, os.WriteFile(filepath.Join(adopted.dir, "step"), []byte("adopted"), 0o600), s.KeepPending(t.Context(), adopted.Attempt), adopted.save(t, s))
	if step := begin(t, s, "next").found; step != "adopted" {
		t.Errorf("the next attempt began at %q", step)
	}
}

func TestADeletionRemovesWhatOlderNodesLeft(t *testing.T) {
	m := new(memory)
	s := New(m)
	saveAs030(t, s, "old")
	m.objects.Store(legacyMark("task"), []byte("lost TQ5PZ2MCKBE7LXN4RVJ6HWDY3A "))
	m.objects.Store(legacyPulse("task"), []byte("beat"))
	has, _, err := s.HasCheckpoint(t.Context(), "default", "task")
	if check(t, err, s.DeleteCheckpoint(t.Context(), "default", "task")); !has || len(m.checkpoints()) > 0 {
		t.Errorf("it was found: %v, and the store has %v", has, m.checkpoints())
	}
}
