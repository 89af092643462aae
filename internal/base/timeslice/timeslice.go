// Package timeslice lets bulk work yield to the rest of a process, since Go's scheduler has no priorities.
package timeslice

import (
	"runtime"
	"time"
)

const (
	// ordinary is how long a slice may take without having been kept from a CPU.
	ordinary = 4 * time.Millisecond
	// longestRest covers the period of a cgroup's CPU quota.
	longestRest = 100 * time.Millisecond
)

// Yield comes between two slices of about a millisecond. It goes behind every goroutine that is ready.
func Yield() { runtime.Gosched() }

// Rest comes after a slice that began at a time, and sleeps for about as long as that was kept from a CPU. Yielding is
// not enough under a quota: bulk work would spend it while the others wait for a packet, and leave none for when that comes.
func Rest(began time.Time) {
	time.Sleep(min(time.Since(began)-ordinary, longestRest))
}
