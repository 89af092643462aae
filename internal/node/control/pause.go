//go:build linux

package control

import (
	"math"
	"slices"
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
// It is then down to a third of its request. Less than that is usual where CPU is overcommitted.
const squeezedAt = 40 * time.Second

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

// pause is a container's own quota. The container's lock guards it.
type pause struct {
	quota *cgroup.QuotaFile // Open for as long as the container's meter is.
	below grant.Bytes       // Its memory when it was last under its High.
	from  grant.Bytes       // Its memory when it was paused.
	want  bool              // Apart from any turn that it sits out.
	loose bool              // See [Table.Loosen].
	held  bool              // The quota was last seen in force.

	allowance allowance // Only the Table's goroutine uses it.
	burst     burst
}

// Bound pauses the containers that grow past their High, or all of them, and collapses those that are marked. It
// returns how far the nearest of the others is from its High.
func (t *Table) Bound(now mono.Time, l *host.Limits, pauseAll bool) (headroom grant.Bytes) {
	if now.Sub(t.boundAt) > 2*host.Step { // Another process may have been in charge.
		t.inChargeAt = now
		if t.sweepers == nil {
			for _, parent := range t.at.Parents {
				go collapse.KillSweepers(parent, t.at.Dying)
			}
		}
	}
	t.boundAt, headroom = now, math.MaxInt64
	unsure := now.Sub(t.inChargeAt) < handover
	squeezed := false
	for _, c := range t.containers {
		c.limits, squeezed = host.ContainerLimits{High: l.High}, squeezed || c.denial.lastMinute(now) > squeezedAt
	}
	for _, k := range l.Containers {
		if c := t.byID[k.ID]; c != nil {
			c.limits = k
		}
	}
	t.markSwollen(l.Cache)
	live := false
	for _, c := range t.containers {
		c.mu.Lock()
		live = live || c.state.Phase < host.Dying
		if c.state.Phase < host.Dying && c.meter != nil && c.begun {
			headroom = min(headroom, c.judgeLocked())
			braked := c.keepBrakingLocked(unsure)
			c.pause.want = c.overLimitLocked(now) || c.state.Paused || pauseAll || c.standing.swollen || braked || c.awaitsSurveyLocked(now)
			headroom = min(headroom, c.loosenLocked(t.loose))
			c.keepHeldLocked(c.pause.want || c.standing.out, unsure)
			c.timeBurstLocked()
			c.keepSweepingLocked(t.sweepers[c.Parent.String()], now, c.limits.Collapse && !pauseAll && !braked && (c.state.Paused || !squeezed))
		} else if c.state.Phase == host.Live && c.limits.High > 0 { // It is about to start.
			headroom = min(headroom, c.limits.High)
		}
		c.mu.Unlock()
	}
	if !live { // The grant may now fall to nothing, and their own memory is batch's.
		for _, sweepers := range t.sweepers {
			sweepers.DismissIdle()
		}
	}
	return headroom
}

// Loosen has Bound lift the quotas of containers that are paused or sit out, so that they let go of the kernel's locks. One that
// has grown by mostLeaked since it was paused is held all the same.
func (t *Table) Loosen(loose bool) { t.loose = loose }

// loosenLocked returns how much the container may grow for that, before it must be looked at again.
func (c *Container) loosenLocked(loose bool) (headroom grant.Bytes) {
	if c.pause.loose = loose && c.leastLocked() != drip; c.pause.loose && c.state.Paused {
		return mostLeaked
	}
	return math.MaxInt64
}

// HoldsAny reports whether some container is paused, or sits out a turn.
func (t *Table) HoldsAny() bool {
	return slices.ContainsFunc(t.containers, func(c *Container) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.pause.held
	})
}

// judgeLocked decides whether the container is paused, and returns how much it may grow before it must be looked at again.
func (c *Container) judgeLocked() (headroom grant.Bytes) {
	k, high := &c.state, c.limits.High
	bounded := k.Phase == host.Live && !c.emptied && high > 0 && high < k.Request.Memory
	if !bounded || k.Memory < high && (!k.Paused || k.Memory+LeastHeadroom <= high) || c.pause.below == 0 {
		c.pause.below, k.Paused = k.Memory-k.Dirty, false
	}
	if !k.Paused {
		c.pause.from = k.Memory - k.Dirty
	}
	if k.Paused = k.Paused || k.Memory-k.Dirty > c.pause.below+jitter; !bounded || k.Paused {
		return math.MaxInt64
	}
	return high - k.Memory
}

// keepHeldLocked puts the quota on or off. It drops errors: the next step tries again, and the group may have just gone.
func (c *Container) keepHeldLocked(want, unsure bool) {
	p := &c.pause
	want = want && !p.loose
	if p.quota == nil || !want && !p.held && !unsure {
		return
	}
	ceiling, capped := c.ceiling()
	switch is, err := p.quota.Quota(); {
	case err != nil:
	case want:
		p.held = is == c.leastLocked() || p.quota.SetQuota(c.leastLocked()) == nil
	case capped:
		p.held = is != ceiling && p.quota.SetQuota(ceiling) != nil
	default:
		p.held = is.CPU() != 0 && p.quota.LiftQuota() != nil
	}
}

func (c *Container) leastLocked() cgroup.Quota {
	if k := &c.state; k.Paused && k.Memory-k.Dirty > c.pause.from+mostLeaked {
		return drip
	}
	return trickle
}

// hold puts the quota on or off at once, whoever wrote it last.
func (c *Container) hold(want bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pause.loose = false
	c.keepHeldLocked(want, true)
}

// refill lets a paused container run for a moment, and reports whether it did. Before Linux 6.18 it may have been throttled
// inside a page fault, and its sweeper then waits for that to end. A sweeper waits for other things too, so the wait that it
// takes doubles with what the container has leaked.
func (c *Container) refill(waited time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	p, k := &c.pause, &c.state
	doublings := min(max(0, k.Memory-k.Dirty-p.from)/(mostLeaked/2), 16)
	return p.held && p.quota != nil && waited >= blockedFor<<doublings && p.quota.SetQuota(c.leastLocked()) == nil
}

// WhySmall says why the last pass over a container's memory left some of it in small pages, or is empty.
func (t *Table) WhySmall(id container.ID) string {
	c := t.byID[id]
	if c == nil {
		return ""
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.sweep.why
}
