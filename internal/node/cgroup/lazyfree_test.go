//go:build linux

package cgroup

import (
	"testing"

	"sublet.example/sublet/grant"
)

func TestHeapOnTheListsOfFileCacheCountsAsUsed(t *testing.T) {
	g := tree(t, map[string]string{
		"cpu.stat": "usage_usec 0\n", "memory.current": "9000\n",
		"memory.stat": "anon 6000\nfile 3000\nshmem 1000\nfile_dirty 0\nfile_writeback 0\ninactive_file 6500\nactive_file 500\nfile_mapped 0\n",
		"meminfo": "MemTotal: 10000 kB\nMemAvailable: 8000 kB\nBuffers: 100 kB\nCached: 2900 kB\nActive(file): 500 kB\nInactive(file): 6500 kB\n" +
			"Dirty: 0 kB\nWriteback: 0 kB\nAnonPages: 6000 kB\nShmem: 1000 kB\n",
	})
	group, err := g.Meter()
	if err != nil {
		t.Fatal(err)
	}
	defer group.Close()
	if got, err := group.Memory(); err != nil || got.Used != 7000 || got.Clean != 2000 {
		t.Errorf("a group: %+v, %v", got, err)
	}
	var machine Machine
	if err := machine.meminfo.open(g.path(Memory, "", "meminfo")); err != nil {
		t.Fatal(err)
	}
	defer machine.Close()
	if got, err := machine.Memory(); err != nil || got.Used != 7000*grant.KiB {
		t.Errorf("the machine: %+v, %v", got, err)
	}
}
