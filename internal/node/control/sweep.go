//go:build linux

package control

import (
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/collapse"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

const (
	// blockedFor is the time between looks at whether a sweeper waits for its container.
	blockedFor = 50 * time.Millisecond
	// verdictLasts is how long a pass that found nothing stands. A fork's child may exit, and fragments may be compacted.
	verdictLasts = 30 * time.Second
	// mostFailures is how many sweepers in a row may die on one container. The keeper kills them if the agent is late.
	mostFailures = 5
	// pausedWeight is how many times its container's weight a sweeper has while that waits for it. The sweep costs the same either way.
	pausedWeight = 4
)

// sweep is the collapsing of one container's memory. The container's lock guards it.
type sweep struct {
	wanted, running bool
	failures        int               // Jobs in a row that got no answer.
	unread          bool              // It has run since the container's memory was last read.
	by              *collapse.Sweeper // Set while a job is with one.
	next            collapse.Cursor   // Where the pass goes on.
	pass            collapse.Tally    // What that has met so far.
	began           grant.Bytes       // The container's small pages when that began.

	largest largest

	// These are of the last pass that found nothing to collapse.
	doneAt   mono.Time
	left     grant.Bytes
	why      string
	inherent bool
}

func small(k *host.Container) grant.Bytes { return k.Memory - k.Huge - k.Dirty }

func (c *Container) keepSweepingLocked(all *collapse.Sweepers, now mono.Time, wanted bool) {
	s, k := &c.sweep, &c.state
	c.followLargestLocked(now)
	s.left = min(s.left, small(k))
	k.Collapsed = !collapse.Supported() || small(k) <= blur || s.doneAt != 0 && now.Sub(s.doneAt) < verdictLasts && small(k) <= s.left+blur
	k.StaysSmall = k.Collapsed && s.inherent
	if !collapse.Supported() {
		s.why = collapse.Unsupported
	}
	if s.wanted = wanted && !k.Collapsed && all != nil; s.wanted && !s.running {
		s.running, s.unread = true, true
		go func() {
			for c.sweepOnce(all) {
			}
		}()
	}
}

// sweepOnce has a sweeper do one short job, and reports whether another should follow.
func (c *Container) sweepOnce(all *collapse.Sweepers) (more bool) {
	s := &c.sweep
	by, err := all.Take()
	c.mu.Lock()
	job := collapse.Job{Group: c.Group, Request: c.Request.Memory, From: s.next}
	weight := c.Request.CPU
	if c.state.Paused {
		job.AtOnce, weight = collapse.MostAtOnce, pausedWeight*max(weight, grant.Core)
	} else { // The container needs most of its share itself.
		weight /= 2
	}
	if job.From.PID == 0 {
		s.pass, s.began = collapse.Tally{}, small(&c.state)
	}
	wanted := err == nil && s.wanted && c.state.Phase < host.Dying
	if wanted {
		s.by = by
	}
	c.mu.Unlock()

	var result collapse.Result
	if wanted {
		done := make(chan struct{})
		go c.unblock(by, done)
		result, err = by.Do(&job, weight)
		close(done)
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	if taken := wanted && s.by == nil; by != nil && !taken {
		all.GiveBack(by, err == nil)
	}
	if s.by = nil; wanted {
		s.next, c.state.Swept = result.Next, c.state.Swept+result.CPU
		s.pass.Add(&result.Tally)
	}
	if s.failures++; err == nil {
		s.failures = 0
	}
	switch {
	case err != nil && s.failures < mostFailures: // The next step tries again.
	case err != nil:
		s.doneAt, s.left, s.why, s.inherent = mono.Now(), small(&c.state), "its sweeper failed: "+err.Error(), false
	case wanted && s.next.PID == 0 && s.pass.Collapsed == 0:
		s.doneAt, s.left, s.why, s.inherent = mono.Now(), s.began, s.pass.Why(), s.pass.Inherent()
	default:
		more = wanted && s.wanted
	}
	s.running = more
	return more
}

// unblock refills a paused container's quota whenever its sweeper has only waited for a while, until the job is done.
func (c *Container) unblock(by *collapse.Sweeper, done <-chan struct{}) {
	var meter *cgroup.Meter
	var before, waited time.Duration
	for {
		select {
		case <-done:
			return
		case <-time.After(blockedFor):
		}
		if !c.State().Paused {
			continue
		}
		if meter == nil {
			var err error
			if meter, err = by.Group.Meter(); err != nil { // It has been dismissed.
				return
			}
			defer meter.Close()
		}
		cpu, _ := meter.CPU() // Likewise.
		if waited += blockedFor; cpu != before || runnable(by.Group) > 0 || c.refill(waited) {
			waited = 0
		}
		before = cpu
	}
}

// stopSweep ends a job that is under way. Its call holds all of a process's memory, and whoever lets go of that last
// must free it. So the sweeper dies as a victim does.
func (c *Container) stopSweep() {
	c.mu.Lock()
	by := c.sweep.by
	c.sweep.by = nil
	c.mu.Unlock()
	if by != nil {
		by.Dismiss()
	}
}
