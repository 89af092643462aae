//go:build linux

package linux

import (
	"log/slog"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

const (
	diskEvery = time.Second
	// Services use a disk once one has waited noticedWait for it, in usedLooks of the last eight looks. A stray wait must not
	// count: under the limit, a task that needs one block waits behind all that a writer has queued.
	noticedWait, usedLooks = time.Millisecond, 4
	// diskLiftFor is how long the limit stays off after a victim was hurried or slow. One that waits for its own writes can't die.
	diskLiftFor = 2 * time.Second
)

// diskLimit limits batch's IO while any service uses a disk. A low weight or class only orders the requests that are still in
// the kernel, and a commit then waits for all that batch has already sent to the disk.
type diskLimit struct {
	scope Scope
	rate  grant.Bytes // Zero for no limit.
	log   *slog.Logger

	hurriedAt atomic.Int64 // A mono.Time.

	mu      sync.Mutex               // Held while the kernel's files are written, which a step must not wait for.
	waited  map[string]time.Duration // By each service's cgroup, at the last look.
	looks   uint8                    // A bit for each of the last ones, set if a service had waited.
	failing bool
}

// hurry lifts the limit for a while. It is all that the keeper does with it.
func (d *diskLimit) hurry(now mono.Time) {
	if now.Sub(mono.Time(d.hurriedAt.Swap(int64(now)))) >= diskLiftFor {
		go d.keep(nil)
	}
}

// keep puts the limit on or off, and returns it.
func (d *diskLimit) keep(services []Found) grant.Bytes {
	d.mu.Lock()
	defer d.mu.Unlock()
	limit := d.choose(mono.Now(), services)
	err := d.scope.batch().LimitIO(limit)
	if err != nil && !d.failing && d.rate > 0 {
		d.log.Warn("batch's disk IO can't be limited", "cause", err)
	}
	d.failing = err != nil
	return limit
}

// choose returns the limit. A service whose waits can't be read is taken to use a disk.
func (d *diskLimit) choose(now mono.Time, services []Found) grant.Bytes {
	if d.rate == 0 || now.Sub(mono.Time(d.hurriedAt.Load())) < diskLiftFor {
		return 0
	}
	waited := make(map[string]time.Duration, len(services))
	d.looks <<= 1
	for _, s := range services {
		if s.Cgroup == "" {
			continue
		}
		group := d.scope.Parent.Child(s.Cgroup)
		total, err := group.IOWait()
		before, known := d.waited[s.Cgroup]
		if waited[s.Cgroup] = total; err != nil && group.Exists() || known && total-before >= noticedWait {
			d.looks |= 1
		}
	}
	if d.waited = waited; bits.OnesCount8(d.looks) < usedLooks {
		return 0
	}
	return d.rate
}
