package server

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"sublet.example/sublet/internal/batch/queue"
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

// inUse is copyOf for a sample from before 0.5.0, with the file that it would have had that release run it.
func inUse(t *testing.T, sample string) string {
	dir := copyOf(t, sample)
	must(0, new(origin).settle(filepath.Join(dir, originFile), 0))
	return dir
}

// Nothing can show what such a queue lacks: the disk is that of a scheduler which lost power.
func TestADiskThatIsPutBackKeepsItsTasksAndGivesNoLostIDAgain(t *testing.T) {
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
	next := s.add("", queuetest.JobSpec()(2))
	if task, err := s.Get(t.Context(), anyone, lost); !errors.Is(err, queue.ErrNotFound) || next <= lost {
		t.Errorf("the lost task %d is %+v (%v), and the next is %d", lost, task, err, next)
	}
}

func TestABackupFromBeforeOriginsInAnEmptiedFolderRaisesTheAlarm(t *testing.T) {
	ca, dir := pkitest.New(t), copyOf(t, "testdata/0.4.0-abandoned")
	early := must(New(loneOptions(ca, dir))) // A start that stores nothing must not use the alarm up.
	must(0, early.close())
	s := alone(t, ca, dir, false)
	if s.add("", queuetest.JobSpec()(0)); !s.raisesAlarm() {
		t.Error("there is no alarm")
	}
	s.stop()
	if s := alone(t, ca, dir, false); s.replica.origin.doubts(s.replica.head.Load().GetSequence()) {
		t.Error("it counts as restored at every start")
	}
}
