//go:build linux

package control

import (
	"context"
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/rundir"
	"sublet.example/sublet/mono"
)

const (
	// slowestFree is the least that a victim with a CPU frees in a second, once it has had toBegin. It is usually five times as much.
	slowestFree = grant.GiB
	toBegin     = 15 * time.Millisecond
	// A victim is stuck if it frees nothing for this long: at the highest weight, and at idle priority.
	stuckHurried, stuckIdle = 200 * time.Millisecond, 5 * time.Second
	// liftFor is how long a lifted victim may free nothing. The kernel may first make batch sit out its last slice.
	liftFor = 1500 * time.Millisecond
	// asGoodAsFree is the memory that an empty group may still show: the kernel settles its counts lazily.
	asGoodAsFree = 2 * blur
	// An empty group is waited for while it frees something this often. Processes' memory is held only by a passing reader.
	// Files are freed with the container's namespaces, or else lie in a shared tmpfs and will not come back.
	anonymousWithin, filesWithin = 3 * time.Second, 150 * time.Millisecond
)

// teardown is how a victim is getting on. The container's lock guards it.
type teardown struct {
	killedAt mono.Time // When it was sent SIGKILL. Zero before, and once its processes are gone.
	from     mono.Time // When it first had the highest weight after that.
	with     grant.Bytes
	least    grant.Bytes
	freedAt  mono.Time // When its memory fell to least.
	inside   bool      // It is too slow for a victim that has the highest weight, so it must still be inside batch.
	forced   bool
}

// Hurry follows the victims, and frees the memory of those that are stuck. It returns how many of the hurried ones are dying
// inside batch, because they had begun to exit before they were killed: the kernel neither lists nor moves such a process.
// If there are any, the caller must pause the other containers and give batch itself the highest weight.
func (t *Table) Hurry(now mono.Time, hurry bool) (inside int) {
	if !hurry {
		t.hurriedAt = 0
	} else if t.hurriedAt == 0 {
		t.hurriedAt = now
	}
	for _, c := range t.containers {
		if c.followTeardown(t.at.Dying, now, t.hurriedAt) {
			inside++
		}
	}
	return inside
}

// SlowToDie reports whether some victim still has processes, a while after its SIGKILL. It may be waiting for its own writes.
func (t *Table) SlowToDie(now mono.Time) bool {
	return slices.ContainsFunc(t.containers, func(c *Container) bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.teardown.killedAt != 0 && now.Sub(c.teardown.killedAt) >= stuckHurried
	})
}

// Undecided reports whether it is too early to tell if some hurried victim is dying inside batch.
func (t *Table) Undecided(now mono.Time) bool {
	return t.hurriedAt != 0 && slices.ContainsFunc(t.containers, func(c *Container) bool {
		k := c.State()
		return k.Phase == host.Dying && now.Sub(max(k.Since, t.hurriedAt)) < host.Step
	})
}

func (c *Container) followTeardown(dying cgroup.Group, now, hurriedAt mono.Time) (inside bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	d, memory, hurry := &c.teardown, c.state.Memory, hurriedAt != 0
	if hurry && c.state.Phase == host.Dying {
		c.hurriedAt = now
	}
	if d.killedAt == 0 {
		return false
	}
	if d.freedAt == 0 || memory < d.least {
		d.least, d.freedAt = memory, now
	}
	still := now.Sub(max(d.freedAt, hurriedAt))
	if !d.forced && (hurry && still >= stuckHurried || still >= stuckIdle) {
		d.forced = true
		go c.force(dying, c.init, func(int) bool { return true })
	}
	if !hurry {
		return false
	}
	if d.from < hurriedAt {
		d.from, d.with = now, memory
	}
	freeing := now.Sub(d.from) - toBegin
	d.inside = d.inside || freeing > 0 && d.with-memory < grant.Bytes(freeing.Seconds()*float64(slowestFree))
	return d.inside && still < liftFor && (!d.forced || now.Sub(d.freedAt) < stuckIdle)
}

// AwaitCalm comes before the removal of the container's cgroup. It puts that off after a hurried victim, while the services
// work off the queue that it caused.
func (c *Container) AwaitCalm() {
	const recovery = 2 * time.Second
	c.mu.Lock()
	hurriedAt := c.hurriedAt
	c.mu.Unlock()
	if hurriedAt != 0 {
		time.Sleep(recovery - mono.Now().Sub(hurriedAt))
	}
	c.reclaiming.Wait() // Or the kernel would wait for it, holding the lock of all cgroups.
}

// force frees the memory of a victim's processes that can't run: another program froze them, or they wait for a device.
func (c *Container) force(dying cgroup.Group, init int, stuck func(pid int) bool) {
	dying = c.diesIn(dying)
	namespace := func(pid int) string {
		link, _ := os.Readlink("/proc/" + strconv.Itoa(pid) + "/ns/pid") // A process that is gone is in none.
		return link
	}
	own := namespace(init)
	list := func() []int {
		left, _ := c.Group.Processes() // A group that is gone has none.
		moved, _ := dying.Processes()
		return slices.Concat(left, moved)
	}
	isVictims := func(pid int) bool { // Asked once the process is open, since its PID may have been reused.
		if c.OwnDying != nil {
			return slices.Contains(list(), pid)
		}
		return own != "" && own != namespace(os.Getpid()) && namespace(pid) == own
	}
	for _, pid := range list() {
		p, err := proc.Open(pid)
		if err != nil {
			continue
		}
		if stuck(pid) && isVictims(pid) {
			p.Signal(unix.SIGKILL)
			_ = dying.Only(cgroup.CPU, cgroup.Freezer).Add(pid) // One that has begun to exit needs no thaw.
			p.FreeMemory()
		}
		p.Close()
	}
}

