//go:build linux

package site

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel's seccomp_notif and seccomp_notif_resp.
type (
	heldCall struct {
		id uint64
		_  [72]byte
	}
	verdict struct {
		id    uint64
		_     [12]byte
		flags uint32
	}
)

// ExecWithHeldSyncs becomes a command, each of whose syncs first waits for the holder, which must run [HoldSyncs].
func ExecWithHeldSyncs(holder, command []string) error {
	runtime.LockOSThread() // The filter is this thread's, and so it must be the one that execs.
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // The call's number.
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FSYNC, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER,
		unix.SECCOMP_FILTER_FLAG_NEW_LISTENER|unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return fmt.Errorf("hold syncs, which needs root and Linux 5.19: %w", errno)
	}
	cmd := exec.Command(holder[0], holder[1:]...)
	cmd.Stdin, cmd.Stderr, cmd.SysProcAttr = os.NewFile(fd, "seccomp"), os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		return err
	}
	return syscall.Exec(command[0], command, os.Environ())
}

// HoldSyncs lets each sync go on after the duration in a file, or at once if there is none.
func HoldSyncs(file string) error {
	for {
		var call heldCall
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, os.Stdin.Fd(), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call)))
		if errors.Is(errno, unix.EINTR) || errors.Is(errno, unix.ENOENT) {
			continue
		}
		if errno != 0 {
			return errno
		}
		text, _ := os.ReadFile(file)
		delay, _ := time.ParseDuration(string(text))
		time.AfterFunc(delay, func() {
			reply := verdict{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
			_, _, _ = unix.Syscall(unix.SYS_IOCTL, os.Stdin.Fd(), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&reply))) // The caller may be dead.
		})
	}
}
