//go:build linux

package runner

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

// teardown is how a victim is getting on. The task's lock guards it.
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
func (b *Table) Hurry(now mono.Time, hurry bool) (inside int) {
	if !hurry {
		b.hurriedAt = 0
	} else if b.hurriedAt == 0 {
		b.hurriedAt = now
	}
	for _, t := range b.tasks {
		if t.followTeardown(b.at, now, b.hurriedAt) {
			inside++
		}
	}
	return inside
}

// SlowToDie reports whether some victim still has processes, a while after its SIGKILL. It may be waiting for its own writes.
func (b *Table) SlowToDie(now mono.Time) bool {
	return slices.ContainsFunc(b.tasks, func(t *task) bool {
		t.mu.Lock()
		defer t.mu.Unlock()
		return t.teardown.killedAt != 0 && now.Sub(t.teardown.killedAt) >= stuckHurried
	})
}

// Undecided reports whether it is too early to tell if some hurried victim is dying inside batch.
func (b *Table) Undecided(now mono.Time) bool {
	return b.hurriedAt != 0 && slices.ContainsFunc(b.tasks, func(t *task) bool {
		c := t.snapshot()
		return c.Phase == host.Dying && now.Sub(max(c.Since, b.hurriedAt)) < host.Step
	})
}

func (t *task) followTeardown(at Layout, now, hurriedAt mono.Time) (inside bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	d, memory, hurry := &t.teardown, t.state.Memory, hurriedAt != 0
	if hurry && t.state.Phase == host.Dying {
		t.hurriedAt = now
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
		go force(t.group, at.Dying, t.waiter, func(int) bool { return true })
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

// awaitCalm puts off the clearing up after a hurried victim, while the services work off the queue that it caused.
func (t *task) awaitCalm() {
	const recovery = 2 * time.Second
	t.mu.Lock()
	hurriedAt := t.hurriedAt
	t.mu.Unlock()
	if hurriedAt != 0 {
		time.Sleep(recovery - mono.Now().Sub(hurriedAt))
	}
}

// force frees the memory of a victim's processes that can't run: another program froze them, or they wait for a device.
func force(g, dying cgroup.Group, waiter int, stuck func(pid int) bool) {
	namespace := func(pid int) string {
		link, _ := os.Readlink("/proc/" + strconv.Itoa(pid) + "/ns/pid") // A process that is gone is in none.
		return link
	}
	own := namespace(waiter)
	left, _ := g.Processes() // A group that is gone has none.
	moved, _ := dying.Processes()
	for _, pid := range slices.Concat(left, moved) {
		p, err := proc.Open(pid)
		if err != nil {
			continue
		}
		if own != "" && own != namespace(os.Getpid()) && stuck(pid) && namespace(pid) == own {
			p.Signal(unix.SIGKILL)
			_ = dying.Only(cgroup.CPU, cgroup.Freezer).Add(pid) // One that has begun to exit needs no thaw.
			p.FreeMemory()
		}
		p.Close()
	}
}

// await returns once every process is gone and the memory is back. The waiter is the first process of a PID
// namespace, so killing it kills the rest, in parallel, and it exits only after them.
func (t *task) await(at Layout, waiter *proc.Process) {
	if waiter != nil {
		killed := make(chan struct{})
		spared := context.AfterFunc(t.doomed, func() {
			defer close(killed)
			t.execute(at, waiter)
		})
		waiter.Wait()
		if !spared() {
			<-killed
		}
		waiter.Close()
	}
	t.advance(host.Dying, mono.Now(), container.End{})
	t.mu.Lock()
	t.teardown = teardown{}
	t.mu.Unlock()
	t.stopSweep()
	t.awaitMemory()
}

func (t *task) awaitMemory() {
	var least grant.Bytes
	var freedAt time.Time
	for pause := time.Millisecond; ; pause = min(2*pause, hurriedLook) {
		t.mu.Lock()
		t.readMemoryLocked(-1)
		if t.meter != nil {
			if cpu, err := t.meter.CPU(); err == nil {
				t.state.CPU = cpu
			}
		}
		held, within := t.usage.Anonymous, anonymousWithin
		if held-t.usage.Shared <= asGoodAsFree {
			within = filesWithin
		}
		t.mu.Unlock()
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
func (t *task) execute(at Layout, waiter *proc.Process) {
	why := t.snapshot().End
	_ = t.folder.setMark(killedFile, why) // This process also has the reason in memory.
	if t.overdue.Load() {                 // Whatever then can't be moved is hurried inside batch.
		waiter.Signal(unix.SIGKILL)
	} else if why.Reason == container.LeaseExpired { // It must not run on while it waits for the move.
		t.hold(true)
	}
	go t.stopSweep()
	offload.Within(cgroup.MoveWithin, func() {
		if t.overdue.Load() {
			proc.SignalGroup(t.group, unix.SIGKILL, 0) // A starved waiter would be slow to pass its SIGKILL on.
		}
		t.keepPolicy()
		t.group.Drain(at.Dying, cgroup.MoveWithin)
	})
	waiter.Signal(unix.SIGKILL)
	t.mu.Lock()
	t.teardown.killedAt = mono.Now()
	t.mu.Unlock()
	t.hold(false)      // For whatever was not moved.
	_ = t.group.Thaw() // Another program may have frozen it. If this fails, it is forced.
	time.AfterFunc(toBegin, func() { t.forceIfAsleep(at) })
}

// forceIfAsleep does not wait to see a victim make no progress, if its SIGKILL has not woken it. A race may be lost by then.
func (t *task) forceIfAsleep(at Layout) {
	t.mu.Lock()
	dying, waiter := t.teardown.killedAt != 0, t.waiter
	t.mu.Unlock()
	if dying {
		force(t.group, at.Dying, waiter, isAsleep)
	}
}

// isAsleep reports whether no signal can wake a process.
func isAsleep(pid int) bool {
	status, _ := proc.ReadStatus(pid)
	return status.State == proc.Blocked
}
