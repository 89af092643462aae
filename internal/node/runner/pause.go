//go:build linux

package runner

import (
	"math"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/collapse"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// handover is how long the agent and the keeper may both be writing to the containers' quotas, when one takes over from the other.
const handover = time.Second

// squeezedAt is how much of a minute some container may be denied, before sweepers work only for those that are paused.
const squeezedAt = 20 * time.Second

// jitter is how much a container at its High may grow unpaused. One that has stopped growing there runs on.
const jitter = blur / 2

// LeastHeadroom is the room that a paused container needs to go on. It would overshoot less.
const LeastHeadroom = 8 * grant.MiB

// trickle is the quota of a container that is paused, or sits out a turn. Unlike the freezer or a signal, a quota cuts no system
// call short. A longer period would leak less, but before Linux 6.18 a thread may be throttled while it holds a lock of the kernel's.
var trickle = cgroup.Quota{Time: 1_000, Period: 250_000}

// drip takes its place once a paused container has grown by mostLeaked. That one spends its time in page faults, and so is unlikely to
// hold any lock but that of its own memory.
var drip = cgroup.Quota{Time: 1_000, Period: 1_000_000}

const mostLeaked = 16 * grant.MiB

// pause is a container's own quota. The task's lock guards it.
type pause struct {
	quota *cgroup.QuotaFile // Open for as long as the task's meter is.
	below grant.Bytes       // Its memory when it was last under its High.
	from  grant.Bytes       // Its memory when it was paused.
	want  bool              // Apart from any turn that it sits out.
	held  bool              // The quota was last seen in force.

	allowance allowance // Only the Table's goroutine uses it.
}

// Bound pauses the containers that grow past their High, or all of them, and collapses those that are marked. It
// returns how far the nearest of the others is from its High.
func (b *Table) Bound(now mono.Time, l *host.Limits, pauseAll bool) (headroom grant.Bytes) {
	if now.Sub(b.boundAt) > 2*host.Step { // Another process may have been in charge.
		b.inChargeAt = now
		if b.sweepers == nil {
			go collapse.KillSweepers(b.at.Batch, b.at.Dying)
		}
	}
	b.boundAt, headroom = now, math.MaxInt64
	unsure := now.Sub(b.inChargeAt) < handover
	squeezed := false
	for _, t := range b.tasks {
		t.limits, squeezed = host.ContainerLimits{High: l.High}, squeezed || t.denial.lastMinute(now) > squeezedAt
	}
	for _, c := range l.Containers {
		if t := b.byID[c.ID]; t != nil {
			t.limits = c
		}
	}
	b.markSwollen(l.Cache)
	live := false
	for _, t := range b.tasks {
		t.mu.Lock()
		live = live || t.state.Phase < host.Dying
		if t.state.Phase < host.Dying && t.meter != nil && t.waiter != 0 {
			headroom = min(headroom, t.judgeLocked())
			t.pause.want = t.overLimitLocked(now) || t.state.Paused || pauseAll || t.standing.swollen
			t.keepHeldLocked(t.pause.want || t.standing.out, unsure)
			t.keepSweepingLocked(b.sweepers, now, t.limits.Collapse && !pauseAll && (t.state.Paused || !squeezed))
		} else if t.state.Phase == host.Live && t.limits.High > 0 { // It is about to start.
			headroom = min(headroom, t.limits.High)
		}
		t.mu.Unlock()
	}
	if !live && b.sweepers != nil { // The grant may now fall to nothing, and their own memory is batch's.
		b.sweepers.DismissIdle()
	}
	return headroom
}

// judgeLocked decides whether the container is paused, and returns how much it may grow before it must be looked at again.
func (t *task) judgeLocked() (headroom grant.Bytes) {
	c, high := &t.state, t.limits.High
	bounded := c.Phase == host.Live && high > 0 && high < c.Request.Memory
	if !bounded || c.Memory < high && (!c.Paused || c.Memory+LeastHeadroom <= high) || t.pause.below == 0 {
		t.pause.below, c.Paused = c.Memory-c.Dirty, false
	}
	if !c.Paused {
		t.pause.from = c.Memory - c.Dirty
	}
	if c.Paused = c.Paused || c.Memory-c.Dirty > t.pause.below+jitter; !bounded || c.Paused {
		return math.MaxInt64
	}
	return high - c.Memory
}

// keepHeldLocked puts the quota on or off. It drops errors: the next step tries again, and the group may have just gone.
func (t *task) keepHeldLocked(want, unsure bool) {
	p := &t.pause
	if p.quota == nil || !want && !p.held && !unsure {
		return
	}
	ceiling, capped := t.ceiling()
	switch is, err := p.quota.Quota(); {
	case err != nil:
	case want:
		p.held = is == t.leastLocked() || p.quota.SetQuota(t.leastLocked()) == nil
	case capped:
		p.held = is != ceiling && p.quota.SetQuota(ceiling) != nil
	default:
		p.held = is.CPU() != 0 && p.quota.LiftQuota() != nil
	}
}

func (t *task) leastLocked() cgroup.Quota {
	if c := &t.state; c.Paused && c.Memory-c.Dirty > t.pause.from+mostLeaked {
		return drip
	}
	return trickle
}

// hold puts the quota on or off at once, whoever wrote it last.
func (t *task) hold(want bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.keepHeldLocked(want, true)
}

// refill lets a paused container run for a moment, and reports whether it did. Before Linux 6.18 it may have been throttled
// inside a page fault, and its sweeper then waits for that to end. A sweeper waits for other things too, so the wait that it
// takes doubles with what the container has leaked.
func (t *task) refill(waited time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	p, c := &t.pause, &t.state
	doublings := min(max(0, c.Memory-c.Dirty-p.from)/(mostLeaked/2), 16)
	return p.held && p.quota != nil && waited >= blockedFor<<doublings && p.quota.SetQuota(t.leastLocked()) == nil
}

// WhySmall says why the last pass over a container's memory left some of it in small pages, or is empty.
func (b *Table) WhySmall(id container.ID) string {
	t := b.byID[id]
	if t == nil {
		return ""
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.sweep.why
}
