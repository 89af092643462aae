//go:build !linux

package mono

import "time"

var start = time.Now()

// Now reads Go's monotonic clock. Outside Linux only clients and simulated nodes run, and they hold no real lease.
func Now() Time { return Time(time.Hour + time.Since(start)) }
