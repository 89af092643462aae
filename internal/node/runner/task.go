//go:build linux

package runner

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
	"sublet.example/sublet/mono"
)

// task is one container. A goroutine of its own sees it through its life, so no caller waits for the kernel.
type task struct {
	record record // Fixed before the task is shared, but for PID and Birth, which only its own goroutine sets.
	folder folder
	group  cgroup.Group
	batch  cgroup.Group

	// doomed ends when the container is to be killed.
	doomed  context.Context
	doom    context.CancelFunc
	overdue atomic.Bool // The lease had run out by then.

	// Only the Table's caller touches these.
	limits   host.ContainerLimits
	standing turn
	denial   denial
	doubted  bool // See [Runner.Doubt].

	looking atomic.Bool   // Whoever sets it may touch leftFor.
	leftFor time.Duration // How long the processes that its command left behind have had.
	heldUp  atomic.Bool   // It is paused, or wants more CPU than batch has.

	filled atomic.Pointer[func() bool] // See [Runner.NoteShortage].

	weighted atomic.Bool // Its threads are to have the normal policy.

	namesDrop sync.WaitGroup // None begins once it is Dying.

	mu        sync.Mutex
	state     host.Container
	meter     *cgroup.Meter // Nil until the group is there, and once it is Gone.
	readAt    mono.Time
	waiter    int          // The waiter's PID, once the command may have begun.
	usage     cgroup.Usage // The last reading.
	inodesAt  mono.Time    // When its files in /dev/shm were last counted.
	inodesOf  grant.Bytes  // The kernel's memory then.
	names     names
	pause     pause
	sweep     sweep
	teardown  teardown
	hurriedAt mono.Time // When it last died at the highest weight.
}

func newTask(at Layout, r record) *task {
	t := &task{record: r, folder: at.folder(r.ID), group: at.group(r.ID), batch: at.Batch, waiter: r.PID}
	t.doomed, t.doom = context.WithCancel(context.Background())
	t.state = host.Container{
		ID: r.ID, Request: r.Request, Priority: r.Priority, Notice: r.Notice, Deadline: r.deadline(),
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

// unlessKilled runs a step that may hang with the disk. A kill leaves it behind, so it must change nothing in the task.
func (t *task) unlessKilled(step func() error) error {
	done := make(chan error, 1)
	go func() { done <- step() }()
	select {
	case err := <-done:
		return err
	case <-t.doomed.Done():
		return t.doomed.Err()
	}
}

// openMeter starts the readings, and opens the quota. Without them the container counts at its request until it is Gone.
func (t *task) openMeter() error {
	meter, meterErr := t.group.Meter()
	quota, quotaErr := t.group.OpenQuota()
	err := cmp.Or(meterErr, quotaErr)
	t.mu.Lock()
	defer t.mu.Unlock()
	switch t.meter, t.pause.quota = meter, quota; {
	case t.state.Phase == host.Gone:
		t.closeMeterLocked()
	case err != nil:
		t.closeMeterLocked()
		t.state.Memory = t.state.Request.Memory
	}
	return err
}

func (t *task) closeMeterLocked() {
	if t.meter != nil {
		t.meter.Close()
	}
	t.pause.quota.Close()
	t.meter, t.pause.quota = nil, nil
}

// pidShortage must be asked before the container's group is removed.
func (t *task) pidShortage() pidShortage {
	switch {
	case t.group.RefusedPIDFromAbove(t.batch):
		return refusedPID
	case t.batch.TimesAtPIDCap() > t.record.PIDsRefused:
		return maybeRefusedPID
	}
	return enoughPIDs
}

// hasGroup reports whether the container's group is there.
func (t *task) hasGroup() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.meter != nil
}

// finish makes the task Gone.
func (t *task) finish(end container.End) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.closeMeterLocked()
	t.state.Huge, t.state.Dirty, t.state.Paused = 0, 0, false
	t.state.Phase, t.state.Since, t.state.End, t.state.Memory = host.Gone, mono.Now(), end, 0
}
