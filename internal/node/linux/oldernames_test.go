//go:build linux

package linux_test

import (
	"os"
	"path/filepath"
	"testing"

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
	stuck := cgroup.Group{V2: true, Dirs: map[cgroup.Controller]string{cgroup.Memory: dir}}.DropNames(0, func() bool { return false })
	if now, err := grant.ParseBytes(readFile(filepath.Join(dir, "memory.current"))); err != nil || stuck || now > before-20*grant.MiB {
		t.Errorf("it held %v, and now %v (%v); stuck: %t", before, now, err, stuck)
	}
	r.Signal("go")
	r.hear("a", "grown")
}
