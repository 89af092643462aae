//go:build linux

package proc

import (
	"slices"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/cgroup"
)

// SignalGroup signals every process of a group but the one to spare. It lists them twice, since a PID may be reused in between.
func SignalGroup(g cgroup.Group, sig unix.Signal, spare int) {
	pids, _ := g.Processes() // A group that is gone has none.
	handles := map[int]*Process{}
	for _, pid := range pids {
		if p, err := Open(pid); err == nil {
			handles[pid] = p
		}
	}
	pids, _ = g.Processes()
	for pid, p := range handles {
		if pid != spare && slices.Contains(pids, pid) {
			p.Signal(sig)
		}
		p.Close()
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
