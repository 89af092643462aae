//go:build linux

package runner

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"sublet.example/sublet/container"
)

// A container's record and exit code are in memory, and its results are on a disk, which may have been replaced or put
// back since it began. A copy has other inodes. A snapshot has the same ones, but lacks what came after it: the end of the
// log, the latest stamp, or the file that the waiter makes at the exit.

var (
	errOtherDisk = errors.New("the node's disk has lost some of what it wrote")
	otherDisk    = container.End{Reason: container.NodeFault, Detail: errOtherDisk.Error()}
)

// These are in scratch space, out of the command's sight.
const (
	exitedFile = "exited"
	stampFile  = "stamp" // Its length counts the stamps, as does that of its twin in the run folder.
)

type inode struct{ Device, Number uint64 }

func inodeOf(path string) (inode, error) {
	info, err := os.Stat(path)
	if err != nil {
		return inode{}, err
	}
	stat := info.Sys().(*syscall.Stat_t)
	return inode{uint64(stat.Dev), stat.Ino}, nil //nolint:unconvert // Its type depends on the architecture.
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// makeScratch notes in the task's record which folder its scratch space is.
func (r *Runner) makeScratch(t *task) (err error) {
	dir := r.cfg.scratch(t.record.ID)
	if err = os.MkdirAll(dir, 0o755); err == nil {
		t.record.Scratch, err = inodeOf(dir)
	}
	return NodeFault(err)
}

// checkScratch fails if a task's scratch space is not as the task left it.
func (r *Runner) checkScratch(t *task) error {
	dir, exited := r.cfg.scratch(t.record.ID), t.folder.evidence().end().Reason == container.Exited
	if stamps := length(t.folder.path(stampFile)); length(filepath.Join(dir, stampFile)) < stamps {
		return errOtherDisk
	}
	now, err := inodeOf(dir)
	sound := err == nil && now == t.record.Scratch && (!exited || exists(filepath.Join(dir, exitedFile)))
	if t.record.Scratch == (inode{}) { // It never began, or began under 0.1, which leaves only the folders to go by.
		sound = !exited || err == nil || t.settled() && exists(r.logs.folder(t.record.ID))
	}
	if !sound {
		return errOtherDisk
	}
	return nil
}

// stampScratch kills a task whose scratch space is not its own, and otherwise makes it differ from every earlier snapshot.
func (r *Runner) stampScratch(t *task) {
	if r.checkScratch(t) != nil {
		t.kill(otherDisk)
		return
	}
	twin := t.folder.path(stampFile)
	if next := length(twin) + 1; setLength(filepath.Join(r.cfg.scratch(t.record.ID), stampFile), next) == nil {
		_ = setLength(twin, next) // Either failure leaves the last stamp in force.
	}
}

func length(path string) int64 {
	info, err := os.Stat(path)
	if err != nil {
		return 0
	}
	return info.Size()
}

func setLength(path string, size int64) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(f.Truncate(size), f.Close())
}

func (t *task) settled() bool {
	_, ok := t.folder.mark(endFile)
	return ok
}

// seal finishes the output of a task whose processes are gone. If it fails, the output must not pass for whole.
func (r *Runner) seal(t *task, log *containerLog) error {
	defer log.close()
	id, drained := t.record.ID, log.drain()
	if t.settled() && exists(r.logs.manifestPath(id)) && r.logs.checkWhole(id) == nil { // An earlier agent has done this.
		return nil
	}
	if err := errors.Join(drained, r.checkScratch(t)); err != nil {
		return err
	}
	return errors.Join(r.collect(t), r.logs.writeManifest(id), r.syncOutput(t))
}
