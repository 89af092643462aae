//go:build linux

package control

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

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
