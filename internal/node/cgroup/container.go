//go:build linux

package cgroup

import (
	"cmp"
	"path/filepath"
	"slices"
)

// KillAsOne has the kernel's out-of-memory killer take all of g's processes if it takes one. Only v2 can.
func (g Group) KillAsOne() error {
	if !g.V2 {
		return nil
	}
	return write(g.path(Memory, "", "memory.oom.group"), "1")
}

// OOMKills counts the processes that the out-of-memory killer has taken on this machine, in any group.
func OOMKills() (int64, error) { return readKey("/proc/vmstat", "oom_kill") }

// FreePIDs returns how many more processes and threads g's own cap allows.
func (g Group) FreePIDs() (int64, error) {
	var most int64
	if err := readNumbers(g.path(PIDs, "pids.max", "pids.max"), &most); err != nil {
		return 0, err
	}
	now, err := g.PIDs()
	return most - now, err
}

// Mounts returns g's folders by the paths at which a container's programs look for their own group, and parent's
// wherever g has none. The JVM ignores all of v1's limits unless it finds a cpuset too.
func (g Group) Mounts(parent Group) map[string]string {
	const top = "/sys/fs/cgroup"
	if g.V2 {
		return map[string]string{top: g.String()}
	}
	mounts := map[string]string{}
	for _, c := range slices.Concat(required, []Controller{CPUSet, IO}) {
		if dir := cmp.Or(g.Dirs[c], parent.Dirs[c]); dir != "" {
			mounts[filepath.Join(top, string(c))] = dir
		}
	}
	return mounts
}

// YieldCPU gives g only the CPU that its siblings leave.
func (g Group) YieldCPU() error {
	_ = g.SetWeight(0) // For a kernel with no cpu.idle. A group that is idle already takes no weight.
	return writeIfThere(g.path(CPU, "cpu.idle", "cpu.idle"), "1")
}
