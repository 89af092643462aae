//go:build linux

package proc

import (
	"cmp"
	"slices"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/cgroup"
)

// SignalGroup signals every process of a group but the one to spare.
func SignalGroup(g cgroup.Group, sig unix.Signal, spare int) {
	pids, _ := g.Processes() // A group that is gone has none.
	// The one to spare is the oldest, and PIDs count up from it until they wrap. So a shell comes before the child whose death would have it take its next step.
	slices.SortFunc(pids, func(a, b int) int { return cmp.Compare(uint32(a-spare), uint32(b-spare)) })
	SignalMembers(g, sig, slices.DeleteFunc(pids, func(pid int) bool { return pid == spare }))
}

// SignalMembers signals, in order, those of some processes that are in a group. A PID may have been reused since it was listed.
func SignalMembers(g cgroup.Group, sig unix.Signal, pids []int) {
	handles := map[int]*Process{}
	for _, pid := range pids {
		if p, err := Open(pid); err == nil {
			handles[pid] = p
			defer p.Close()
		}
	}
	members, _ := g.Processes() // A group that is gone has none.
	slices.Sort(members)
	for _, pid := range pids {
		if _, member := slices.BinarySearch(members, pid); member && handles[pid] != nil {
			handles[pid].Signal(sig)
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
