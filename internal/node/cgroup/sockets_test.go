//go:build linux

package cgroup

import (
	"fmt"
	"os"
	"testing"

	"sublet.example/sublet/grant"
)

func TestSocketBuffersCountAsUsedOnEitherVersion(t *testing.T) {
	const heap, limit = 32 * grant.MiB, 64 * grant.MiB
	for _, v2 := range []bool{false, true} {
		g := tree(t, nil)
		g.V2 = v2
		fill := func(sockets grant.Bytes) {
			stat := "total_rss %d\ntotal_shmem 0\ntotal_cache 0\ntotal_dirty 0\ntotal_writeback 0\ntotal_inactive_file 0\ntotal_active_file 0\ntotal_mapped_file 0\n" +
				"anon %[1]d\nshmem 0\nfile 0\nfile_dirty 0\nfile_writeback 0\ninactive_file 0\nactive_file 0\nfile_mapped 0\nsock %d\n"
			for name, text := range map[string]string{
				"cpu.stat": "", "cpuacct.usage": "", "memory.stat": fmt.Sprintf(stat, int64(heap), int64(sockets)), "memory.current": itoa(int64(heap + sockets)),
				"memory.usage_in_bytes": itoa(int64(heap)), "memory.kmem.tcp.usage_in_bytes": itoa(int64(sockets)),
			} {
				if err := os.WriteFile(g.path(Memory, name, name), []byte(text), 0o600); err != nil {
					t.Fatal(err)
				}
			}
		}
		fill(0)
		m, err := g.Meter()
		if err != nil {
			t.Fatal(err)
		}
		for _, sockets := range []grant.Bytes{0, 48 * grant.MiB, 49 * grant.MiB, 0} {
			fill(sockets)
			u, err := m.MemoryWithin(grant.MiB / 2)
			if err != nil || u.Used != heap+sockets || u.Sockets != sockets || u.SocketsEscape(limit) != (sockets > 48*grant.MiB) {
				t.Errorf("v2 %v, with %v in sockets: %+v, %v", v2, sockets, u, err)
			}
		}
		m.Close()
	}
}
