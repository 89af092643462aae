//go:build !linux

package server

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// identityOf returns a file's inode.
func identityOf(path string) (string, error) {
	var s unix.Stat_t
	err := unix.Stat(path, &s)
	return fmt.Sprintln(s.Ino), os.NewSyscallError("stat", err)
}
