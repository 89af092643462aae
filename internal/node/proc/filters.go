//go:build linux

package proc

import (
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// BytesRead returns how much a process has read, from pipes too.
func BytesRead(pid int) (uint64, error) {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return 0, err
	}
	io, err := p.IO()
	return io.RChar, err
}

// OnlyAwaited reports whether each of a member's ancestors, up to its family's eldest, is known to be waiting for a child.
func (f Family) OnlyAwaited(member, eldest int) bool {
	line := f.Lineage(member)
	return line[len(line)-1] == eldest && !slices.ContainsFunc(line[1:], func(pid int) bool { return !AwaitsChild(pid) })
}

// Lineage returns a member, and then its ancestors in the family.
func (f Family) Lineage(member int) []int {
	line := []int{member}
	for range f.PIDs {
		parent, err := ParentOf(line[len(line)-1])
		if err != nil || !slices.Contains(f.PIDs, parent) {
			break
		}
		line = append(line, parent)
	}
	return line
}

// MayHoldBesidesStderr reports whether a process may have a file open as anything but its standard error. It calls pace before each file.
func MayHoldBesidesStderr(pid int, file Inode, pace func()) bool {
	dir := fmt.Sprintf("/proc/%d/fd/", pid)
	fds, err := os.ReadDir(dir)
	return err != nil && !IsGone(err) || slices.ContainsFunc(fds, func(fd os.DirEntry) bool {
		pace()
		open, err := InodeOf(dir + fd.Name())
		return fd.Name() != "2" && (open == file || err != nil && !IsGone(err))
	})
}

// IsFilter reports whether a process is known to be waiting for a pipe that ends once others are gone. A pool's worker often holds
// both ends of its own. It calls pace before each file that it looks at.
func IsFilter(pid int, pace func()) bool {
	pipe, awaits := awaitedPipe(pid)
	if !awaits {
		return false
	}
	for file, err := range WritableFiles(pid, pace) {
		if err != nil || file == pipe {
			return false
		}
	}
	return true
}

// Downstream returns the members whose standard input is a pipe that ends once other members are gone, and all that descend from those.
// It goes by what they hold, so they may wait in an event loop, in another thread or for a child. The sources are no such members,
// nor is one that only shares their input. It calls pace before each file that it looks at.
func (f Family) Downstream(sources []int, pace func()) []int {
	readers := map[Inode][]int{}
	for _, pid := range f.PIDs {
		pace()
		if s, err := Statx(fmt.Sprintf("/proc/%d/fd/0", pid), 0); err == nil && s.Mode&unix.S_IFMT == unix.S_IFIFO {
			readers[InodeInStatx(s)] = append(readers[InodeInStatx(s)], pid)
		}
	}
	maps.DeleteFunc(readers, func(_ Inode, pids []int) bool { return overlap(pids, sources) })
	if len(readers) == 0 {
		return nil
	}
	writers := map[Inode][]int{}
	for _, pid := range f.PIDs {
		for file, err := range WritableFiles(pid, pace) {
			if err == nil && readers[file] != nil {
				writers[file] = append(writers[file], pid)
			}
		}
	}
	var fed []int
	for pipe, pids := range writers {
		if !overlap(pids, readers[pipe]) {
			fed = append(fed, readers[pipe]...)
		}
	}
	return slices.DeleteFunc(slices.Clone(f.PIDs), func(pid int) bool { return !overlap(f.Lineage(pid), fed) })
}

func overlap(a, b []int) bool {
	return slices.ContainsFunc(a, func(pid int) bool { return slices.Contains(b, pid) })
}
