//go:build linux

package proc

import (
	"cmp"
	"slices"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/cgroup"
)

const (
	// handlesAtOnce is how many processes are held open. A group may have more of them than this process may have open files.
	handlesAtOnce = 256
	// haltPasses bounds the rounds of [Halt], which a process that forks and exits could outrun for ever.
	haltPasses = 4
)

// SignalGroup signals every process of a group but the one to spare.
func SignalGroup(g cgroup.Group, sig unix.Signal, spare int) {
	signalRest(g.Processes, sig, spare, map[int]bool{})
}

// Halt is SignalGroup for SIGSTOP or SIGKILL, and goes on to the processes that were forked meanwhile. It returns those that it reached.
func Halt(g cgroup.Group, sig unix.Signal, spare int) (reached map[int]bool) {
	return halt(g.Processes, sig, spare)
}

func halt(list func() ([]int, error), sig unix.Signal, spare int) map[int]bool {
	reached := map[int]bool{}
	for range haltPasses {
		before := len(reached)
		if signalRest(list, sig, spare, reached); len(reached) == before {
			break
		}
	}
	return reached
}

// signalRest signals the processes that have not been reached, and adds them to those.
func signalRest(list func() ([]int, error), sig unix.Signal, spare int, reached map[int]bool) {
	pids, _ := list() // A group that is gone has none.
	pids = slices.DeleteFunc(pids, func(pid int) bool { return pid == spare || reached[pid] })
	// The one to spare is the oldest, and PIDs count up from it until they wrap. So a shell comes before the child whose death would have it take its next step.
	slices.SortFunc(pids, func(a, b int) int { return cmp.Compare(uint32(a-spare), uint32(b-spare)) })
	for some := range slices.Chunk(pids, handlesAtOnce) {
		handles := make([]*Process, len(some))
		for i, pid := range some {
			handles[i], _ = Open(pid) // One that can't be opened is not reached.
		}
		members, _ := list() // A PID may have been reused before its handle was opened.
		slices.Sort(members)
		for i, p := range handles {
			if p == nil {
				continue
			}
			if _, member := slices.BinarySearch(members, some[i]); member {
				p.Signal(sig)
				reached[some[i]] = true
			}
			p.Close()
		}
	}
}

// KillAndFree kills a group's processes, and frees their memory on the caller's CPU, since they may get none.
func KillAndFree(g cgroup.Group) {
	SignalGroup(g, unix.SIGKILL, 0)
	pids, _ := g.Processes() // A group that is gone has none.
	for _, pid := range pids {
		if p, err := Open(pid); err == nil {
			p.FreeMemory() // It does nothing to a process that was not killed.
			p.Close()
		}
	}
}
