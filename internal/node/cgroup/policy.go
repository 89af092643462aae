//go:build linux

package cgroup

import (
	"fmt"
	"os"
	"strings"
)

// BoundByPolicy returns the memory nodes that numactl --membind or systemd's NUMAPolicy=bind holds g's processes to, or
// those of the groups directly beneath it. A policy is inherited, so it asks the first and the last process of each.
func (g Group) BoundByPolicy() (nodes Set) {
	groups := []Group{g}
	for _, name := range g.Children() {
		groups = append(groups, g.Child(name))
	}
	for _, g := range groups {
		if pids, _ := readIDs(g.path(Memory, "cgroup.procs", "cgroup.procs")); len(pids) > 0 { // A group that is gone has none.
			nodes = nodes.With(boundNodes(pids[0])).With(boundNodes(pids[len(pids)-1]))
		}
	}
	return nodes
}

// boundNodes reads only the start of numa_maps, such as "400000 bind=static:0-1 file=...". The kernel walks the pages of each mapping that it lists.
func boundNodes(pid int) Set {
	maps, err := os.Open(fmt.Sprintf("/proc/%d/numa_maps", pid))
	if err != nil {
		return nil // It has exited.
	}
	defer maps.Close()
	var start [128]byte
	n, _ := maps.Read(start[:])
	fields := strings.Fields(string(start[:n]))
	if len(fields) < 2 || !strings.HasPrefix(fields[1], "bind") {
		return nil
	}
	_, list, _ := strings.Cut(fields[1], ":")
	nodes, _ := ParseCPUs(list) // A list too long for the buffer leaves out little.
	return nodes
}
