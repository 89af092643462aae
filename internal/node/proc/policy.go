//go:build linux

package proc

import "golang.org/x/sys/unix"

// Batch's threads are SCHED_IDLE, on top of their cgroup's cpu.idle. The kernel then never counts one as hot in its core's
// cache, and moves it to an empty core sooner, which gives a lone thread a tenth more. But services wake on the core of such
// a thread whatever its cgroup's weight, so one that is meant to keep a core must be SCHED_NORMAL.

// niceZero is the RLIMIT_NICE that lets a thread leave SCHED_IDLE, and no more.
const niceZero = 20

// BecomeIdle is for the thread that will exec a container's command. Raising the limit takes a capability that the agent may not
// have. The thread then keeps the normal policy, since a program that asked for that would be refused.
func BecomeIdle() {
	if unix.Setrlimit(unix.RLIMIT_NICE, &unix.Rlimit{Cur: niceZero, Max: niceZero}) == nil {
		SetPolicy(0, unix.SCHED_IDLE)
	}
}

// MayLeaveIdle reports whether a thread could return to SCHED_NORMAL by itself.
func MayLeaveIdle(thread int) bool {
	var limit unix.Rlimit
	return unix.Prlimit(thread, unix.RLIMIT_NICE, nil, &limit) == nil && limit.Cur >= niceZero
}

// SetPolicy drops errors: the thread may have ended, and batch's cgroup holds it back under either policy.
func SetPolicy(thread int, policy uint32) {
	_ = unix.SchedSetAttr(thread, &unix.SchedAttr{Policy: policy}, 0)
}
