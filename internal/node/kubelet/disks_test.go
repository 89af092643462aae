//go:build linux

package kubelet

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestANodeWithLentPodsClosesWhenAnyDiskThatTheyWriteToIsShort(t *testing.T) {
	for dir, flag := range map[string]string{"/var/lib/kubelet": "", "/data/kubelet": "--root-dir=/data/kubelet", "/data/containerd": ""} {
		m := newMachine(t, "kubepods")
		m.process("30", 0, "evictionHard: {}")
		m.write("proc/30/cmdline", "kubelet\x00--config=/config\x00"+flag)
		link := filepath.Join(m.dir, "proc/1/root", dir)
		m.must(os.MkdirAll(filepath.Dir(link), 0o755))
		m.must(os.Symlink("/proc", link)) // It has no free block.
		m.cfg.DiskReserve = 1
		if why := m.find(New(m.cfg)).Closed; why != "" {
			t.Errorf("a node that takes no pods is closed: %s", why)
		}
		m.cfg.RuntimeDir = "/data/containerd"
		if why := m.find(New(m.cfg)).Closed; !strings.Contains(why, dir) {
			t.Errorf("the disk of %s is full, and the node is closed for %q", dir, why)
		}
	}
}
