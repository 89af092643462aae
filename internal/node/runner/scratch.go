//go:build linux

package runner

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/proc"
)

const (
	// maxFiles bounds the files and folders in one container's scratch space.
	maxFiles = 200_000
	// countEvery is the longest time between two counts, which matters only when others free as much as batch takes.
	countEvery = time.Minute
	// countShare keeps counting to one part in so many of the time.
	countShare = 20
)

// Disk is the room left on the file system that holds scratch space and logs.
type Disk struct {
	Free  grant.Bytes
	Files int64
}

// scratchGuard counts scratch space only when the disk has filled by enough for some container to be over its bound.
type scratchGuard struct {
	roomiest  Disk // Since the last count.
	fullest   Disk // The most that any container held then, as bytes and files.
	countedAt time.Time
	restUntil time.Time
}

// CheckScratch kills the containers that hold more scratch space than they may, or have lost it. It can be slow. Call it about once
// a second, from one goroutine, with a fresh reading of the disk.
func (r *Runner) CheckScratch(now Disk) {
	defer r.killOnDiskFault() // Last, so that one which filled the disk itself ends by that name.
	r.shedLogs()
	g, began := &r.scratch, time.Now()
	g.roomiest = Disk{max(g.roomiest.Free, now.Free), max(g.roomiest.Files, now.Files)}
	suspect := g.fullest.Free+g.roomiest.Free-now.Free > r.cfg.Scratch/2 || g.fullest.Files+g.roomiest.Files-now.Files > maxFiles/2
	if began.Before(g.restUntil) || !suspect && began.Sub(g.countedAt) < countEvery {
		return
	}
	g.roomiest, g.fullest, g.countedAt = now, Disk{}, began
	for t := range r.live.all() {
		dir := r.cfg.scratch(t.record.ID)
		size, files, err := measureTree(dir, unnamedSize(t, dir), r.cfg.Scratch)
		if err != nil {
			t.kill(container.End{Reason: container.OverDisk, Detail: container.Clip(err.Error())})
		}
		r.stampScratch(t)
		g.fullest = Disk{max(g.fullest.Free, size), max(g.fullest.Files, files)}
	}
	g.restUntil = began.Add(countShare * time.Since(began))
}

// killOnDiskFault ends the containers that can no longer succeed.
func (r *Runner) killOnDiskFault() {
	last, err := r.at.lastDiskFault()
	for t := range r.live.all() {
		if err != nil || last == t.record.DiskFault {
			continue
		}
		if fault := r.at.diskFaultSince(t.record.DiskFault); fault != nil { // It may have begun since last was read.
			t.kill(nodeFault(fault))
		}
	}
}

// measureTree returns the disk space and the files beneath dir, on top of what is unnamed. It stops with an error once
// either is past its bound.
func measureTree(dir string, unnamed, bound grant.Bytes) (size grant.Bytes, files int64, err error) {
	size, seen := unnamed, map[proc.Inode]bool{} // A file may have several names, or be moved ahead of the count.
	err = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		if errors.Is(err, syscall.ENAMETOOLONG) {
			return errors.New("its scratch space has folders nested too deep to measure")
		} else if err != nil {
			return nil //nolint:nilerr // The container is changing its files as they are counted.
		}
		stat := info.Sys().(*syscall.Stat_t)
		switch again := seen[proc.InodeIn(stat)]; {
		case again && info.IsDir():
			return fs.SkipDir
		case !again:
			seen[proc.InodeIn(stat)], size = true, size+grant.Bytes(stat.Blocks*blockSize)
		}
		switch files++; {
		case size > bound:
			return fmt.Errorf("it wrote more than the %v of scratch space that the node allows", bound)
		case files > maxFiles:
			return fmt.Errorf("it made more than %d files", maxFiles)
		}
		return nil
	})
	return size, files, err
}
