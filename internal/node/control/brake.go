//go:build linux

package control

import (
	"cmp"
	"os"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/rundir"
)

// A quota stops no system call, and one call can dirty gigabytes. To interrupt it would cut short the copy of a program that ignores
// the count. On cgroup v2 the kernel slows it by batch's memory.high. On v1 it does so on the node's scratch disk. On a disk that services may
// use too, as that of a shared folder, only the container's own limit can: at that, each new page waits for an old one to be written.

const (
	// escape is how many more dirty pages show that a writer's quota does not hold it.
	escape = 32 * grant.MiB
	// brakedCache is the file cache that a brake leaves, and so how much the container can grow between two looks.
	brakedCache = 128 * grant.MiB
	// Once it has met the charge, the limit falls by brakeStep at each look. It rests for brakeEvery only when it can fall no further.
	brakeStep, brakeEvery = 8 * grant.MiB, 5 * time.Millisecond
	// brakeFile, in the container's folder, has a brakeRecord for as long as its limit may be lowered.
	brakeFile = "brake"
)

type brakeRecord struct {
	Version int
	Limit   grant.Bytes // What to put back.
}

// brake is the lowering of a writer's memory limit. The container's lock guards it. The container keeps its quota, and has no
// sweeper, for as long as the brake is running.
type brake struct{ wanted, running bool }

// noteDirty follows each decision on whether the container is a writer.
func (s *turn) noteDirty(dirty grant.Bytes) {
	if !s.writer {
		s.leastDirty, s.escaped = 0, false
		return
	}
	s.leastDirty = min(cmp.Or(s.leastDirty, dirty), dirty)
	s.escaped = s.escaped || dirty > s.leastDirty+escape
}

// keepBrakingLocked reports whether the brake is on, or about to be. It also lifts one that another process may have left.
func (c *Container) keepBrakingLocked(unsure bool) bool {
	if c.Group.V2 {
		return false
	}
	b := &c.brake
	b.wanted = c.standing.escaped
	if !b.running && (b.wanted && !c.sweep.running || unsure && c.Folder.Has(brakeFile)) {
		b.running = true
		c.reclaiming.Go(c.runBrake)
	}
	return b.wanted || b.running
}

// runBrake drops errors: the next step tries again, and the group may have just gone.
func (c *Container) runBrake() {
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.brake.running = false
	}()
	var r brakeRecord
	if path := c.Folder.Path(brakeFile); rundir.ReadJSON(path, &r, &r.Version) != nil {
		limits, err := c.Group.Limits()
		if r = (brakeRecord{rundir.Version, limits.Memory}); err != nil || r.Limit < c.memoryCap()-blur || rundir.CreateJSON(path, r) != nil {
			return
		}
	}
	for limit := r.Limit; c.Folder.Has(brakeFile); { // Whoever takes over removes it.
		usage, wanted := c.readForBrake()
		if !wanted {
			break
		}
		// It stops the growth first, since the writer would outrun the kernel's attempt to make room.
		next := min(limit-brakeStep, usage.Charged+escape)
		next = cgroup.WholePages(min(r.Limit, max(next, usage.Used-usage.Dirty+brakedCache)))
		last := limit
		if next != limit && c.Group.SetMemoryWithin(next, 2*brakeEvery) == nil {
			limit = next
		}
		if limit > last-brakeStep { // Until then, the writer trades its clean cache for dirty pages.
			time.Sleep(brakeEvery)
		}
	}
	for c.Group.SetMemory(r.Limit) != nil && c.State().Phase < host.Dying {
		time.Sleep(host.Step)
	}
	time.Sleep(host.Step) // A kill by the kernel that is under way is not counted yet.
	if c.Group.CountOOM().Outcome() == cgroup.NoOOM {
		_ = os.Remove(c.Folder.Path(brakeFile))
	}
}

func (c *Container) readForBrake() (_ cgroup.Usage, wanted bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.readMemoryLocked(-1)
	return c.usage, c.brake.wanted && c.state.Phase == host.Live
}

// Explain corrects the outcome of a kill by the kernel, which does not know that a limit was lower than the request.
func (c *Container) Explain(oom cgroup.OOM) cgroup.OOM {
	if oom == cgroup.OwnLimit && c.Folder.Has(brakeFile) {
		return cgroup.LoweredLimit
	}
	return oom
}
