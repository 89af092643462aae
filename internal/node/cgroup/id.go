//go:build linux

package cgroup

import (
	"io/fs"

	"golang.org/x/sys/unix"
)

// ID returns the number by which the kernel knows g, in the hierarchy that counts its CPU. No later group gets the same.
func (g Group) ID() (uint64, error) {
	var stat unix.Stat_t
	if err := unix.Stat(g.Dirs[CPUAcct], &stat); err != nil {
		return 0, &fs.PathError{Op: "stat", Path: g.Dirs[CPUAcct], Err: err}
	}
	return stat.Ino, nil
}
