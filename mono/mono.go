// Package mono is the clock that leases are counted on: it never jumps, and it runs through suspend.
//
// A Time means something only on the machine that read it. Nothing in Sublet compares two machines' clocks.
package mono

import "time"

// Time is nanoseconds since an arbitrary start. The zero Time means "never"; every real reading is above it.
type Time int64

// Add returns t moved by d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns the time from u until t.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }
