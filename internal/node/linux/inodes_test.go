//go:build linux

package linux_test

import (
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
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
