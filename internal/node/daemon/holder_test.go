//go:build linux

package daemon

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// holders returns the PIDs of the processes that hold this node's containers' output.
func (c *cluster) holders() (pids []int) {
	for _, dir := range sure(filepath.Glob("/proc/[0-9]*")) {
		if name, _ := os.ReadFile(dir + "/comm"); string(name) != "sh\n" {
			continue
		}
		if input, _ := os.Readlink(dir + "/fd/0"); strings.HasPrefix(input, c.RunDir+"/") && strings.Contains(input, "/holder") {
			pids = append(pids, sure(strconv.Atoi(filepath.Base(dir))))
		}
	}
	return pids
}

func (c *cluster) killHolders() {
	for _, pid := range c.holders() {
		c.signal(pid, syscall.SIGKILL)
	}
	c.awaitNoHolder()
}

func (c *cluster) awaitNoHolder() {
	c.t.Helper()
	linuxtest.Eventually(c.t, "no holder is left", func() bool { return len(c.holders()) == 0 })
}

// killBoth leaves the node with neither an agent nor a keeper.
func (c *cluster) killBoth() {
	c.stop(syscall.SIGKILL)
	keeper := c.keeper(0)
	c.signal(keeper, syscall.SIGKILL)
	linuxtest.Eventually(c.t, "the keeper has closed its files", func() bool {
		threads, _ := filepath.Glob("/proc/" + strconv.Itoa(keeper) + "/task/*/fd/*")
		return len(threads) == 0
	})
}

// lastWords starts a container that writes to both streams when it is told to exit.
func (c *cluster) lastWords(id container.ID) {
	c.t.Helper()
	c.start(id, &container.Spec{
		Command:     []string{"sh", "-c", "echo first; until test -e " + c.File(string(id)) + "; do sleep 0.02; done; echo last; echo warning >&2"},
		SplitStderr: true, Request: grant.Resources{CPU: 100, Memory: small},
	})
	c.hear(id, "first")
}

func (c *cluster) exitUnwatched(id container.ID) {
	c.exitWithNoAgent(id)
	linuxtest.Eventually(c.t, "its waiter is gone", func() bool { return len(sure(c.Batch().Leaf("c-"+string(id)).Processes())) == 0 })
}

func (c *cluster) expectLastWords(id container.ID) {
	c.t.Helper()
	c.expectEnd(id, container.Exited, 0)
	for output, want := range map[container.Output]string{{}: "first\nlast\n", {Stderr: true}: "warning\n"} {
		if got, ok := c.wholeOutput(id, output); !ok || got != want {
			c.t.Errorf("%v is %q, and whole: %v", output, got, ok)
		}
	}
}

func TestOutputOutlivesTheAgentAndTheKeeperTogether(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.launch()
	c.lastWords("task")
	c.killBoth()
	c.exitUnwatched("task")
	c.launch()
	c.expectLastWords("task")
	c.awaitNoHolder()
}

func TestAContainerThatHasNoHolderIsGivenOne(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.launch()
	c.lastWords("task")
	c.killHolders()
	c.stop(syscall.SIGKILL)
	c.launch()
	c.killBoth()
	c.exitUnwatched("task")
	c.launch()
	c.expectLastWords("task")
}

func TestAnExitIsNoSuccessIfNothingHeldItsOutput(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.launch()
	c.lastWords("task")
	c.killBoth()
	c.killHolders()
	c.exitUnwatched("task")
	c.launch()
	c.expectEnd("task", container.NodeFault, 137)
	if text, ok := c.wholeOutput("task", container.Output{}); ok {
		t.Errorf("%q passes for all of its output", text)
	}
}

func TestNoHolderOutlivesItsFolder(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.launch()
	c.lastWords("lost")
	c.killBoth()
	c.Lose(sure(filepath.Glob(c.RunDir + "/*/containers/lost"))[0])
	c.launch()
	c.awaitNoHolder()
	c.lastWords("removed")
	c.killBoth()
	sure(0, linux.Remove(c.Scope, c.RunDir, c.StateDir))
	c.awaitNoHolder()
}

// This needs the programs of the last release, in the folder $TEST_RELEASE.
func TestTheLastReleasesContainersKeepTheirOutputThroughAnUpgrade(t *testing.T) {
	release := os.Getenv("TEST_RELEASE")
	if release == "" {
		t.Skip("TEST_RELEASE is not set")
	}
	c := newCluster(t, 2, "--memory=4Gi")
	c.use(release)
	c.launch()
	ids := []container.ID{"between", "after"}
	for _, id := range ids {
		c.start(id, &container.Spec{
			Command: []string{"sh", "-c", "echo first; until test -e " + c.File(string(id)) + "; do sleep 0.02; done; echo last"},
			Request: grant.Resources{CPU: 100, Memory: small},
		})
		c.hear(id, "first")
	}
	c.stop(syscall.SIGTERM)
	c.quotaIs("the least, under the keeper", least)
	c.exitUnwatched("between")
	c.use(shipped(t))
	c.launch()
	c.end("between")
	c.killBoth()
	c.exitUnwatched("after")
	c.launch()
	for _, id := range ids {
		c.expectEnd(id, container.Exited, 0)
		if got, ok := c.wholeOutput(id, container.Output{}); !ok || got != "first\nlast\n" {
			t.Errorf("the output of %s is %q, and whole: %v", id, got, ok)
		}
	}
}
