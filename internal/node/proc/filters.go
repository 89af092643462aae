//go:build linux

package proc

import (
	"fmt"
	"os"
	"slices"

	"github.com/prometheus/procfs"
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
	for range f.PIDs {
		if member == eldest {
			return true
		}
		s, err := readStat(member)
		if member = s.parent; err != nil || !AwaitsChild(member) {
			break
		}
	}
	return false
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
