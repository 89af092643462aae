//go:build linux

package cgroup

import (
	"fmt"
	"os"
	"strings"
)

// BoundNodes returns the memory nodes that numactl --membind or systemd's NUMAPolicy=bind holds a process to.
//
// It reads only the start of numa_maps, such as "400000 bind=static:0-1 file=...". Even so the kernel walks the pages of the
// mappings that it lists, under a lock that the process's mmap calls wait for. A JVM's first mapping is its heap.
func BoundNodes(pid int) Set {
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
