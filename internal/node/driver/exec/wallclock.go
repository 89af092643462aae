//go:build linux

package exec

import (
	"errors"
	"math"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// wallClock tells what a file's change time proves. The kernel takes those from the wall clock, which may be set at any moment.
type wallClock struct {
	wasSet func() bool // Since the last call.

	mu    sync.Mutex
	setAt time.Time // When that was last true.
}

var machineClock = &wallClock{wasSet: watchClock()}

// watchClock asks the kernel, since two readings of the clock would miss a jump that was undone between them. Where it can't, the answer is yes.
func watchClock() (wasSet func() bool) {
	timer, first := -1, true
	return func() bool {
		if timer >= 0 {
			_, err := unix.Read(timer, make([]byte, 8))
			return !errors.Is(err, unix.EAGAIN)
		}
		unwatched := !first
		first = false
		fd, err := unix.TimerfdCreate(unix.CLOCK_REALTIME, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return true
		}
		never := unix.ItimerSpec{Value: unix.NsecToTimespec(math.MaxInt64)}
		if unix.TimerfdSettime(fd, unix.TFD_TIMER_ABSTIME|unix.TFD_TIMER_CANCEL_ON_SET, &never, nil) != nil {
			_ = unix.Close(fd)
			return true
		}
		timer = fd
		return unwatched
	}
}

// read returns the time, and one by which the clock was last set. That is zero if it never was.
func (c *wallClock) read() (now, setAt time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now = time.Now(); c.wasSet() {
		c.setAt = time.Now()
	}
	return now, c.setAt
}

// mayBeSince reports whether a file can have got a change time at or after since, which must come from [time.Now].
func (c *wallClock) mayBeSince(changed, since time.Time) bool {
	lag := 20 * time.Millisecond // A file's clock moves in ticks, and on some file systems in seconds.
	if changed.Nanosecond() == 0 {
		lag += time.Second
	}
	switch now, setAt := c.read(); {
	case !setAt.Before(since): // On Go's own clock.
		return true
	case !setAt.IsZero() && changed.After(now.Add(lag)): // It is from before the clock was put back.
		return false
	}
	return !changed.Add(lag).Before(since)
}
