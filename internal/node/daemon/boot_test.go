//go:build linux

package daemon

import (
	"os"
	"path/filepath"
	"testing"

	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/linux"
)

func TestADiskRemembersTheBootThatItLastRanIn(t *testing.T) {
	disk := t.TempDir()
	start := func(parent string) (boot, earlier string) {
		scope := linux.Scope{Parent: cgroup.Group{Dirs: map[cgroup.Controller]string{cgroup.CPU: parent}}}
		boot, earlier, err := boots(scope, disk)
		if err != nil {
			t.Fatal(err)
		}
		return boot, earlier
	}
	here, elsewhere := t.TempDir(), t.TempDir()
	first, _ := start(here)
	if boot, earlier := start(here); boot != first || earlier != first {
		t.Errorf("a restart is in %q after %q, want both %q", boot, earlier, first)
	}
	if boot, earlier := start(elsewhere); boot == first || earlier != first {
		t.Errorf("another container is in %q after %q, want after %q", boot, earlier, first)
	}
	if err := os.Truncate(filepath.Join(disk, bootFile), 7); err != nil {
		t.Fatal(err)
	}
	if _, earlier := start(here); earlier != "" {
		t.Errorf("a torn file gave %q", earlier)
	}
}

func TestAReleasedBootFileIsRead(t *testing.T) {
	disk := t.TempDir()
	if err := os.CopyFS(disk, os.DirFS("testdata/0.2.0")); err != nil {
		t.Fatal(err)
	}
	scope := linux.Scope{Parent: cgroup.Group{Dirs: map[cgroup.Controller]string{cgroup.CPU: disk}}}
	if _, earlier, err := boots(scope, disk); err != nil || earlier != "9f2c41d07ab3e8556c0d1e2f3a4b5c6d" {
		t.Errorf("got %q, %v", earlier, err)
	}
}
