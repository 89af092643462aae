//go:build linux

package proc

import "golang.org/x/sys/unix"

// SetNormalPolicy is for a thread of batch that is meant to keep a core: services wake on the core of one that is SCHED_IDLE, whatever
// its cgroup's weight. It drops errors: the thread may have ended, and batch's cgroup holds it back under any policy.
func SetNormalPolicy(thread int) {
	_ = unix.SchedSetAttr(thread, &unix.SchedAttr{Policy: unix.SCHED_NORMAL}, 0)
}

// AllowNormalPolicy lets a program that has lowered its own policy or priority return to the normal one, and no more. That takes a
// capability which the agent may not have.
func AllowNormalPolicy() {
	const niceZero = 20
	_ = unix.Setrlimit(unix.RLIMIT_NICE, &unix.Rlimit{Cur: niceZero, Max: niceZero})
}
