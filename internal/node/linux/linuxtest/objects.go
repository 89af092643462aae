//go:build linux

package linuxtest

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// makeObjects does the steps that take only the kernel's memory.
func makeObjects(kind, count string) error {
	n, err := strconv.Atoi(count)
	for ; err == nil && n > 0; n-- {
		switch kind {
		case "mappings": // Neighbours with the same protection would merge.
			_, err = unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_READ*(n%2), unix.MAP_PRIVATE|unix.MAP_ANON)
		case "pipes":
			err = unix.Pipe(make([]int, 2))
		case "unnamed":
			_, err = unix.Open(os.TempDir(), unix.O_TMPFILE|unix.O_RDWR, 0o600)
		}
	}
	return err
}
