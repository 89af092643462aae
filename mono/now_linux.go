package mono

import "golang.org/x/sys/unix"

// Now reads CLOCK_BOOTTIME, which all processes of a machine share. Go's own monotonic clock stops during
// suspend, and would stretch a lease by the length of the sleep.
func Now() Time {
	var ts unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &ts); err != nil {
		panic("mono: CLOCK_BOOTTIME: " + err.Error())
	}
	return Time(ts.Nano())
}
