//go:build linux

package linux_test

import (
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

func TestSmallFilesInSharedMemoryAreToldFromALargeOne(t *testing.T) {
	r := open(t, newNode(t, 1))
	r.start("many", spec(256*grant.MiB, "sh", "-c", "cd /dev/shm; head -c 120M /dev/zero | split -a 4 -b 4096; echo ready; sleep 1000"))
	r.start("one", spec(256*grant.MiB, "sh", "-c", "head -c 120M /dev/zero >/dev/shm/data; echo ready; sleep 1000"))
	r.hear("many", "ready")
	r.hear("one", "ready")
	r.await("many", "has inodes", func(c host.Container) bool { return c.Inodes > 8*grant.MiB })
	r.await("one", "has none", func(c host.Container) bool { return c.Memory >= 120*grant.MiB && c.Inodes == 0 })
}
