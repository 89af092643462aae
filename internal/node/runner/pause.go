//go:build linux

package runner

import (
	"math"
	"sync"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// handover is how long the agent and the keeper may both be writing to the freezers, when one takes over from the other.
const handover = time.Second

// squeezedAt is how much of a minute some container may be denied, before sweepers work only for those that are paused.
const squeezedAt = 20 * time.Second

// jitter is how much a container at its High may grow unpaused. One that has stopped growing there runs on.
const jitter = blur / 2

// LeastHeadroom is the room that a paused container needs to go on. It would overshoot less.
const LeastHeadroom = 8 * grant.MiB

// pause is a container's freezer. A write may wait for the kernel's lock on all cgroups, so a step makes none itself.
type pause struct {
	writing sync.Mutex

	// The task's lock guards these.
	below     grant.Bytes // Its memory when it was last under its High.
	want      bool
	busy      bool // A write is on its way.
	writtenAt mono.Time
	written   bool
}

// Bound pauses the containers that grow past their High, or all of them, and collapses those that are marked. It
// returns how far the nearest of the others is from its High.
func (b *Table) Bound(now mono.Time, l *host.Limits, pauseAll bool) (headroom grant.Bytes) {
	if now.Sub(b.boundAt) > 2*host.Step { // Another process may have been in charge.
		b.inChargeAt = now
		if b.sweepers == nil {
			go dismissSweepers(b.at)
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
	live := false
	for _, t := range b.tasks {
		t.mu.Lock()
		live = live || t.state.Phase < host.Dying
		if t.state.Phase < host.Dying && t.meter != nil && t.waiter != 0 {
			headroom = min(headroom, t.judgeLocked())
			t.keepFrozenLocked(now, t.state.Paused || pauseAll, unsure)
			t.keepSweepingLocked(b.sweepers, now, t.limits.Collapse && !pauseAll && (t.state.Paused || !squeezed))
		} else if t.state.Phase == host.Live && t.limits.High > 0 { // It is about to start.
			headroom = min(headroom, t.limits.High)
		}
		t.mu.Unlock()
	}
	if !live && b.sweepers != nil { // The grant may now fall to nothing, and their own memory is batch's.
		b.sweepers.dismissIdle()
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
	if c.Paused = c.Paused || c.Memory-c.Dirty > t.pause.below+jitter && t.group.CanFreeze(); !bounded || c.Paused {
		return math.MaxInt64
	}
	return high - c.Memory
}

func (t *task) keepFrozenLocked(now mono.Time, want, unsure bool) {
	p := &t.pause
	stale := (want || unsure) && now.Sub(p.writtenAt) >= handover/3
	if p.want = want; p.busy || want == p.written && !stale {
		return
	}
	p.busy = true
	go func() {
		p.writing.Lock()
		defer p.writing.Unlock()
		t.mu.Lock()
		want, dying := p.want, t.state.Phase >= host.Dying
		p.busy, p.written, p.writtenAt = false, want, mono.Now()
		t.mu.Unlock()
		if !dying { // A victim's freezer is its killer's.
			t.writeFreezer(want)
		}
	}()
}

func (t *task) freezeNow(frozen bool) {
	t.pause.writing.Lock()
	defer t.pause.writing.Unlock()
	t.writeFreezer(frozen)
}

// writeFreezer drops errors. A container that goes on growing shows in the next reading, and a pause is written again.
func (t *task) writeFreezer(frozen bool) {
	if frozen {
		_ = t.group.Freeze()
	} else {
		_ = t.group.Thaw()
	}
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
