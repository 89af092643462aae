//go:build linux

package proc

import (
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// Inode names a file for as long as that exists.
type Inode struct{ Device, Number uint64 }

// InodeOf follows links.
func InodeOf(path string) (Inode, error) {
	info, err := os.Stat(path)
	if err != nil {
		return Inode{}, err
	}
	return InodeIn(info.Sys().(*syscall.Stat_t)), nil
}

// InodeIn returns the file that a stat describes.
func InodeIn(stat *syscall.Stat_t) Inode {
	return Inode{uint64(stat.Dev), stat.Ino} //nolint:unconvert // Its type depends on the architecture.
}

// InodeInStatx returns the file that a statx describes.
func InodeInStatx(s unix.Statx_t) Inode { return Inode{unix.Mkdev(s.Dev_major, s.Dev_minor), s.Ino} }
