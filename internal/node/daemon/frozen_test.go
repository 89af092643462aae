//go:build linux

package daemon

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// On cgroup v1 a frozen process does not die of SIGKILL, and another program may freeze a container.
func TestAContainerThatWasLeftFrozenIsStillGotRidOf(t *testing.T) {
	for name, c := range map[string]struct {
		hold time.Duration
		then func(*cluster)
	}{
		"by the keeper": {5 * time.Second, func(c *cluster) { c.signal(c.keeper(0), syscall.SIGCONT) }},
		"by an agent that has lost its records": {time.Hour, func(c *cluster) {
			c.signal(c.keeper(0), syscall.SIGKILL)
			c.Lose(c.RunDir)
			c.launch()
		}},
		"by agent remove": {time.Hour, func(c *cluster) {
			c.signal(c.keeper(0), syscall.SIGKILL)
			s, _, err := parse(c.command[1:]...)
			if err != nil {
				c.t.Fatal(err)
			}
			linuxtest.Eventually(c.t, "the node is removed", func() bool { return Remove(s) == nil })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := newCluster(t, 2)
			node.lease = grant.Lease{Hold: c.hold, Expiry: 2 * c.hold}
			node.launch()
			node.load("paused", small, "deaf", "say=ready")
			node.signal(node.keeper(0), syscall.SIGSTOP)
			node.stop(syscall.SIGKILL)
			group := node.Batch().Leaf("c-paused")
			pids, _ := group.Processes()
			if err := group.Freeze(); err != nil || len(pids) == 0 {
				t.Fatalf("freezing %v: %v", pids, err)
			}
			c.then(node)
			linuxtest.Eventually(t, "its processes are gone", func() bool { return !slices.ContainsFunc(pids, alive) })
		})
	}
}

func alive(pid int) bool {
	stat, err := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/stat")
	return err == nil && !strings.Contains(string(stat), ") Z ")
}
