//go:build linux

package control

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
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/mono"
)

const noThread = 1 << 23 // Above the highest pid_max.

// behind returns a container with so many idle threads, and then one more.
func behind(t *testing.T, idle, last int) *Container {
	dir := t.TempDir()
	threads := strings.Repeat(fmt.Sprintln(noThread), idle) + fmt.Sprintln(last)
	if err := os.WriteFile(filepath.Join(dir, "cgroup.threads"), []byte(threads), 0o600); err != nil {
		t.Fatal(err)
	}
	return New(Handle{Group: cgroup.Group{V2: true, Dirs: map[cgroup.Controller]string{cgroup.CPU: dir}}}, new(fakeProcesses))
}

func TestManyIdleThreadsAreReadSlowlyAndHoldUpNoOtherContainer(t *testing.T) {
	runtime.LockOSThread() // This one runs while it looks.
	defer runtime.UnlockOSThread()
	const crowd = 3000
	a, b, few := behind(t, crowd, unix.Gettid()), behind(t, crowd, unix.Gettid()), behind(t, 10, unix.Gettid())
	var all censuses
	seen := map[*Container]time.Duration{}
	for age := host.Step; age < time.Minute && len(seen) < 3; age += host.Step {
		var due []*Container
		for _, k := range []*Container{a, b, few} {
			if seen[k] == 0 {
				due = append(due, k)
			}
		}
		for k, threads := range all.take(mono.Time(time.Hour+age), 1, due) {
			if threads == noneYet {
				continue
			}
			if seen[k] = age; threads != 1 {
				t.Errorf("%d threads were trying to run", threads)
			}
		}
	}
	const paced = 2 * crowd * time.Second / proc.ReadsPerCore
	if last := max(seen[a], seen[b]); len(seen) < 3 || seen[few] != host.Step || last < paced-askEvery || last > paced {
		t.Errorf("the large ones were seen after %v and %v, and the small one after %v", seen[a], seen[b], seen[few])
	}
}

func TestAmongManyThreadsASleeperSoonWantsNothingAndOneThatWaitsAlwaysDoes(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for _, sleeps := range []bool{true, false} {
		k := behind(t, 4000, map[bool]int{true: noThread, false: unix.Gettid()}[sleeps])
		k.Request.CPU, k.standing.threads = 100, 1
		var all censuses
		var wanted, lastMinute time.Duration
		for age := host.Step; age <= 2*time.Minute; age += host.Step {
			now, due := mono.Time(time.Hour+age), []*Container{k}
			if now < k.standing.askAt || age%(2*time.Second) == 0 { // As when it has just run for a moment.
				due = nil
			}
			if k.wantsMore(now, host.Step, all.take(now, 1, due)) {
				if wanted += host.Step; age > time.Minute {
					lastMinute += host.Step
				}
			}
		}
		if sleeps && wanted > 5*askEvery || !sleeps && lastMinute != time.Minute {
			t.Errorf("asleep: %t; it counted as wanting CPU for %v, and for %v of the last minute", sleeps, wanted, lastMinute)
		}
	}
}
