//go:build linux

package kubelet

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestANodeWithLentPodsClosesWhenAnyDiskThatTheyWriteToIsShort(t *testing.T) {
	for _, c := range []struct{ dir, flag, link string }{
		{dir: "/var/lib/kubelet"}, {dir: "/data/kubelet", flag: "--root-dir=/data/kubelet"}, {dir: "/data/containerd"},
		{dir: "/only-on-the-machine/kubelet", link: "/var/lib/kubelet"},
	} {
		m := newMachine(t, "kubepods")
		m.process("30", 0, "evictionHard: {}")
		m.write("proc/30/cmdline", "kubelet\x00--config=/config\x00"+c.flag)
		m.write(filepath.Join("proc/1/root", c.dir, "file"), "")
		if c.link != "" {
			link := filepath.Join(m.dir, "proc/1/root", c.link)
			m.must(os.MkdirAll(filepath.Dir(link), 0o755))
			m.must(os.Symlink(c.dir, link))
		}
		m.cfg.StateDir, m.cfg.ReadOnly, m.cfg.DiskReserve = "/proc", true, 1<<60 // The folder is on another disk, which has less free.
		if why := m.find(New(m.cfg)).Closed; why != "" {
			t.Errorf("a node that takes no pods is closed: %s", why)
		}
		m.cfg.RuntimeDir = "/data/containerd"
		if why := m.find(New(m.cfg)).Closed; !strings.Contains(why, c.dir) {
			t.Errorf("the disk of %s is full, and the node is closed for %q", c.dir, why)
		}
	}
}
