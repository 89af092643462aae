//go:build linux

package control

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/proc"
)

func TestABusyThreadIsSeenBehindAnyNumberOfIdleOnes(t *testing.T) {
	runtime.LockOSThread() // This one runs while it looks.
	defer runtime.UnlockOSThread()
	gone := exec.Command(proc.Shell, "-c", ":")
	if err := gone.Run(); err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	threads := strings.Repeat(fmt.Sprintln(gone.Process.Pid), 2*mostThreads) + fmt.Sprintln(unix.Gettid())
	if err := os.WriteFile(filepath.Join(dir, "cgroup.threads"), []byte(threads), 0o600); err != nil {
		t.Fatal(err)
	}
	if n := runnable(cgroup.Group{V2: true, Dirs: map[cgroup.Controller]string{cgroup.CPU: dir, cgroup.Memory: dir, cgroup.Unified: dir}}); n == 0 {
		t.Error("it counts as asleep")
	}
}

func TestTurnsLeaveEnoughThreadsRunningToUseTheQuota(t *testing.T) {
	for busy, want := range map[float64]int{0: 3, 0.5: 5, 0.8: 8} {
		var q turns
		for range 8 {
			c := New(Handle{Request: grant.Resources{CPU: grant.Core}}, nil)
			c.standing.threads = 1
			q.wanting = append(q.wanting, c)
		}
		q.wanting[0].standing.lead = -1
		q.deal(0.1, Supply{Cores: 16, Busy: busy, Quota: 2 * grant.Core})
		if got := len(slices.DeleteFunc(q.wanting, func(c *Container) bool { return c.standing.out })); got != want {
			t.Errorf("beside a load of %v, %d run and not %d", busy, got, want)
		}
	}
}
