//go:build linux

package cgroup

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// unlimited stands for the kernel's "max" and -1.
const unlimited = math.MaxInt64

// file is a kernel file that stays open. Reading it allocates nothing. It is not an os.File, because Go would
// hand it to its poller, which the kernel then wakes at each change.
type file struct {
	fd   int
	path string // Empty if the file is not open.
}

func (f *file) open(path string) error { return f.openFor(unix.O_RDONLY, path) }

func (f *file) openFor(mode int, path string) error {
	fd, err := unix.Open(path, mode|unix.O_CLOEXEC, 0)
	if err != nil {
		return &fs.PathError{Op: "open", Path: path, Err: err}
	}
	*f = file{fd, path}
	return nil
}

// openIfThere leaves closed a file that this kernel does not have.
func (f *file) openIfThere(path string) error {
	if err := f.open(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (f *file) close() {
	if f.path != "" {
		_ = unix.Close(f.fd) // Nothing was written.
		*f = file{}
	}
}

// read returns as much of the file's start as fits buf.
func (f *file) read(buf []byte) ([]byte, error) {
	if f.path == "" {
		return nil, fs.ErrClosed
	}
	for {
		// These files never wait for long. A call that Go's scheduler knew of would wake its monitor, which costs more than the read.
		n, _, err := unix.RawSyscall6(unix.SYS_PREAD64, uintptr(f.fd), uintptr(unsafe.Pointer(&buf[0])), uintptr(len(buf)), 0, 0, 0)
		if err == 0 {
			return buf[:n], nil
		} else if err != unix.EINTR {
			return nil, &fs.PathError{Op: "read", Path: f.path, Err: err}
		}
	}
}

// readAll may block, as a list of processes does.
func (f *file) readAll() (text []byte, err error) {
	for {
		text = slices.Grow(text, 128)
		switch n, err := unix.Read(f.fd, text[len(text):cap(text)]); {
		case err == nil && n == 0:
			return text, nil
		case err == nil:
			text = text[:len(text)+n]
		case !errors.Is(err, unix.EINTR):
			return nil, &fs.PathError{Op: "read", Path: f.path, Err: err}
		}
	}
}

func (f *file) write(value string) error {
	if f.path == "" {
		return fs.ErrClosed
	}
	for {
		if _, err := unix.Pwrite(f.fd, []byte(value+"\n"), 0); err == nil {
			return nil
		} else if !errors.Is(err, unix.EINTR) {
			return &fs.PathError{Op: "write " + strconv.Quote(value) + " to", Path: f.path, Err: err}
		}
	}
}

// numbers fills out with the file's first numbers.
func (f *file) numbers(out ...*int64) error {
	var buf [64]byte
	text, err := f.read(buf[:])
	if err != nil {
		return err
	}
	for _, n := range out {
		var ok bool
		if *n, text, ok = cutNumber(text); !ok {
			return fmt.Errorf("%s does not hold a number", f.path)
		}
	}
	return nil
}

// table fills values with the number that follows each key at the start of a line. Every key must be there.
func (f *file) table(keys []string, values []int64) error {
	return f.tableWith(len(keys), keys, values)
}

// tableWith is table, for keys of which only the first so many are on every kernel.
func (f *file) tableWith(required int, keys []string, values []int64) error {
	var buf [8 << 10]byte
	text, err := f.read(buf[:])
	if err != nil {
		return err
	}
	var found uint
	for all := uint(1)<<len(keys) - 1; len(text) > 0 && found != all; {
		var line []byte
		line, text, _ = bytes.Cut(text, []byte("\n"))
		name, rest, _ := bytes.Cut(line, []byte(" "))
		for i, key := range keys {
			if string(name) != key {
				continue
			}
			if n, _, ok := cutNumber(rest); ok {
				values[i], found = n, found|1<<i
			}
		}
	}
	for i, key := range keys[:required] {
		if found&(1<<i) == 0 {
			return fmt.Errorf("%s has no number for %s", f.path, key)
		}
	}
	return nil
}

// cutNumber parses the first word of text.
func cutNumber(text []byte) (n int64, rest []byte, ok bool) {
	word := bytes.TrimLeft(text, " ")
	if end := bytes.IndexAny(word, " \n"); end >= 0 {
		word, rest = word[:end], word[end:]
	}
	if string(word) == "max" || string(word) == "-1" {
		return unlimited, rest, true
	}
	for _, c := range word {
		digit := int64(c - '0')
		if digit > 9 || n > (math.MaxInt64-digit)/10 {
			return 0, nil, false
		}
		n = n*10 + digit
	}
	return n, rest, len(word) > 0
}

// readNumbers is [file.numbers] for a file that is read seldom.
func readNumbers(path string, out ...*int64) error {
	var f file
	if err := f.open(path); err != nil {
		return err
	}
	defer f.close()
	return f.numbers(out...)
}

// readKey returns one number of a table that is read seldom.
func readKey(path, key string) (int64, error) {
	var f file
	if err := f.open(path); err != nil {
		return 0, err
	}
	defer f.close()
	var value [1]int64
	err := f.table([]string{key}, value[:])
	return value[0], err
}
