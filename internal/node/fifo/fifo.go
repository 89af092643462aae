//go:build linux

// Package fifo uses named pipes as proof that some process has been there all along.
//
// The kernel drops a FIFO's content when its last file closes. If only the process that makes a FIFO calls [Open], and
// all others call [Join], then a join that works proves that the FIFO has been open ever since it was made.
package fifo

import (
	"errors"
	"io/fs"

	"golang.org/x/sys/unix"
)

// ErrNotHeld means that no process has the FIFO open for reading.
var ErrNotHeld = errors.New("no process has the FIFO open")

// Make creates a FIFO for its owner alone, unless it is there.
func Make(path string) error {
	if err := unix.Mkfifo(path, 0o600); err != nil && !errors.Is(err, fs.ErrExist) {
		return &fs.PathError{Op: "mkfifo", Path: path, Err: err}
	}
	return nil
}

// Open opens a FIFO without blocking, and as a writer too, so that it never reads as closed.
func Open(path string) (fd int, _ error) { return open(path, unix.O_RDWR) }

func open(path string, mode int) (int, error) {
	fd, err := unix.Open(path, mode|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return fd, nil
}

// Join is Open for a FIFO that is open already. The kernel refuses a non-blocking writer if there is no reader, and a
// writer that it has let in keeps the content too.
func Join(path string) (fd int, _ error) {
	writer, err := open(path, unix.O_WRONLY)
	if errors.Is(err, unix.ENXIO) {
		return -1, ErrNotHeld
	} else if err != nil {
		return -1, err
	}
	defer unix.Close(writer)
	return Open(path)
}

// Held reports whether some process has the FIFO open for reading.
func Held(path string) bool {
	fd, err := open(path, unix.O_WRONLY)
	return err == nil && unix.Close(fd) == nil
}

// Release writes a line to the FIFO, if a process is waiting for one.
func Release(path string) {
	if fd, err := open(path, unix.O_WRONLY); err == nil {
		_, _ = unix.Write(fd, []byte("\n")) // It fails only if the reader has just gone.
		_ = unix.Close(fd)
	}
}
