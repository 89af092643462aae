//go:build linux

package output

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"sublet.example/sublet/internal/base/store"
)

// releases is a Store that counts those, and takes no other call.
type releases struct {
	Store
	count int
}

func (r *releases) ReleaseCheckpoint(context.Context, store.Attempt) error {
	r.count++
	return nil
}

func TestAFolderThatCantBeReadIsNotTakenForSaved(t *testing.T) {
	s, dir := new(releases), filepath.Join(t.TempDir(), "loop")
	if err := os.Symlink(dir, dir); err != nil {
		t.Fatal(err)
	}
	err := Checkpoint{Store: s, Dir: dir}.Save(Saving{Judge: func() (bool, func() error) { return false, nil }})
	if err != nil || s.count != 1 {
		t.Errorf("it gave %v, and told the store %d times", err, s.count)
	}
}
