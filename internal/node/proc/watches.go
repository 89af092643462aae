//go:build linux

package proc

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// Watches is a count of the epoll and inotify watches of some processes. The zero value is empty.
type Watches struct {
	Files int // The open files that were looked at.
	All   int
	// Pairs is the sum, over the files that inotify watches, of the square of their watches. The kernel goes through all of a
	// file's watches whenever it removes one.
	Pairs int

	seen   []openFile // In the kernel's order.
	ofFile map[string]int
}

type openFile struct{ pid, fd int }

// Add counts the watches of a process, but for those that it shares with one that was added before. It can wait for a process
// that is throttled. One that is gone has none.
func (w *Watches) Add(pid int) {
	dir, err := os.Open(fmt.Sprintf("/proc/%d/fd", pid))
	if err != nil {
		return
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(0)
	w.Files += len(names)
	var link [32]byte
	for _, name := range names {
		n, _ := unix.Readlinkat(int(dir.Fd()), name, link[:])
		if kind := string(link[:max(0, n)]); kind != "anon_inode:[eventpoll]" && kind != "anon_inode:inotify" {
			continue
		}
		fd, _ := strconv.Atoi(name)
		file := openFile{pid, fd}
		if i, found := slices.BinarySearchFunc(w.seen, file, compareFiles); !found {
			w.seen = slices.Insert(w.seen, i, file)
			w.read(file)
		}
	}
}

// compareFiles returns zero only if the kernel says that two numbers are for the same open file.
func compareFiles(a, b openFile) int {
	const kcmpFile, same, less = 0, 0, 1
	switch order, _, _ := unix.Syscall6(unix.SYS_KCMP, uintptr(a.pid), uintptr(b.pid), kcmpFile, uintptr(a.fd), uintptr(b.fd), 0); order {
	case same:
		return 0
	case less:
		return -1
	default:
		return 1
	}
}

func (w *Watches) read(file openFile) {
	info, err := os.Open(fmt.Sprintf("/proc/%d/fdinfo/%d", file.pid, file.fd))
	if err != nil {
		return
	}
	defer info.Close()
	if w.ofFile == nil {
		w.ofFile = map[string]int{}
	}
	for lines := bufio.NewScanner(info); lines.Scan(); {
		if bytes.HasPrefix(lines.Bytes(), []byte("tfd:")) {
			w.All++
		} else if rest, ok := bytes.CutPrefix(lines.Bytes(), []byte("inotify ")); ok { // wd:1 ino:9e7e sdev:800013 mask:2 ...
			_, rest, _ = bytes.Cut(rest, []byte(" "))
			watched, _, _ := bytes.Cut(rest, []byte(" mask:"))
			w.All, w.Pairs = w.All+1, w.Pairs+2*w.ofFile[string(watched)]+1
			w.ofFile[string(watched)]++
		}
	}
}
