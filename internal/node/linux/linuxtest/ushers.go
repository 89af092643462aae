//go:build linux

package linuxtest

import (
	"cmp"
	"errors"
	"os"
	"runtime"
	"testing"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/features"
	"golang.org/x/sys/unix"
)

// NeedUshers skips a test on a machine that lacks what ushers need. It does not ask them, or their faults would pass for that.
func NeedUshers(tb testing.TB) {
	tb.Helper()
	if runtime.NumCPU() < 2 {
		tb.Skip("ushers need two CPUs")
	}
	_, err := os.Stat("/sys/kernel/btf/vmlinux")
	if namespace, _ := os.Readlink("/proc/self/ns/pid"); namespace != "pid:[4026531836]" {
		err = errors.New("this is not the first PID namespace")
	}
	err = cmp.Or(err, tryRealTime())
	if err = cmp.Or(err, features.HaveProgramType(ebpf.RawTracepoint)); err != nil && os.Getenv(RequireVariable) != "" {
		tb.Fatal(err)
	} else if err != nil {
		tb.Skip("ushers can't work here: ", err)
	}
}

func tryRealTime() error {
	refusal := make(chan error)
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		refusal <- cmp.Or(unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0), unix.SchedSetAttr(0, &unix.SchedAttr{}, 0))
	}()
	return os.NewSyscallError("sched_setattr", <-refusal)
}
