//go:build linux

package runner

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

const (
	// moveWithin bounds the move out of the throttle. It waits on a kernel lock that a starved process may hold.
	moveWithin = 150 * time.Millisecond
	// slowestFree is the least that a victim with a CPU frees in a second. It is usually ten times as much.
	slowestFree = grant.GiB
	// asGoodAsFree is the memory that an empty group may still show: the kernel settles its counts lazily.
	asGoodAsFree = 16 * grant.MiB
	// freeWithin is how long an empty group may hold more. What it holds after that, such as a file that it left in
	// a shared tmpfs, will not come back; it goes on counting as batch's.
	freeWithin = 3 * time.Second
	// readEvery is how old a live container's readings may be.
	readEvery = 900 * time.Millisecond
)

// task is one container. A goroutine of its own sees it through its life, so no caller waits for the kernel.
type task struct {
	record record // Fixed before the task is shared, but for PID and Birth, which only its own goroutine sets.
	folder folder
	group  cgroup.Group

	// doomed ends when the container is to be killed.
	doomed context.Context
	doom   context.CancelFunc

	// turn, if it is set before doomed ends, holds the kill back until it is closed.
	turn chan struct{}

	// Only the Table's caller touches these.
	standing turn
	denial   denial

	mu     sync.Mutex
	state  host.Container
	meter  *cgroup.Meter // Nil until the group is there, and once it is Gone.
	readAt mono.Time
	waiter int // The waiter's PID, once the command may have begun.
	// A dying container is stuck once its memory falls too slowly from what it was at its first reading.
	stuck     bool
	dyingAt   mono.Time
	dyingWith grant.Bytes
	freedAt   mono.Time // When its memory last fell.
}

func newTask(at Layout, r record) *task {
	t := &task{record: r, folder: at.folder(r.ID), group: at.group(r.ID), waiter: r.PID}
	t.doomed, t.doom = context.WithCancel(context.Background())
	t.state = host.Container{
		ID: r.ID, Request: r.Request, Priority: r.Priority, Notice: r.Notice, Deadline: r.Deadline,
		Started: r.Started, Since: r.Started,
	}
	return t
}

// advance moves the task on to a later phase, and reports whether it did.
func (t *task) advance(to host.Phase, at mono.Time, end container.End) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.state.Phase >= to {
		return false
	}
	t.state.Phase, t.state.Since, t.state.End = to, at, end
	return true
}

func (t *task) snapshot() host.Container {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.state
}

// kill marks the end and has the task's goroutine carry it out.
func (t *task) kill(why container.End) {
	if t.advance(host.Dying, mono.Now(), why) {
		t.doom()
	}
}

func (t *task) queue() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.turn, t.state.Waiting = make(chan struct{}), true
}

func (t *task) release() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.state.Waiting = false
	close(t.turn)
}

// excuse starts afresh the count of how fast the container's memory comes back.
func (t *task) excuse() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.dyingAt, t.freedAt = 0, 0
}

// openMeter starts the readings. Without a meter the container counts at its request until it is Gone.
func (t *task) openMeter() error {
	meter, err := t.group.Meter()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.meter = meter; err != nil {
		t.state.Memory = t.state.Request.Memory
	}
	return err
}

// hasGroup reports whether the container's group is there. A step must not look for one that is not: the kernel would
// have it wait for every start and removal that is under way.
func (t *task) hasGroup() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.meter != nil
}

// measure refreshes the readings if they are due.
func (t *task) measure(now mono.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	before := t.state.Memory
	if t.state.Phase == host.Dying || now.Sub(t.readAt) >= readEvery {
		t.readAt = now
		t.readLocked(grant.MiB)
		if t.meter != nil {
			t.denial.read(now, t.state.CPU, t.record.Request.CPU)
		}
	}
	if t.state.Phase != host.Dying || t.state.Waiting {
		return
	}
	if t.dyingAt == 0 {
		t.dyingAt, t.dyingWith = now, t.state.Memory
	}
	if t.freedAt == 0 || t.state.Memory < before {
		t.freedAt = now
	}
	freeing := now.Sub(t.dyingAt) - moveWithin
	t.stuck = t.stuck || freeing > 0 && t.dyingWith-t.state.Memory < grant.Bytes(freeing.Seconds()*float64(slowestFree))
}

// readLocked keeps the last readings if it can't get new ones. It returns the memory that processes hold.
func (t *task) readLocked(slack grant.Bytes) grant.Bytes {
	if t.meter == nil {
		return 0
	}
	if cpu, err := t.meter.CPU(); err == nil {
		t.state.CPU = cpu
	}
	usage, err := t.meter.MemoryWithin(slack)
	if err == nil {
		t.state.Memory = usage.Used
	}
	return usage.Anonymous
}

// await returns once every process is gone and the memory is back. The waiter is the first process of a PID
// namespace, so killing it kills the rest, in parallel, and it exits only after them.
func (t *task) await(at Layout, waiter *Process) {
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
	for pause, began := time.Millisecond, time.Now(); time.Since(began) < freeWithin; pause = min(2*pause, host.Step) {
		t.mu.Lock()
		held := t.readLocked(-1)
		t.mu.Unlock()
		if held <= asGoodAsFree {
			break
		}
		time.Sleep(pause)
	}
}

// execute kills the container. A throttled process takes seconds to die, so it is moved first.
func (t *task) execute(at Layout, waiter *Process) {
	_ = t.folder.setMark(killedFile, t.snapshot().End) // This process also has the reason in memory.
	if t.turn != nil {
		stopGroup(t.group, t.record.PID)
		<-t.turn
	}
	t.group.Drain(at.Dying, moveWithin)
	waiter.Signal(unix.SIGKILL)
}

// finish makes the task Gone.
func (t *task) finish(end container.End) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.meter != nil {
		t.meter.Close()
	}
	t.meter, t.stuck = nil, false
	t.state.Phase, t.state.Since, t.state.End, t.state.Memory = host.Gone, mono.Now(), end, 0
}
