//go:build linux

package runner

import (
	"sync"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/host"
)

// Batch's threads are SCHED_IDLE, on top of their cgroup's cpu.idle. The kernel then never counts one as hot in its core's
// cache, and moves it to an empty core sooner, which gives a lone thread a tenth more. But services wake on the core of such
// a thread whatever its cgroup's weight, so one that is meant to keep a core must be SCHED_NORMAL.

// niceZero is the RLIMIT_NICE that lets a thread leave SCHED_IDLE, and no more.
const niceZero = 20

// becomeIdle is for the thread that will exec a container's command. Raising the limit takes a capability that the agent may not
// have. The thread then keeps the normal policy, since a program that asked for that would be refused.
func becomeIdle() {
	if unix.Setrlimit(unix.RLIMIT_NICE, &unix.Rlimit{Cur: niceZero, Max: niceZero}) == nil {
		setPolicy(0, unix.SCHED_IDLE)
	}
}

func mayLeaveIdle(thread int) bool {
	var limit unix.Rlimit
	return unix.Prlimit(thread, unix.RLIMIT_NICE, nil, &limit) == nil && limit.Cur >= niceZero
}

// setPolicy drops errors: the thread may have ended, and batch's cgroup holds it back under either policy.
func setPolicy(thread int, policy uint32) {
	_ = unix.SchedSetAttr(thread, &unix.SchedAttr{Policy: policy}, 0)
}

// listing lets one goroutine at a time list a container's threads, so a wait for the cgroup file system ties up one thread.
var listing sync.Mutex

// keepPolicy gives the container's present threads the policy that it should have. New ones inherit it. It may block.
func (t *task) keepPolicy() {
	listing.Lock()
	defer listing.Unlock()
	var policy uint32 = unix.SCHED_IDLE
	if t.weighted.Load() || t.snapshot().Phase >= host.Dying {
		policy = unix.SCHED_NORMAL
	}
	threads, _ := t.group.Threads() // A group that is gone has none.
	for _, thread := range threads {
		if policy == unix.SCHED_NORMAL || mayLeaveIdle(thread) {
			setPolicy(thread, policy)
		}
	}
}
