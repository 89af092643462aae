//go:build linux

package cgroup

import (
	"fmt"
	"testing"

	"sublet.example/sublet/grant"
)

// Each case has 5000 of heap on the lists of file cache, beside 1000 of other heap, and 2000 of cache that is really there.
func TestHeapOnTheListsOfFileCacheCountsAsUsed(t *testing.T) {
	for name, c := range map[string]struct{ lockedFile, lockedHeap, ramfs, batchMapped int }{
		"alone": {}, "beside a locked file": {lockedFile: 4000}, "beside locked heap": {lockedHeap: 1000}, "beside a ramfs": {ramfs: 4000},
		"beside locked heap, and a file that batch maps": {lockedHeap: 1000, batchMapped: 800},
	} {
		pinned, locked := c.lockedFile+c.ramfs, c.lockedFile+c.lockedHeap
		g := tree(t, map[string]string{
			"cpu.stat": "usage_usec 0\n", "memory.current": fmt.Sprintln(9000 + pinned),
			"memory.stat": fmt.Sprintf("anon 6000\nfile %d\nshmem 1000\nfile_dirty 0\nfile_writeback 0\ninactive_file 6500\nactive_file 500\n"+
				"file_mapped %d\nunevictable %d\n", 3000+pinned, c.lockedFile+c.batchMapped, locked+c.ramfs),
			"meminfo": fmt.Sprintf("MemTotal: %d kB\nMemAvailable: 8000 kB\nBuffers: 100 kB\nCached: %d kB\nActive(file): 500 kB\nInactive(file): 6500 kB\n"+
				"Dirty: 0 kB\nWriteback: 0 kB\nAnonPages: 6000 kB\nShmem: 1000 kB\nMapped: %d kB\nMlocked: %d kB\nUnevictable: %d kB\n",
				10000+pinned, 2900+pinned, c.lockedFile+c.batchMapped, locked, locked+c.ramfs),
		})
		want := grant.Bytes(7000 + pinned)
		group, err := g.Meter()
		if err != nil {
			t.Fatal(err)
		}
		group.SetUnlocked(grant.Bytes(c.batchMapped))
		// A group's counters can't tell a ramfs from locked heap.
		if got, err := group.Memory(); err != nil || c.ramfs == 0 && (got.Used != want || got.Clean != 2000) {
			t.Errorf("%s, a group: %+v, %v", name, got, err)
		}
		group.Close()
		var machine Machine
		machine.SetUnlocked(grant.Bytes(c.batchMapped) * grant.KiB)
		if err := machine.meminfo.open(g.path(Memory, "", "meminfo")); err != nil {
			t.Fatal(err)
		}
		if got, err := machine.Memory(); err != nil || got.Used != want*grant.KiB {
			t.Errorf("%s, the machine: %+v, %v", name, got, err)
		}
		machine.Close()
	}
}
