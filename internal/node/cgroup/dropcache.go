//go:build linux

package cgroup

import (
	"errors"
	"io/fs"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
)

// DropCache drops a v1 group's coldest file cache, until it is charged no more than most says or nothing more can go. It sets no
// limit, so nothing can be killed for it. The kernel would drop everything, but stops at a signal: being late only drops too much.
func (g Group) DropCache(most func() grant.Bytes) error {
	var charged, empty file
	if err := charged.open(g.path(Memory, "memory.usage_in_bytes", "")); err != nil {
		return err
	}
	defer charged.close()
	if err := empty.openFor(unix.O_WRONLY, g.path(Memory, "memory.force_empty", "")); err != nil {
		return err
	}
	defer empty.close()
	enough := func() bool {
		var n int64
		return charged.numbers(&n) != nil || grant.Bytes(n) <= most()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for !enough() {
		switch err := interruptWhen(enough, func() error { _, err := unix.Write(empty.fd, []byte("0")); return err }); {
		case err == nil:
			return nil
		case !errors.Is(err, unix.EINTR):
			return &fs.PathError{Op: "write", Path: empty.path, Err: err}
		}
	}
	return nil
}

// SetMemoryWithin is [Group.SetMemory] on v1, but gives up if the kernel has not made room after about so long.
func (g Group) SetMemoryWithin(limit grant.Bytes, within time.Duration) error {
	var f file
	if err := f.openFor(unix.O_WRONLY, g.path(Memory, "memory.limit_in_bytes", "")); err != nil {
		return err
	}
	defer f.close()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began := time.Now()
	return interruptWhen(func() bool { return time.Since(began) > within }, func() error {
		_, err := unix.Write(f.fd, []byte(itoa(int64(limit))))
		return os.NewSyscallError("write to "+f.path, err)
	})
}

// interruptWhen makes a system call on the caller's thread, which must be locked, and signals it while due is true.
func interruptWhen(due func() bool, call func() error) error {
	thread, done := unix.Gettid(), make(chan struct{})
	var watching sync.WaitGroup
	defer watching.Wait()
	defer close(done)
	watching.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(time.Millisecond):
			}
			if due() {
				_ = unix.Tgkill(os.Getpid(), thread, unix.SIGURG) // Go's own signal, which may come at any time.
			}
		}
	})
	return call()
}
