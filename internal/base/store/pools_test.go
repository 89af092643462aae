package store

import (
	"os"
	"path/filepath"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/link"
)

// beginIn is begin in a pool, and fails unless the attempt starts at the given step. With no pool, it writes what a node of 0.4.0 would.
func beginIn(t *testing.T, s *Store, pool string, id container.ID, want string) running {
	t.Helper()
	r := running{Attempt: Attempt{Pool: pool, Key: "task", ID: id, Lapsed: func() bool { return false }}, dir: t.TempDir()}
	restored, err := s.RestoreCheckpoint(t.Context(), r.Attempt, "", Folder{Path: r.dir, UID: os.Getuid(), GID: os.Getgid()})
	if step, _ := os.ReadFile(filepath.Join(r.dir, "step")); string(step) != want {
		t.Fatalf("%s began at %q, not %q: %v", id, step, want, err)
	}
	r.Generation = restored.Generation
	check(t, err, os.WriteFile(filepath.Join(r.dir, "step"), []byte(id), 0o600))
	return r
}

func TestTwoPoolsThatUseOneKeyHaveACheckpointEach(t *testing.T) {
	m := new(memory)
	s := New(m)
	red, blue := beginIn(t, s, "red", "red-1", ""), beginIn(t, s, "blue", "blue-1", "")
	check(t, blue.save(t, s), red.save(t, s))
	check(t, beginIn(t, s, "red", "red-2", "red-1").save(t, s))
	check(t, s.DiscardCheckpoint(t.Context(), beginIn(t, s, "blue", "blue-2", "blue-1").Attempt))
	check(t, s.DeleteCheckpoint(t.Context(), "blue", "task"), s.DeleteCheckpoint(t.Context(), unclaimedPool, "task"))
	if has, shared, err := s.HasCheckpoint(t.Context(), "blue", "task"); has || !shared || err != nil {
		t.Errorf("blue has one: %v; another pool has: %v; %v", has, shared, err)
	}
	check(t, beginIn(t, s, "red", "red-3", "red-2").save(t, s), s.DeleteCheckpoint(t.Context(), "red", "task"))
	if left := m.checkpoints(); len(left) > 0 {
		t.Errorf("the store has %v", left)
	}
}

func TestACheckpointOfTheFourthReleaseIsThatOfItsOutputsPool(t *testing.T) {
	s := New(new(memory))
	check(t, beginIn(t, s, "", "old", "").save(t, s), s.PutOutput(t.Context(), "old", "red", []link.LogPart{{}}))
	check(t, beginIn(t, s, unclaimedPool, "other", "").save(t, s), s.DeleteCheckpoint(t.Context(), unclaimedPool, "task"))
	check(t, beginIn(t, s, "red", "new", "old").save(t, s))
	check(t, beginIn(t, s, "", "old-again", "new").save(t, s))
	beginIn(t, s, "red", "last", "old-again") // Though that one has no output.
}

func TestThePoolOfACheckpointOfTheFifthReleaseIsKnown(t *testing.T) {
	s := New(new(memory))
	for _, name := range []string{"7.a.b.tar", "7.a.b.within-b1f51a511f1da0cd348b8f8598db32e6", ".7.a.b.tar123"} {
		check(t, s.putBytes(t.Context(), savesDir("task")+"/"+name, []byte("red")))
	}
	for pool, want := range map[string]bool{"red": true, unclaimedPool: false} {
		if has, shared, err := s.HasCheckpoint(t.Context(), pool, "task"); has != want || shared == want || err != nil {
			t.Errorf("%s has one: %v; another pool has: %v; %v", pool, has, shared, err)
		}
	}
}
