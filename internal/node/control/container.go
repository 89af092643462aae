//go:build linux

package control

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/rundir"
	"sublet.example/sublet/mono"
)

// Handle is all that it takes to measure, limit and kill a container, whichever driver started it.
type Handle struct {
	ID            container.ID
	Parent, Group cgroup.Group // Its cgroup, in one of [Groups.Parents].
	// OwnDying, if set, is a group in [Groups.Dying] where only this container dies. One with no single first process needs it, or
	// nobody could tell its processes from other victims' once they had been moved.
	OwnDying *cgroup.Group
	Folder   rundir.Folder // For what an agent and a keeper must tell each other of it.
	Request  grant.Resources
	CPULimit grant.MilliCPU // Zero if it has none.
	Priority int32
	Notice   time.Duration
	Patience time.Duration
	Started  mono.Time // When the node admitted it.
}

// Container is one container under control. A goroutine of its own sees it through its life, so no caller waits for the kernel.
// Its methods are for its driver, and any goroutine may call them.
type Container struct {
	Handle
	processes Processes
	instance  Instance // Nil in a keeper.

	doomed  context.Context
	doom    context.CancelFunc
	overdue atomic.Bool // The lease had run out by then.

	// Only the Table's caller touches these.
	limits   host.ContainerLimits
	standing turn
	denial   denial

	heldUp atomic.Bool // It is paused, waits for its dirty pages, or wants more CPU than batch has.

	weighted atomic.Bool // Its threads are to have the normal policy.

	reclaiming sync.WaitGroup // Its drop of names, and its brake. Neither begins once it is Dying.

	mu        sync.Mutex
	state     host.Container
	meter     *cgroup.Meter // Nil until the group is there, and once it is Gone.
	readAt    mono.Time
	begun     bool         // Its command may have begun.
	emptied   bool         // Its processes have all gone.
	init      int          // The first process of its PID namespace, if its driver has one.
	usage     cgroup.Usage // The last reading.
	unmapping unmapping
	inodesAt  mono.Time   // When its files in /dev/shm were last counted.
	inodesOf  grant.Bytes // The kernel's memory then.
	names     names
	surveys   surveys
	squeeze   squeezeCount
	mostCache grant.Bytes // The most of its charge that any reading found not to be in use.
	pause     pause
	brake     brake
	sweep     sweep
	teardown  teardown
	hurriedAt mono.Time // When it last died at the highest weight.
}

// New returns a container that is being started.
func New(h Handle, p Processes) *Container {
	c := &Container{Handle: h, processes: p}
	c.doomed, c.doom = context.WithCancel(context.Background())
	c.state = host.Container{ID: h.ID, Request: h.Request, Priority: h.Priority, Notice: h.Notice, Patience: h.Patience, Started: h.Started, Since: h.Started}
	return c
}

// Adopt returns a container that another process started, and may since have warned or killed. The last two arguments are those of Begin.
func Adopt(h Handle, p Processes, init int, deadline time.Duration) *Container {
	c := New(h, p)
	c.Begin(init, deadline)
	c.resumeKill()
	if m, ok := c.Folder.Mark(rundir.Warned); ok {
		c.advance(host.Warned, m.At, m.End)
	}
	return c
}

// Ended returns a container of which only the end is left.
func Ended(h Handle, p Processes, end container.End) *Container {
	c := New(h, p)
	c.Finish(end)
	return c
}

// resumeKill takes over a kill of another process's, which may have stopped between the mark and the signal.
func (c *Container) resumeKill() {
	if m, ok := c.Folder.Mark(rundir.Killed); ok && c.advance(host.Dying, m.At, m.End) {
		c.doom()
	}
}

// Confine makes the container's cgroup. It gets a weight, not a quota: v1 refuses to lower a parent's quota under a
// child's, and a container may as well use what the others leave.
func (c *Container) Confine(pids int) error {
	g := c.Group
	if err := g.Make(); err != nil {
		return err
	}
	if ceiling, capped := c.ceiling(); capped {
		if err := g.SetQuota(ceiling); err != nil {
			return err
		}
	}
	errs := []error{
		g.SetWeight(c.Request.CPU), g.SetMemory(c.memoryCap()), g.LimitSockets(c.memoryCap()), g.DenySwap(), g.KillAsOne(), g.SetPIDs(pids), c.openMeter(),
	}
	return cmp.Or(errs...)
}

// Begin comes just before the command is let go, and reports whether it still should be. init is the first process of the container's
// PID namespace, or zero if it has several. The deadline counts from Started.
func (c *Container) Begin(init int, deadline time.Duration) (wanted bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.begun, c.init, c.state.Deadline = true, init, deadline
	return c.state.Phase == host.Live
}

// Init returns what Begin was given, and whether that has been called.
func (c *Container) Init() (pid int, begun bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.init, c.begun
}

// LiftDeadline is for a command that has exited. The time that its node takes to keep its output is not its own.
func (c *Container) LiftDeadline() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.state.Deadline = 0
}

// Emptied is for a container whose processes have all gone, and whose output is still being kept. It can't grow, so it no longer
// counts as paused, and is not killed for waiting.
func (c *Container) Emptied() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.emptied = true
}

// Kill has the container's goroutine kill it. The first reason stands.
func (c *Container) Kill(why container.End) {
	if c.advance(host.Dying, mono.Now(), why) {
		c.doom()
	}
}

// Doomed returns a context that ends when the container is to be killed.
func (c *Container) Doomed() context.Context { return c.doomed }

// HeldUp reports whether the container is paused, or wants more CPU than batch has.
func (c *Container) HeldUp() bool { return c.heldUp.Load() }

// advance moves the container on to a later phase, and reports whether it did.
func (c *Container) advance(to host.Phase, at mono.Time, end container.End) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.state.Phase >= to {
		return false
	}
	c.state.Phase, c.state.Since, c.state.End = to, at, end
	return true
}

// State returns the container as of its last readings. While it is Dying, its End is the reason for its kill, if there was one.
func (c *Container) State() host.Container {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.state
}

// SetPreparing sets [host.Container.Preparing].
func (c *Container) SetPreparing(preparing bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.state.Preparing = preparing
}

// openMeter starts the readings, and opens the quota. Without them the container counts at its request until it is Gone.
func (c *Container) openMeter() error {
	c.Group.UndoCutDrop()
	meter, meterErr := c.Group.Meter()
	quota, quotaErr := c.Group.OpenQuota()
	err := cmp.Or(meterErr, quotaErr)
	c.mu.Lock()
	defer c.mu.Unlock()
	switch c.meter, c.pause.quota = meter, quota; {
	case c.state.Phase == host.Gone:
		c.closeMeterLocked()
	case err != nil:
		c.closeMeterLocked()
		c.state.Memory = c.state.Request.Memory
	}
	return err
}

func (c *Container) closeMeterLocked() {
	if c.meter != nil {
		c.meter.Close()
	}
	c.pause.quota.Close()
	c.meter, c.pause.quota = nil, nil
}

// hasGroup reports whether the container's group is there.
func (c *Container) hasGroup() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.meter != nil
}

// Finish makes the container Gone. Like Await, it is for a driver only if the container is in no Table.
func (c *Container) Finish(end container.End) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closeMeterLocked()
	c.state.Huge, c.state.Dirty, c.state.Paused, c.state.Overhead = 0, 0, false, host.Overhead{}
	c.state.Phase, c.state.Since, c.state.End, c.state.Memory = host.Gone, mono.Now(), end, 0
}
