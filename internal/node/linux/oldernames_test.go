//go:build linux

package linux_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// A folder of links shows a real group as Linux 5.18 has it, with no memory.reclaim.
func TestNamesAreDroppedOnAnOlderCgroupV2(t *testing.T) {
	n := newNode(t, 1)
	if needsDisk(t); !n.Scope.Parent.V2 {
		t.Skip("this test needs cgroup v2")
	}
	r := open(t, n)
	s := spec(256*grant.MiB, linuxtest.Load("hold=32Mi", "miss=80000", "say=ready", "await="+n.File("go"), "grow=64Mi", "say=grown")...)
	s.Env = map[string]string{"TMPDIR": n.Share}
	r.start("a", s)
	r.hear("a", "ready")
	dir := t.TempDir()
	for _, name := range []string{"memory.stat", "memory.current", "memory.high"} {
		if err := os.Symlink(filepath.Join(n.Batch().Leaf("c-a").String(), name), filepath.Join(dir, name)); err != nil {
			t.Fatal(err)
		}
	}
	before, err := grant.ParseBytes(readFile(filepath.Join(dir, "memory.current")))
	if err != nil || before < 62*grant.MiB {
		t.Skipf("this kernel keeps few missing names: %v, %v", before, err)
	}
	older, began := cgroup.Group{V2: true, Dirs: map[cgroup.Controller]string{cgroup.Memory: dir}}, time.Now()
	if older.DropNames(0, func() bool { return time.Since(began) > linuxtest.Patience }) || time.Since(began) > linuxtest.Patience {
		t.Errorf("after %v, the drop says that they are stuck, or has not ended by itself", time.Since(began))
	}
	linuxtest.Eventually(t, "the kernel has freed what was dropped", func() bool { // The rig drops none by itself.
		now, err := grant.ParseBytes(readFile(filepath.Join(dir, "memory.current")))
		return err == nil && now <= before-20*grant.MiB
	})
	r.Signal("go")
	r.hear("a", "grown")
}
