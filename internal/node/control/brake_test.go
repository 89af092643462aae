//go:build linux

package control

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/rundir"
)

func TestWhoeverTakesOverLiftsABrakeAndDoesNotBlameItsKillOnTheTask(t *testing.T) {
	for kills, want := range map[string]cgroup.OOM{"oom_kill 0\n": cgroup.OwnLimit, "oom_kill 1\n": cgroup.LoweredLimit} {
		dir := t.TempDir()
		limit := filepath.Join(dir, "memory.limit_in_bytes")
		c := New(Handle{Group: cgroup.Group{Dirs: map[cgroup.Controller]string{cgroup.Memory: dir}}, Folder: rundir.Folder(t.TempDir())}, nil)
		if err := errors.Join(os.WriteFile(limit, []byte("134217728"), 0o600), os.WriteFile(filepath.Join(dir, "memory.oom_control"), []byte(kills), 0o600),
			rundir.CreateJSON(c.Folder.Path(brakeFile), brakeRecord{rundir.Version, grant.GiB})); err != nil {
			t.Fatal(err)
		}
		c.mu.Lock()
		c.keepBrakingLocked(true)
		c.mu.Unlock()
		c.reclaiming.Wait()
		if is, _ := os.ReadFile(limit); string(is) != "1073741824\n" || c.Explain(cgroup.OwnLimit) != want {
			t.Errorf("with %q, the limit is %s, and a kill at it counts as %v", kills, is, c.Explain(cgroup.OwnLimit))
		}
	}
}
