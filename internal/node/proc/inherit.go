//go:build linux

package proc

import (
	"math"
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/cgroup"
)

// WithholdFiles keeps from the programs that this process runs all that it has open, but for its three streams.
func WithholdFiles() error {
	return os.NewSyscallError("close_range", unix.CloseRange(uint(unix.Stderr+1), math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC))
}

// ResetSignals is for the thread that is about to exec, which would pass on the signals that it ignores or blocks. Package
// signal can only put back what the process began with.
func ResetSignals() error {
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

// UseEveryCPU undoes any pinning of the agent, for a thread or, given 0, the caller. The kernel leaves out what the container's cpuset does not have.
func UseEveryCPU(thread int) error {
	var cpus unix.CPUSet
	cpus.Fill()
	every := cpus
	list, _ := os.ReadFile("/sys/devices/system/cpu/isolated")
	isolated, _ := cgroup.ParseCPUs(strings.TrimSpace(string(list))) // Most machines have none.
	for _, cpu := range isolated {
		cpus.Clear(cpu)
	}
	if unix.SchedSetaffinity(thread, &cpus) == nil {
		return nil
	}
	return os.NewSyscallError("sched_setaffinity", unix.SchedSetaffinity(thread, &every)) // The node is made of isolated CPUs.
}
