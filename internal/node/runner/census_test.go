//go:build linux

package runner

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

func TestManyIdleThreadsAreReadSlowlyAndHoldUpNoOtherContainer(t *testing.T) {
	runtime.LockOSThread() // This one runs while it looks.
	defer runtime.UnlockOSThread()
	const noThread, crowd = 1 << 23, 3000 // Above the highest pid_max.
	behind := func(idle int) *task {
		dir := t.TempDir()
		threads := strings.Repeat(fmt.Sprintln(noThread), idle) + fmt.Sprintln(unix.Gettid())
		if err := os.WriteFile(filepath.Join(dir, "cgroup.threads"), []byte(threads), 0o600); err != nil {
			t.Fatal(err)
		}
		return &task{folder: folder(dir), group: cgroup.Group{V2: true, Dirs: map[cgroup.Controller]string{cgroup.CPU: dir}}}
	}
	a, b, few := behind(crowd), behind(crowd), behind(10)
	var all censuses
	seen := map[*task]time.Duration{}
	for age := host.Step; age < time.Minute && len(seen) < 3; age += host.Step {
		var due []*task
		for _, k := range []*task{a, b, few} {
			if seen[k] == 0 {
				due = append(due, k)
			}
		}
		for k, threads := range all.take(mono.Time(time.Hour+age), 1, due) {
			if seen[k] = age; threads != 1 {
				t.Errorf("%d threads were trying to run", threads)
			}
		}
	}
	const paced = 2 * crowd * time.Second / threadReads
	if last := max(seen[a], seen[b]); len(seen) < 3 || seen[few] != host.Step || last < paced-askEvery || last > paced {
		t.Errorf("the large ones were seen after %v and %v, and the small one after %v", seen[a], seen[b], seen[few])
	}
}
