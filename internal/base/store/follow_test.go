package store

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// sharedFolder is a store that a node and its broker have mounted alike.
type sharedFolder struct {
	t      *testing.T
	path   string
	files  *memory
	node   *Store
	broker *Follower
	kept   string // By the ledger.
}

func newSharedFolder(t *testing.T) *sharedFolder {
	f := &sharedFolder{t: t, path: filepath.Join(t.TempDir(), "store"), files: new(memory)}
	f.restart()
	check(t, os.Mkdir(f.path, 0o700), f.settle())
	return f
}

func (f *sharedFolder) restart() {
	f.node, f.broker = NewMounted(f.files, f.path), NewMounted(f.files, f.path).Follow()
}

// settle returns what the node's check says once it and the broker have had time to agree.
func (f *sharedFolder) settle() (checked error) {
	for range 3 {
		seen, err := f.broker.Look(f.t.Context(), f.kept)
		if f.kept = cmp.Or(f.kept, seen.ID); err != nil {
			seen.ID = f.kept
		}
		f.node.Expect(seen)
		checked = f.node.Check(f.t.Context())
	}
	return checked
}

// unmount leaves an empty folder at the path.
func (f *sharedFolder) unmount() {
	f.files.objects.Clear()
	check(f.t, os.Rename(f.path, f.path+".away"), os.Mkdir(f.path, 0o700))
}

func TestAFolderWhoseIDHasExpiredGetsItBack(t *testing.T) {
	f := newSharedFolder(t)
	for range 2 {
		f.files.objects.Clear()
		check(t, f.settle())
		f.restart() // The ledger, which may be from a backup, is all that knows the id now.
		check(t, f.settle())
	}
}

func TestAMountThatFailsForTheBrokerTooIsNoNewStore(t *testing.T) {
	f := newSharedFolder(t)
	if f.unmount(); f.settle() == nil {
		t.Error("the mount point passes for the store")
	}
	if f.restart(); f.settle() == nil {
		t.Error("after a restart of both, the mount point passes for the store")
	}
}

func TestAFolderThatIsGivenTheIDReplacesTheStore(t *testing.T) {
	f := newSharedFolder(t)
	f.unmount()
	check(t, f.node.putBytes(t.Context(), idName, []byte(f.kept+"\r\n")), f.settle())
}

func TestAMountThatHangsTiesUpOneLook(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, back := newSharedFolder(t), make(chan struct{})
		var calls atomic.Int64
		f.broker.osStat = func(path string) (fs.FileInfo, error) {
			if calls.Add(1) == 1 {
				path = filepath.Dir(path) // What was mounted then.
			}
			<-back
			return os.Stat(path)
		}
		for range 10 {
			if _, err := f.broker.Look(t.Context(), f.kept); err == nil {
				t.Error("a folder that does not answer passes")
			}
		}
		if calls.Load() != 1 {
			t.Errorf("%d calls hang", calls.Load())
		}
		close(back)
		synctest.Wait()
		_, err := f.broker.Look(t.Context(), f.kept)
		check(t, err)
	})
}
