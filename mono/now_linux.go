package mono

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Now reads CLOCK_BOOTTIME, which all processes of a machine share. Go's own monotonic clock stops during
// suspend, and would stretch a lease by the length of the sleep.
func Now() Time {
	var ts unix.Timespec
	// unix.ClockGettime would tell Go's scheduler that the call may block, which wakes its monitor thread.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&ts)), 0); errno != 0 { //nolint:gosec // As in package unix.
		panic("mono: CLOCK_BOOTTIME: " + errno.Error())
	}
	return Time(ts.Nano())
}
