package server

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/pki/pkitest"
)

// snapshotDisk returns what gives a folder's files their present content again. Each keeps its inode, as on a disk that is put back.
func snapshotDisk(t *testing.T, dir string) (putBack func()) {
	snapshot := copyOf(t, dir)
	eachFile := func(root string, do func(name string) error) {
		must(0, fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			return do(name)
		}))
	}
	origin := filepath.Join(t.TempDir(), originFile) // Each start replaces that file, so a second name keeps its inode.
	must(0, os.Link(filepath.Join(dir, originFile), origin))
	return func() {
		must(0, os.Rename(origin, filepath.Join(dir, originFile)))
		eachFile(dir, func(name string) error {
			if _, err := os.Stat(filepath.Join(snapshot, name)); !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			return os.Remove(filepath.Join(dir, name))
		})
		eachFile(snapshot, func(name string) error {
			return os.WriteFile(filepath.Join(dir, name), must(os.ReadFile(filepath.Join(snapshot, name))), 0o600)
		})
	}
}

func TestADiskThatIsPutBackRaisesTheAlarmThoughNoBrokerKnewOfWhatItLacks(t *testing.T) {
	ca, dir := pkitest.New(t), t.TempDir()
	s := alone(t, ca, dir, false)
	kept := s.add("", queuetest.JobSpec()(0))
	s.stop()
	putBack := snapshotDisk(t, dir)
	s = alone(t, ca, dir, false)
	lost := s.add("", queuetest.JobSpec()(1))
	s.stop()
	putBack()

	s = alone(t, ca, dir, false)
	must(s.Get(t.Context(), anyone, kept))
	if task, err := s.Get(t.Context(), anyone, lost); err == nil {
		t.Fatalf("the disk was not put back: it has %+v", task)
	}
	var broken error
	if s.add("", queuetest.JobSpec()(2)); !s.raisesAlarm() {
		broken = errors.New("a task is gone, with no alarm")
	}
	knownbug.Shows(t, "queue-disk-put-back-unseen", "with no alarm", broken)
}