// diesIn returns the group to which the container's processes are moved, given the node's.
func (c *Container) diesIn(dying cgroup.Group) cgroup.Group {
	if c.OwnDying != nil {
		return *c.OwnDying
	}
	return dying
}

// Await returns once every process is gone and the memory is back, and carries out a kill meanwhile. A driver calls it
// only for a container that is in no Table.
func (c *Container) Await(dying cgroup.Group) {
	if c.processes.Spawned() {
		killed := make(chan struct{})
		spared := context.AfterFunc(c.doomed, func() {
			defer close(killed)
			c.execute(dying)
		})
		c.processes.Wait()
		if !spared() {
			<-killed
		}
	}
	c.advance(host.Dying, mono.Now(), container.End{})
	c.mu.Lock()
	c.teardown = teardown{}
	c.mu.Unlock()
	c.stopSweep()
	c.awaitMemory()
}

func (c *Container) awaitMemory() {
	var least grant.Bytes
	var freedAt time.Time
	for pause := time.Millisecond; ; pause = min(2*pause, hurriedLook) {
		c.mu.Lock()
		c.readMemoryLocked(-1)
		if c.meter != nil {
			if cpu, err := c.meter.CPU(); err == nil {
				c.state.CPU = cpu
			}
		}
		held, within := c.usage.Anonymous, anonymousWithin
		if held-c.usage.Shared <= asGoodAsFree {
			within = filesWithin
		}
		c.mu.Unlock()
		if freedAt.IsZero() || held < least {
			least, freedAt = held, time.Now()
		}
		if held <= asGoodAsFree || time.Since(freedAt) >= within {
			return
		}
		time.Sleep(pause)
	}
}

const hurriedLook = host.Step / 5

// execute kills the container. A throttled process takes seconds to die, so it is moved first.
func (c *Container) execute(dying cgroup.Group) {
	why := c.State().End
	_ = c.Folder.SetMark(rundir.Killed, why) // This process also has the reason in memory.
	if announcer, ok := c.processes.(Announcer); ok {
		announcer.Announce(why)
	}
	if c.overdue.Load() { // Whatever then can't be moved is hurried inside batch.
		c.processes.Stop()
	} else if why.Reason == container.LeaseExpired { // It must not run on while it waits for the move.
		c.hold(true)
	}
	go c.stopSweep()
	offload.Within(cgroup.MoveWithin, func() { c.haltAndMove(c.diesIn(dying)) })
	c.processes.Stop()
	c.mu.Lock()
	c.teardown.killedAt = mono.Now()
	c.mu.Unlock()
	c.hold(false)      // For whatever was not moved.
	_ = c.Group.Thaw() // Another program may have frozen it. If this fails, it is forced.
	time.AfterFunc(toBegin, func() { c.forceIfAsleep(dying) })
}

// haltAndMove moves only the processes that can run no more. Any other would run on at the victims' weight, and the first process,
// which passes the kill on, would wait its turn among them.
func (c *Container) haltAndMove(to cgroup.Group) {
	sig := unix.SIGSTOP
	init, _ := c.Init()
	if c.overdue.Load() { // A starved first process would be slow to pass its SIGKILL on.
		sig, init = unix.SIGKILL, 0
	}
	halted := proc.Halt(c.Group, sig, init)
	c.keepPolicy()
	c.Group.DrainOnly(to, cgroup.MoveWithin, func(pid int) bool { return pid == init || halted[pid] })
}

// forceIfAsleep does not wait to see a victim make no progress, if its SIGKILL has not woken it. A race may be lost by then.
func (c *Container) forceIfAsleep(dying cgroup.Group) {
	c.mu.Lock()
	killed, init := c.teardown.killedAt != 0, c.init
	c.mu.Unlock()
	if killed {
		c.force(dying, init, isAsleep)
	}
}

// isAsleep reports whether no signal can wake a process.
func isAsleep(pid int) bool {
	status, _ := proc.ReadStatus(pid)
	return status.State == proc.Blocked
}

// Destroy kills whatever is in a group, and removes the group. Given the dying group itself, it clears that.
func Destroy(g, dying cgroup.Group) error {
	const within = 10 * time.Second
	for began := time.Now(); ; time.Sleep(host.Step / 10) {
		if g.String() != dying.String() {
			g.Drain(dying, cgroup.MoveWithin)
		}
		proc.SignalGroup(g, unix.SIGKILL, 0)
		proc.SignalGroup(dying, unix.SIGKILL, 0) // Whatever is there is to die.
		_ = g.Thaw()                             // If it stays frozen, it can't be removed.
		if err := g.Remove(); err == nil || time.Since(began) > within {
			return err
		}
	}
}
