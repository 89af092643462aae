//go:build linux

package realtime

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/cgroup"
)

// class is a scheduling policy and a priority within it.
type class struct{ policy, priority uint32 }

var (
	normal  = class{unix.SCHED_NORMAL, 0}
	service = class{unix.SCHED_RR, 1}
	// These two start processes that belong in batch. The agent also unpacks images and copies output, so it only takes turns with the services.
	agent  = class{unix.SCHED_RR | unix.SCHED_RESET_ON_FORK, service.priority}
	keeper = class{unix.SCHED_RR | unix.SCHED_RESET_ON_FORK, service.priority + 1}
)

// change moves those of the threads that are of one class to another, and counts them. Any other class is the program's own choice.
// Unlike sched_setattr, the call that it makes leaves a thread's nice value for its return.
func change(threads []int, from, to class) (changed int, _ error) {
	for _, thread := range threads {
		if is, err := unix.SchedGetAttr(thread, 0); err != nil || (class{is.Policy, is.Priority}) != from {
			continue
		}
		_, _, errno := unix.Syscall(unix.SYS_SCHED_SETSCHEDULER, uintptr(thread), uintptr(to.policy), uintptr(unsafe.Pointer(&to.priority)))
		if errno != 0 && errno != unix.ESRCH {
			return changed, fmt.Errorf("the kernel refuses it real-time priority (%w); with CONFIG_RT_GROUP_SCHED, that takes cgroup v1 "+
				"with cpu mounted apart from cpuacct, and a cpu.rt_runtime_us in the node's parent cgroup", errno)
		}
		changed++
	}
	return changed, nil
}

func ownThreads() (threads []int) {
	entries, _ := os.ReadDir("/proc/self/task") // The keeper can do nothing without /proc.
	for _, entry := range entries {
		thread, _ := strconv.Atoi(entry.Name())
		threads = append(threads, thread)
	}
	return threads
}

// counted returns a group whose processes are listed by the hierarchy that counts their CPU. They stay there when they are lifted.
func counted(g cgroup.Group) cgroup.Group {
	dir := g.Dirs[cgroup.CPUAcct]
	return cgroup.Group{V2: g.V2, Dirs: map[cgroup.Controller]string{cgroup.CPU: dir, cgroup.Memory: dir}}
}

func threadsOf(g cgroup.Group) []int {
	g = counted(g)
	g.Nested = true
	threads, _ := g.Threads() // A group that is gone has none.
	return threads
}

// needsLift reports whether real-time threads have to run in the parent's own share of the CPU. With CONFIG_RT_GROUP_SCHED each group
// needs a budget, which holds on every core, and those of siblings add up to one core's time at most. Three services would each be
// stopped on any core that they had used for a third of a second.
func needsLift(parent cgroup.Group) bool {
	return parent.BudgetsRealTime() && parent.Dirs[cgroup.CPU] != parent.Dirs[cgroup.CPUAcct]
}

// lift moves a service's processes to the parent's share of the CPU.
func lift(g, parent cgroup.Group) {
	g.Nested = true
	pids, _ := g.Processes() // A group that is gone has none.
	for _, pid := range pids {
		_ = parent.Only(cgroup.CPU).Add(pid) // One that stays behind is refused its priority.
	}
}

// putBack undoes lift. The kernel keeps back a process that still has a real-time thread.
func putBack(g cgroup.Group) {
	pids, _ := counted(g).Processes() // A group that is gone has none.
	for _, pid := range pids {
		_ = g.Only(cgroup.CPU).Add(pid) // It may have exited.
	}
	for _, name := range counted(g).Children() {
		putBack(g.Child(name))
	}
}

// release gives a service the normal policy and its own share again. It may wait long.
func release(g, parent cgroup.Group) {
	const passes = 4 // A thread that is started meanwhile inherits its policy.
	for range passes {
		if changed, _ := change(threadsOf(g), service, normal); changed == 0 { // Root is never refused that.
			break
		}
	}
	if needsLift(parent) {
		putBack(g)
	}
}

// KeepUp is for the agent. While any service is real-time, it gives that priority to the threads that this process has now.
// Otherwise it takes it away. It may wait long.
func KeepUp(parent cgroup.Group, anyRealTime bool) error {
	if anyRealTime {
		return rise(parent, agent)
	}
	_, err := change(ownThreads(), service, normal)
	return err
}

// rise gives a class to the threads that this process has now.
func rise(parent cgroup.Group, to class) error {
	var unlifted error
	if is, err := unix.SchedGetAttr(os.Getpid(), 0); err == nil && is.Policy == normal.policy && needsLift(parent) {
		unlifted = parent.Only(cgroup.CPU).Add(os.Getpid())
	}
	_, err := change(ownThreads(), normal, to)
	return errors.Join(unlifted, err)
}
