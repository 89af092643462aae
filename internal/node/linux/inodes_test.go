//go:build linux

package linux_test

import (
	"path/filepath"
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestSmallFilesInSharedMemoryAreToldFromALargeOne(t *testing.T) {
	r := open(t, newNode(t, 1))
	r.load("many", 256*grant.MiB, "files=24000")
	r.start("one", spec(256*grant.MiB, "sh", "-c", "dd if=/dev/zero of=/dev/shm/data bs=1M count=80 && echo ready && sleep 1000"))
	r.hear("one", "ready")
	r.await("many", "has inodes", func(c host.Container) bool { return c.Inodes > 2*grant.MiB })
	r.await("one", "has none", func(c host.Container) bool { return c.Memory >= 78*grant.MiB && c.Inodes == 0 })
}

func TestEmptyFilesInSharedMemoryCountAndFilesOnADiskDoNot(t *testing.T) {
	r := open(t, newNode(t, 1))
	const create = "; i=0; while [ $i -lt 24000 ]; do : >$i; i=$((i+1)); done; echo ready; while :; do sleep 0.1; done"
	r.start("empty", spec(256*grant.MiB, "sh", "-c", "cd /dev/shm"+create))
	r.hear("empty", "ready")
	r.await("empty", "has inodes", func(c host.Container) bool { return c.Inodes > 2*grant.MiB })
	r.start("disk", spec(256*grant.MiB, "sh", "-c", "dd if=/dev/zero of=/dev/shm/data bs=1M count=80"+create))
	r.hear("disk", "ready")
	r.await("disk", "has none", func(c host.Container) bool { return c.Memory >= 78*grant.MiB && c.Inodes < grant.MiB })
}

func TestNamesThatARunningContainerLookedUpAreDropped(t *testing.T) {
	n := newNode(t, 1)
	needsDisk(t)
	counter := filepath.Join(n.Batch().String(), "memory.usage_in_bytes")
	if n.Scope.Parent.V2 {
		counter = filepath.Join(n.Batch().String(), "memory.current")
	}
	r := open(t, n)
	s := spec(256*grant.MiB, linuxtest.Load("miss=80000", "say=ready")...)
	s.Env = map[string]string{"TMPDIR": n.Share}
	r.start("a", s)
	r.hear("a", "ready")
	before, err := grant.ParseBytes(readFile(counter))
	if err != nil || before < 30*grant.MiB {
		t.Skipf("this kernel keeps few missing names: %v, %v", before, err)
	}
	r.with(func() { r.limits.Names = 8 * grant.MiB })
	r.until("they are dropped", func() bool {
		now, err := grant.ParseBytes(readFile(counter))
		return err == nil && now < before-12*grant.MiB
	})
	r.await("a", "runs on", func(c host.Container) bool { return c.Phase < host.Dying })
}
