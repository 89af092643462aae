//go:build linux

package linux

import (
	"sync/atomic"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
)

// capSlack is how far above its use batch's memory cap stays while memory is on its way back.
const capSlack = 32 * grant.MiB

// memoryCap holds batch as a whole to its memory. It goes by the kernel's file, not by what it last wrote.
type memoryCap struct {
	group   cgroup.Group
	limiter *cgroup.Limiter
	repairs *atomic.Uint64 // Limits that were found changed by another program.
	memory  grant.Bytes    // What this process last wrote, to tell a repair from a change. Zero means nothing yet.

	lowering chan error                    // Non-nil while the cap is being lowered in the background.
	raised   atomic.Pointer[chan struct{}] // Closed once a rise that waits for that has been written.
	lowerErr error                         // Of the last lowering.
}

func (c *memoryCap) close() {
	if c.limiter != nil {
		c.limiter.Close()
	}
}

// follow moves batch's cap toward want, without ever making the kernel choose a victim: while batch holds more
// than want, or a victim's memory is on its way back, the cap stays at what the containers may claim.
func (c *memoryCap) follow(want, used, claim grant.Bytes, dying bool) error {
	if c.isLowering() {
		return c.lowerErr
	}
	is, err := c.limiter.Memory()
	if err != nil {
		return err
	}
	if c.memory != 0 && is != c.memory {
		c.repairs.Add(1)
	}
	if used+capSlack > want || dying {
		want = max(want, min(is, max(claim, used+capSlack)))
	}
	switch want = cgroup.WholePages(max(want, capSlack)); {
	case want < is: // The kernel may first have to drop cache, which is slow.
		done := make(chan error, 1)
		c.lowering, c.memory = done, want
		go func() { done <- c.group.SetMemory(want) }()
		return c.lowerErr
	case want > is:
		err = c.limiter.RaiseMemory(want)
	}
	if c.memory, c.lowerErr = want, nil; err != nil {
		c.memory = 0
	}
	return err
}

// trimmedCap returns the cap that holds batch to so much file cache. There is none while batch has under half of that, so
// a program that grows between two looks always finds cache to push out.
func trimmedCap(cache grant.Bytes, batch *cgroup.Usage) grant.Bytes {
	if cache == 0 || batch.Clean+batch.Dirty < cache/2 {
		return never
	}
	const (
		grain      = 16 * grant.MiB  // So that it is not written at every step.
		mostAtOnce = 256 * grant.MiB // On v2 the cap can't rise again until the kernel has dropped that.
	)
	return max(batch.Used-batch.Dirty+cache, batch.Charged-mostAtOnce) / grain * grain
}

func (c *memoryCap) isLowering() bool {
	select {
	case err := <-c.lowering:
		c.lowered(err)
	default:
	}
	return c.lowering != nil
}

func (c *memoryCap) lowered(err error) {
	if c.lowering, c.lowerErr = nil, err; err != nil {
		c.memory = 0
	}
	if cgroup.IsBusy(err) { // Batch grew meanwhile.
		c.lowerErr = nil
	}
}

// makeRoom raises the cap to at least claim, for a container that starts before the next step.
func (c *memoryCap) makeRoom(claim grant.Bytes) error {
	if c.isLowering() && c.memory < claim {
		lowering, done, raised := c.lowering, make(chan error, 1), make(chan struct{})
		c.lowering, c.memory = done, cgroup.WholePages(claim)
		c.raised.Store(&raised)
		go func() {
			defer close(raised)
			<-lowering //nolint:errcheck // It must land first, and the rise makes its failure moot.
			done <- c.group.SetMemory(claim)
		}()
		return nil
	}
	is, err := c.limiter.Memory()
	if err != nil || is >= claim {
		return err
	}
	c.memory = 0
	return c.limiter.RaiseMemory(claim)
}

// awaitRoom returns once the cap has risen as makeRoom was last asked. Any goroutine may call it.
func (c *memoryCap) awaitRoom() {
	if raised := c.raised.Load(); raised != nil {
		<-*raised
	}
}
