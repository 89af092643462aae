//go:build linux

// Package proc is what the node's packages share about Linux processes: pidfds, forks, signals to a cgroup, and reads of /proc.
package proc

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Process is a handle on one process, which need not be a child. It never reaches a later process with the same
// PID, and waiting on it takes no thread.
type Process struct{ pidfd *os.File }

// Open returns a handle on a process that has not been reaped.
func Open(pid int) (*Process, error) {
	fd, err := unix.PidfdOpen(pid, unix.PIDFD_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("pidfd_open: %w", err)
	}
	return &Process{os.NewFile(uintptr(fd), "pidfd")}, nil
}

// Find returns the process that was born at birth, or nil if it is gone.
func Find(pid int, birth string) (*Process, error) {
	p, err := Open(pid)
	if errors.Is(err, unix.ESRCH) || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.ENOENT) { // The PID is free, or a thread's.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	now, err := BirthOf(pid)
	if err == nil && now == birth {
		return p, nil
	}
	p.Close()
	if IsGone(err) {
		err = nil
	}
	return nil, err
}

// BirthOf returns a process's start time, in the kernel's words.
func BirthOf(pid int) (string, error) {
	s, err := readStat(pid)
	return s.birth, err
}

// Signal sends a signal, unless the process is gone.
func (p *Process) Signal(sig unix.Signal) {
	_ = p.Use(func(pidfd int) error { return unix.PidfdSendSignal(pidfd, sig, nil, 0) })
}

// Wait returns once the process has exited, and reaps it if it is a child.
func (p *Process) Wait() {
	raw, err := p.pidfd.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Read(func(fd uintptr) bool { // It fails only once the handle is closed.
		if !Readable(int(fd)) {
			return false
		}
		_ = unix.Waitid(unix.P_PIDFD, int(fd), nil, unix.WEXITED|unix.WNOHANG, nil) // Another's child is its to reap.
		return true
	})
}

// Exited reports whether the process has exited. One whose handle has been closed is taken to have.
func (p *Process) Exited() bool {
	exited := true
	_ = p.Use(func(pidfd int) error { exited = Readable(pidfd); return nil })
	return exited
}

// Readable reports, without waiting, whether a read of the file would return at once.
func Readable(fd int) bool {
	for {
		if n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0); !errors.Is(err, unix.EINTR) {
			return n > 0
		}
	}
}

// Close releases the handle, and ends any Wait.
func (p *Process) Close() { _ = p.pidfd.Close() }

// FromPidfd returns the handle that a pidfd is.
func FromPidfd(pidfd *os.File) *Process { return &Process{pidfd} }

// Use calls f with the process's pidfd, unless the handle is closed.
func (p *Process) Use(f func(pidfd int) error) error {
	raw, err := p.pidfd.SyscallConn()
	if err != nil {
		return err
	}
	if closed := raw.Control(func(fd uintptr) { err = f(int(fd)) }); closed != nil {
		return closed
	}
	return err
}

// FreeMemory frees the private memory of a process that has been killed, on the caller's CPU. Linux 5.15 brought process_mrelease.
func (p *Process) FreeMemory() {
	_ = p.Use(func(pidfd int) error {
		_, _, _ = unix.Syscall(unix.SYS_PROCESS_MRELEASE, uintptr(pidfd), 0, 0)
		return nil
	})
}
