//go:build linux

package proc

import (
	"os"

	"golang.org/x/sys/unix"
)

// CopyFD returns a duplicate of one of the process's open files. Unlike /proc/PID/fd, it works for a socket.
func (p *Process) CopyFD(theirs int) (ours int, _ error) {
	raw, err := p.pidfd.SyscallConn()
	if err != nil {
		return -1, err
	}
	var refusal error
	if err := raw.Control(func(pidfd uintptr) { ours, refusal = unix.PidfdGetfd(int(pidfd), theirs, 0) }); err != nil {
		return -1, err
	}
	return ours, os.NewSyscallError("pidfd_getfd", refusal)
}
