//go:build linux

package cgroup_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sublet.example/sublet/internal/node/cgroup"
)

// Plain files stand in for the kernel's, so the write that follows finds no cpuset.mems.
func TestOnV2AMissingCPUSetIsTurnedOnAndNeverTakenForALimit(t *testing.T) {
	parent := t.TempDir()
	batch := filepath.Join(parent, "batch")
	for name, text := range map[string]string{"cgroup.controllers": "cpuset cpu memory pids", "cgroup.subtree_control": ""} {
		if err := os.WriteFile(filepath.Join(parent, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	g := cgroup.Group{V2: true, Dirs: map[cgroup.Controller]string{cgroup.CPU: batch, cgroup.Memory: batch, cgroup.CPUSet: batch}}
	err := g.Confine(cgroup.Mems, cgroup.Set{0}, cgroup.Set{0, 1})
	if asked, _ := os.ReadFile(filepath.Join(parent, "cgroup.subtree_control")); err == nil || !strings.Contains(string(asked), "+cpuset") {
		t.Errorf("it asked for %q, and gave %v", asked, err)
	}
}
