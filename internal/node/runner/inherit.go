//go:build linux

package runner

import (
	"math"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// withholdFiles keeps from the programs that this process runs all that it has open, but for its three streams.
func withholdFiles() error {
	return os.NewSyscallError("close_range", unix.CloseRange(uint(unix.Stderr+1), math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC))
}

// resetSignals is for the thread that is about to exec, which would pass on the signals that it ignores or blocks. Package
// signal can only put back what the process began with.
func resetSignals() error {
	const lastSignal, setSize = 64, 8
	var byDefault [4]uint64 // A struct sigaction.
	for sig := unix.Signal(1); sig <= lastSignal; sig++ {
		if sig == unix.SIGKILL || sig == unix.SIGSTOP {
			continue
		}
		if _, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(sig), uintptr(unsafe.Pointer(&byDefault)), 0, setSize, 0, 0); errno != 0 {
			return os.NewSyscallError("sigaction", errno)
		}
	}
	return os.NewSyscallError("sigprocmask", unix.PthreadSigmask(unix.SIG_SETMASK, &unix.Sigset_t{}, nil))
}
