//go:build linux

package proc

import (
	"errors"

	"golang.org/x/sys/unix"
)

// Fallocate sets aside the start of a file. On the tmpfs of an older kernel, any signal interrupts that.
func Fallocate(fd int, size int64) error {
	for {
		if err := unix.Fallocate(fd, 0, 0, size); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}
