//go:build linux

package kubetest

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
)

// member is the flags with which etcd is started, and restored.
func (c *Cluster) member() []string {
	return []string{"--data-dir", c.path("etcd"), "--initial-advertise-peer-urls", c.peer, "--initial-cluster", "default=" + c.peer}
}

func (c *Cluster) startEtcd() {
	c.store = Start(c.tb, "etcd", append(c.member(), "--listen-client-urls", c.etcd, "--advertise-client-urls", c.etcd, "--listen-peer-urls", c.peer)...)
}

func (c *Cluster) etcdctl(args ...string) {
	c.tb.Helper()
	if out, err := exec.CommandContext(c.tb.Context(), "etcdctl", args...).CombinedOutput(); err != nil {
		c.tb.Fatalf("etcdctl %v: %v\n%s", args, err, out)
	}
}

// Snapshot saves etcd, and returns the file.
func (c *Cluster) Snapshot() string {
	c.tb.Helper()
	file := filepath.Join(c.tb.TempDir(), "snapshot")
	c.etcdctl("--endpoints", c.etcd, "snapshot", "save", file)
	return file
}

// Restore puts a snapshot in etcd's place, and restarts the API server. Its clients are left running.
func (c *Cluster) Restore(snapshot string) {
	c.tb.Helper()
	c.KillServer()
	c.store.Kill()
	Must(c.tb, os.RemoveAll(c.path("etcd")))
	c.etcdctl(slices.Concat([]string{"snapshot", "restore", snapshot}, c.member())...)
	c.startEtcd()
	c.StartServer()
}
