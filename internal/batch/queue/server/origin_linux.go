package server

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// identityOf returns a file's inode and its time of birth, since an inode is soon used again.
func identityOf(path string) (string, error) {
	var s unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &s)
	return fmt.Sprintln(s.Ino, s.Btime.Sec, s.Btime.Nsec), os.NewSyscallError("statx", err)
}
