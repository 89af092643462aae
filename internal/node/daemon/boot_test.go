//go:build linux

package daemon

import (
	"testing"

	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/linux"
)

func TestABootOutlastsARestartAndDiffersInAnotherContainer(t *testing.T) {
	start := func(parent string) string {
		boot, err := bootOf(linux.Scope{Parent: cgroup.Group{Dirs: map[cgroup.Controller]string{cgroup.CPU: parent}}})
		if err != nil {
			t.Fatal(err)
		}
		return boot
	}
	here, elsewhere := t.TempDir(), t.TempDir()
	if first, again, other := start(here), start(here), start(elsewhere); first != again || first == other {
		t.Errorf("the boot is %q, after a restart %q, and in another container %q", first, again, other)
	}
}
