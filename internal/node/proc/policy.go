//go:build linux

package proc

import "golang.org/x/sys/unix"

// SetNormalPolicy is for a thread of batch that is meant to keep a core: services wake on the core of one that is SCHED_IDLE, whatever
// its cgroup's weight. It drops errors: the thread may have ended, and batch's cgroup holds it back under any policy.
func SetNormalPolicy(thread int) {
	_ = unix.SchedSetAttr(thread, &unix.SchedAttr{Policy: unix.SCHED_NORMAL}, 0)
}
