//go:build linux

package control

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/collapse"
	"sublet.example/sublet/mono"
)

// groupHolding returns a folder that reads as a group with so much memory.
func groupHolding(t *testing.T, memory grant.Bytes) cgroup.Group {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"cpu.stat": "usage_usec 0\n", "cpu.max": "max 100000\n", "memory.current": fmt.Sprintln(int64(memory)),
		"memory.stat": "anon 0\nfile 0\nshmem 0\nfile_dirty 0\nfile_writeback 0\ninactive_file 0\nactive_file 0\nfile_mapped 0\n",
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return cgroup.Group{V2: true, Dirs: map[cgroup.Controller]string{cgroup.Memory: dir, cgroup.CPU: dir, cgroup.CPUAcct: dir}}
}

// Stray memory counts as the rest of the machine's, and so is taken from the containers' room.
func TestTheSweepersMemoryIsNotStray(t *testing.T) {
	const each = 9 * grant.MiB
	b := newTable(Groups{})
	b.sweepers = map[string]*collapse.Sweepers{"one": {}, "another": {}}
	check := func(sweeping, left grant.Bytes) {
		t.Helper()
		meter, err := groupHolding(t, sweeping+left).Meter()
		if err != nil {
			t.Fatal(err)
		}
		defer meter.Close()
		if unheld, stray := b.Measure(mono.Now(), &cgroup.Usage{Used: sweeping + left, Charged: sweeping + left}, meter.Memory); unheld != sweeping+left || stray != left {
			t.Errorf("with %v in sweepers and %v left behind, no container holds %v, of which %v is stray", sweeping, left, unheld, stray)
		}
	}
	var forget func()
	for _, parent := range []string{"one", "one", "another"} {
		var err error
		if forget, err = b.sweepers[parent].Watch(groupHolding(t, each)); err != nil {
			t.Fatal(err)
		}
	}
	check(3*each, 0)
	check(3*each, 100*grant.MiB)
	forget()
	check(2*each, 100*grant.MiB)
}
