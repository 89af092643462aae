//go:build linux

package daemon

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// underKubelet returns a node, and a way to set its kubelet's one threshold.
func underKubelet(t *testing.T) (*cluster, func(signal string, amount int64)) {
	config := filepath.Join(t.TempDir(), "kubelet.yaml")
	set := func(signal string, amount int64) {
		text := fmt.Sprintf("{kind: KubeletConfiguration, evictionHard: {%s: %q}}", signal, strconv.FormatInt(amount, 10))
		if err := os.WriteFile(config+".new", []byte(text), 0o600); err != nil || os.Rename(config+".new", config) != nil {
			t.Fatal(err)
		}
	}
	set("memory.available", 0)
	return newCluster(t, 2, "--kubelet-config", config), set
}

func TestBatchLeavesBeforeTheKubeletsThresholdForPIDs(t *testing.T) {
	t.Parallel()
	c, set := underKubelet(t)
	limit, err := linux.PIDLimit()
	if err != nil {
		t.Fatal(err)
	}
	c.launch()
	c.load("victim", small, "say=ready")
	set("pid.available", int64(limit))
	c.expectEnd("victim", container.NodeFault, 137)
	most, _ := os.ReadFile(filepath.Join(c.Batch().Dirs[cgroup.PIDs], "pids.max"))
	if detail := c.end("victim").Detail; !strings.Contains(detail, "PIDs free") || string(most) != "0\n" {
		t.Errorf("batch may have %q processes, and the end says %q", most, detail)
	}
}

func TestTheKeeperKeepsClearOfTheKubeletsThresholdForDisk(t *testing.T) {
	t.Parallel()
	const size = 256 * grant.MiB
	c, set := underKubelet(t)
	// A disk of its own, that nothing else fills.
	if err := os.MkdirAll(c.StateDir, 0o700); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Mount("tmpfs", c.StateDir, "tmpfs", 0, fmt.Sprintf("size=%d,nr_inodes=100000", size)); err != nil {
		t.Skip("this test needs to mount a tmpfs:", err)
	}
	t.Cleanup(func() {
		c.stop(syscall.SIGKILL)
		_ = syscall.Unmount(c.StateDir, syscall.MNT_DETACH)
	})
	set("nodefs.available", int64(size-16*grant.MiB))
	c.launch()
	c.load("victim", small, "say=ready")
	c.stop(syscall.SIGKILL)
	c.quotaIs("the least, under the keeper", least)
	if err := os.WriteFile(filepath.Join(c.StateDir, "filler"), make([]byte, 32*grant.MiB), 0o600); err != nil {
		t.Fatal(err)
	}
	linuxtest.Eventually(t, "it is killed", func() bool { return !c.running("victim") })
	if err := os.Remove(filepath.Join(c.StateDir, "filler")); err != nil {
		t.Fatal(err)
	}
	c.launch()
	c.expectEnd("victim", container.NodeFault, 137)
	if detail := c.end("victim").Detail; !strings.Contains(detail, "the agent was silent; the disk") {
		t.Errorf("the end says %q", detail)
	}
}
