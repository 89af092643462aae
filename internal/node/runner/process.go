//go:build linux

package runner

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/cgroup"
)

// Process is a handle on one process, which need not be a child. It never reaches a later process with the same
// PID, and waiting on it takes no thread.
type Process struct{ pidfd *os.File }

// OpenProcess returns a handle on a process that has not been reaped.
func OpenProcess(pid int) (*Process, error) {
	fd, err := unix.PidfdOpen(pid, unix.PIDFD_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("pidfd_open: %w", err)
	}
	return &Process{os.NewFile(uintptr(fd), "pidfd")}, nil
}

// findProcess returns the process that was born at birth, or nil if it is gone.
func findProcess(pid int, birth string) (*Process, error) {
	p, err := OpenProcess(pid)
	if errors.Is(err, unix.ESRCH) || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.ENOENT) { // The PID is free, or a thread's.
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	now, err := birthOf(pid)
	if err == nil && now == birth {
		return p, nil
	}
	p.Close()
	if isGone(err) {
		err = nil
	}
	return nil, err
}

// birthOf returns a process's start time, in the kernel's words.
func birthOf(pid int) (string, error) {
	const field = 19 // Counted from the one after its name.
	stat, err := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/stat")
	if err != nil {
		return "", err
	}
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(fields) <= field {
		return "", fmt.Errorf("/proc/%d/stat is too short", pid)
	}
	return string(fields[field]), nil
}

// Signal sends a signal, unless the process is gone.
func (p *Process) Signal(sig unix.Signal) {
	if raw, err := p.pidfd.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.PidfdSendSignal(int(fd), sig, nil, 0) })
	}
}

// Wait returns once the process has exited, and reaps it if it is a child.
func (p *Process) Wait() {
	raw, err := p.pidfd.SyscallConn()
	if err != nil {
		return
	}
	_ = raw.Read(func(fd uintptr) bool { // It fails only once the handle is closed.
		if !readable(int(fd)) {
			return false
		}
		_ = unix.Waitid(unix.P_PIDFD, int(fd), nil, unix.WEXITED|unix.WNOHANG, nil) // Another's child is its to reap.
		return true
	})
}

func readable(fd int) bool {
	for {
		if n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0); !errors.Is(err, unix.EINTR) {
			return n > 0
		}
	}
}

// Close releases the handle, and ends any Wait.
func (p *Process) Close() { _ = p.pidfd.Close() }

// signalGroup signals every process of a group but one.
func signalGroup(g cgroup.Group, sig unix.Signal, spare int) {
	signalSome(g, sig, func(pid int) bool { return pid != spare })
}

// signalSome looks twice, since a PID may be reused in between.
func signalSome(g cgroup.Group, sig unix.Signal, chosen func(pid int) bool) {
	pids, _ := g.Processes() // A group that is gone has none.
	handles := map[int]*Process{}
	for _, pid := range pids {
		if p, err := OpenProcess(pid); err == nil {
			handles[pid] = p
		}
	}
	pids, _ = g.Processes()
	for pid, p := range handles {
		if chosen(pid) && slices.Contains(pids, pid) {
			p.Signal(sig)
		}
		p.Close()
	}
}
