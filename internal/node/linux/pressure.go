//go:build linux

package linux

import (
	"path"
	"time"

	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/mono"
)

const (
	// notablePressure is the share of a step that a service must have waited, before its cpu.stat is read for a reason.
	notablePressure = 0.1
	// throttledFor is how long a service's pressure is put down to its own quota, once that has run out.
	throttledFor = 3 * time.Second
)

// pressure is a service's wait for a CPU that batch may have caused. The kernel's figure also has the time in which the
// service was held by its own cpu.max. That is booked a period late and summed over CPUs, so it can't be subtracted.
type pressure struct {
	total, raw     time.Duration
	share          float64 // Of the time, over about the last third of a second.
	throttles      int64
	readAt         mono.Time
	throttledUntil mono.Time
}

// count takes the kernel's total, and returns ours. It may ask for the service's [throttlesOf].
func (p *pressure) count(now mono.Time, raw time.Duration, throttles func() (n int64, ok bool)) time.Duration {
	waited, first := raw-p.raw, p.readAt == 0
	if !first && now >= p.throttledUntil && float64(waited) > notablePressure*float64(now.Sub(p.readAt)) {
		if n, ok := throttles(); ok && n != p.throttles {
			p.throttles, p.throttledUntil = n, now.Add(throttledFor)
		}
	}
	if now < p.throttledUntil || first {
		waited = 0
	}
	ease(&p.share, waited, now.Sub(p.readAt), time.Second/3)
	p.total, p.raw, p.readAt = p.total+waited, raw, now
	return p.total
}

// throttlesOf counts the periods in which the service at a path beneath parent, or a group above it, ran out of its quota.
func throttlesOf(parent cgroup.Group, where string) int64 {
	n := parent.Child(where).ThrottlesWithin()
	for above := path.Dir(where); above != "."; above = path.Dir(above) {
		n += parent.Child(above).Throttles()
	}
	return n
}
