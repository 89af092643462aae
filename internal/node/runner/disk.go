//go:build linux

package runner

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/proc"
)

// A container's record and exit code are in memory, and its results are on a disk, which may have been replaced or put
// back since it began. A copy has other inodes. A snapshot has the same ones, but lacks what came after it: the end of the
// log, the latest stamp, or the file that the waiter makes at the exit.

var (
	errOtherDisk = errors.New("the node's disk has lost some of what it wrote")
	otherDisk    = nodeFault(errOtherDisk)
)

// These are in scratch space, out of the command's sight.
const (
	exitedFile = "exited"
	stampFile  = "stamp" // Its length counts the stamps, as does that of its twin in the run folder.
)

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// makeScratch notes in the task's record which folder its scratch space is, and which faults of the disk came before it.
func (r *Runner) makeScratch(t *task) error {
	dir, made := r.cfg.scratch(t.record.ID), new(record)
	err := t.unlessKilled(func() (err error) {
		if err = cmp.Or(os.MkdirAll(dir, 0o755), r.vouch()); err == nil {
			made.DiskFault, err = r.at.lastDiskFault()
		}
		if err == nil {
			made.Scratch, err = proc.InodeOf(dir)
		}
		if err = cmp.Or(err, r.at.checkRoom(dir)); t.doomed.Err() != nil {
			_ = os.Remove(dir) // The task may have been cleared away first.
		}
		return err
	})
	if err == nil {
		t.record.DiskFault, t.record.Scratch = made.DiskFault, made.Scratch
	}
	return NodeFault(err)
}

// checkScratch fails if a task's scratch space may not be as the task wrote it.
func (r *Runner) checkScratch(t *task) error {
	dir, exited := r.cfg.scratch(t.record.ID), t.folder.evidence().end().Reason == container.Exited
	if stamps := length(t.folder.path(stampFile)); length(filepath.Join(dir, stampFile)) < stamps {
		return errOtherDisk
	}
	now, err := proc.InodeOf(dir)
	sound := err == nil && now == t.record.Scratch && (!exited || exists(filepath.Join(dir, exitedFile)))
	if t.record.Scratch == (proc.Inode{}) { // It never began, or began under 0.1, which leaves only the folders to go by.
		sound = !exited || err == nil || t.settled() && exists(r.logs.folder(t.record.ID))
	}
	if !sound {
		return errOtherDisk
	}
	err = cmp.Or(r.vouch(), r.at.diskFaultSince(t.record.DiskFault))
	if errors.Is(err, errDiskLow) && !exited { // One that is evicted for a low disk keeps its log and its checkpoint.
		return nil
	}
	return err
}

// stampScratch kills a task whose scratch space is not its own, and otherwise makes it differ from every earlier snapshot.
func (r *Runner) stampScratch(t *task) {
	if err := r.checkScratch(t); err != nil {
		t.kill(nodeFault(err))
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

// seal finishes the output of a task whose processes are gone. It returns nil only on proof that all of that is kept:
//   - each FIFO has been open since before the command began, and has been read to its end;
//   - each byte that was read is in the log, which is as long as the run folder says;
//   - scratch space is the folder that was made for it, on a disk that has not been full or put back, or failed a write, since.
//
// The manifest then carries that proof to each reader.
func (r *Runner) seal(t *task, log *containerLog) error {
	defer log.close()
	id, drained := t.record.ID, log.drain()
	if drained == nil {
		_ = setLength(t.folder.path(drainedFile), 0) // Without it, the next agent takes the output for lost.
	}
	releaseHolder(t.folder.path(holderFile))
	if t.settled() && exists(r.logs.manifestPath(id)) && r.logs.checkWhole(id) == nil { // An earlier agent has done this.
		return nil
	}
	sound := func() error { return cmp.Or(drained, log.check(), r.checkScratch(t)) }
	if err := sound(); err != nil {
		return err
	}
	// The manifest lists what it finds, so the disk must be sound after that too.
	return cmp.Or(r.collect(t), r.collectMessage(t), r.logs.writeManifest(id), r.syncOutput(t), sound())
}
