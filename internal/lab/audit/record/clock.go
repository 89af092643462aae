//go:build linux

package record

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Clock is the time since boot, tied to the wall clock once, when a folder is first used in that boot. So a later
// jump of the wall clock doesn't move it, and the clocks of machines agree as well as their wall clocks did then.
type Clock struct{ boot Time }

// OpenClock returns the clock of a folder of records.
func OpenClock(dir string) (Clock, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return Clock{}, err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return Clock{}, err
	}
	// A symbolic link is made whole or not at all, and the first one wins.
	path := filepath.Join(dir, "boot-"+strings.TrimSpace(string(id)))
	err = os.Symlink(strconv.FormatInt(int64(Clock{}.Drift()), 10), path)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return Clock{}, err
	}
	text, err := os.Readlink(path)
	if err != nil {
		return Clock{}, err
	}
	boot, err := strconv.ParseInt(text, 10, 64)
	return Clock{Time(boot)}, err
}

// Now returns the time.
func (c Clock) Now() Time {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &t) // It fails only for an unknown clock.
	return c.boot + Time(t.Nano())
}

// Drift returns how far the wall clock is ahead.
func (c Clock) Drift() time.Duration { return Time(time.Now().UnixNano()) - c.Now() }
