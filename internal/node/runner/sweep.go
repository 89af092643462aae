//go:build linux

package runner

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
)

// sweep is the collapsing of one container's memory. The task's lock guards it.
type sweep struct {
	wanted, running bool
	failures        int               // Jobs in a row that got no answer.
	unread          bool              // It has run since the container's memory was last read.
	by              *collapse.Sweeper // Set while a job is with one.
	next            collapse.Cursor   // Where the pass goes on.
	pass            collapse.Tally    // What that has met so far.
	began           grant.Bytes       // The container's small pages when that began.

	// These are of the last pass that found nothing to collapse.
	doneAt   mono.Time
	left     grant.Bytes
	why      string
	inherent bool
}

func small(c *host.Container) grant.Bytes { return c.Memory - c.Huge - c.Dirty }

func (t *task) keepSweepingLocked(all *collapse.Sweepers, now mono.Time, wanted bool) {
	s, c := &t.sweep, &t.state
	s.left = min(s.left, small(c))
	c.Collapsed = !collapse.Supported() || small(c) <= blur || s.doneAt != 0 && now.Sub(s.doneAt) < verdictLasts && small(c) <= s.left+blur
	c.StaysSmall = c.Collapsed && s.inherent
	if !collapse.Supported() {
		s.why = collapse.Unsupported
	}
	if s.wanted = wanted && !c.Collapsed && all != nil; s.wanted && !s.running {
		s.running, s.unread = true, true
		go func() {
			for t.sweepOnce(all) {
			}
		}()
	}
}

// sweepOnce has a sweeper do one short job, and reports whether another should follow.
func (t *task) sweepOnce(all *collapse.Sweepers) (more bool) {
	s := &t.sweep
	by, err := all.Take()
	t.mu.Lock()
	job := collapse.Job{Group: t.group, Request: t.record.Request.Memory, From: s.next}
	weight := t.record.Request.CPU
	if t.state.Paused {
		job.AtOnce = collapse.MostAtOnce
	} else { // The container needs most of its share itself.
		weight /= 2
	}
	if job.From.PID == 0 {
		s.pass, s.began = collapse.Tally{}, small(&t.state)
	}
	wanted := err == nil && s.wanted && t.state.Phase < host.Dying
	if wanted {
		s.by = by
	}
	t.mu.Unlock()

	var result collapse.Result
	if wanted {
		done := make(chan struct{})
		go t.unblock(by, done)
		result, err = by.Do(&job, weight)
		close(done)
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	if taken := wanted && s.by == nil; by != nil && !taken {
		all.GiveBack(by, err == nil)
	}
	if s.by = nil; wanted {
		s.next = result.Next
		s.pass.Add(&result.Tally)
	}
	if s.failures++; err == nil {
		s.failures = 0
	}
	switch {
	case err != nil && s.failures < mostFailures: // The next step tries again.
	case err != nil:
		s.doneAt, s.left, s.why, s.inherent = mono.Now(), small(&t.state), "its sweeper failed: "+err.Error(), false
	case wanted && s.next.PID == 0 && s.pass.Collapsed == 0:
		s.doneAt, s.left, s.why, s.inherent = mono.Now(), s.began, s.pass.Why(), s.pass.Inherent()
	default:
		more = wanted && s.wanted
	}
	s.running = more
	return more
}

// unblock refills a paused container's quota whenever its sweeper has only waited for a while, until the job is done.
func (t *task) unblock(by *collapse.Sweeper, done <-chan struct{}) {
	var meter *cgroup.Meter
	var before, waited time.Duration
	for {
		select {
		case <-done:
			return
		case <-time.After(blockedFor):
		}
		if !t.snapshot().Paused {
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
		if waited += blockedFor; cpu != before || runnable(by.Group) > 0 || t.refill(waited) {
			waited = 0
		}
		before = cpu
	}
}

// stopSweep ends a job that is under way. Its call holds all of a process's memory, and whoever lets go of that last
// must free it. So the sweeper dies as a victim does.
func (t *task) stopSweep() {
	t.mu.Lock()
	by := t.sweep.by
	t.sweep.by = nil
	t.mu.Unlock()
	if by != nil {
		by.Dismiss()
	}
}
