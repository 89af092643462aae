//go:build linux

package output

import (
	"cmp"
	"errors"
	"testing"

	"sublet.example/sublet/grant"
)

// A refused copy keeps the disk from running short, so nothing else would drop them.
func TestOldLogsMakeRoomForACopyUnlessTheyAreOwed(t *testing.T) {
	s, err := OpenLogs(t.TempDir(), grant.KiB, grant.GiB)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	text := make([]byte, 2*grant.KiB)
	if err := cmp.Or(s.Begin("old").Put(text), s.Begin("owed").Put(text)); err != nil {
		t.Fatal(err)
	}
	s.Retire("old", 0)
	s.Retire("owed", OwedFor)
	fits := s.fitsIn(func() (grant.Bytes, error) {
		if exists(s.folder("old")) {
			return 0, nil
		}
		return grant.GiB, nil
	})
	if err := fits(int64(grant.MiB)); err != nil {
		t.Errorf("a copy that fits in the room of an old log: %v", err)
	}
	if err := fits(int64(grant.GiB)); !errors.Is(err, ErrNoRoom) || !exists(s.folder("owed")) {
		t.Errorf("a copy that does not fit gave %v, and the owed log is there: %v", err, exists(s.folder("owed")))
	}
}
