//go:build linux

package cgroup

import "sublet.example/sublet/grant"

// dropKernelCaches frees the names and inodes that the kernel keeps for a v1 group whose processes have gone. v1 does not say
// which of the kernel's memory could be dropped, so all of it counts as used, and after the group's removal it would count in
// the parent for ever. The group's file cache goes too, so a usual amount is left alone.
func (g Group) dropKernelCaches() {
	const usual = 16 * grant.MiB
	var kernel int64
	if g.V2 || g.Dirs[Memory] == "" || readNumbers(g.path(Memory, "memory.kmem.usage_in_bytes", ""), &kernel) != nil || grant.Bytes(kernel) <= usual {
		return
	}
	if pids, err := readIDs(g.path(Memory, "cgroup.procs", "")); err == nil && len(pids) == 0 && len(g.Children()) == 0 {
		_ = write(g.path(Memory, "memory.force_empty", ""), "0") // What stays is counted as used, which only lends less.
	}
}
