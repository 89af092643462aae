//go:build linux

package site

import (
	"os"
	"os/signal"
	"regexp"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A starved container's channel of signals can stay empty for seconds, since two more threads must get a turn to fill it.
// So a container asks the kernel, which knows at once: its one SIGTERM is either pending, or has used up the handler.

var signalMasks = regexp.MustCompile(`(?s)ShdPnd:\t(\w+).*SigCgt:\t(\w+)`)

// surviveNotice lets the process outlive one SIGTERM.
func surviveNotice() error {
	signal.Notify(make(chan os.Signal, 1), unix.SIGTERM)
	const resetHandler = 0x80000000 // SA_RESETHAND.
	var action struct{ handler, flags, restorer, mask uint64 }
	_, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(unix.SIGTERM), 0, uintptr(unsafe.Pointer(&action)), 8, 0, 0) //nolint:gosec // No library has the call.
	if errno == 0 {
		action.flags |= resetHandler
		_, _, errno = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(unix.SIGTERM), uintptr(unsafe.Pointer(&action)), 0, 8, 0, 0) //nolint:gosec // As above.
	}
	if errno != 0 {
		return os.NewSyscallError("rt_sigaction", errno)
	}
	return nil
}

// hadNotice reports whether SIGTERM has been sent since surviveNotice.
func hadNotice() bool {
	status, _ := os.ReadFile("/proc/self/status") // Without it there is no proof of notice.
	masks := signalMasks.FindSubmatch(status)
	if masks == nil {
		return false
	}
	has := func(mask []byte) bool {
		bits, _ := strconv.ParseUint(string(mask), 16, 64) // The kernel wrote it.
		return bits&(1<<(unix.SIGTERM-1)) != 0
	}
	return has(masks[1]) || !has(masks[2])
}
