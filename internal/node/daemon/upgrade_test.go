//go:build linux

package daemon

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// This needs the programs of the last release, in the folder $TEST_RELEASE.
func TestTheLastReleasesContainersSurviveAnUpgrade(t *testing.T) {
	release := os.Getenv("TEST_RELEASE")
	if release == "" {
		t.Skip("TEST_RELEASE is not set")
	}
	const size = 8 * grant.GiB
	programs := shipped(t)
	c := newCluster(t, 4, fmt.Sprint("--memory=", int64(size)), fmt.Sprintf("--services=cgroup=web cpu=1 memory=%d", int64(size)))
	if err := c.Scope.Parent.SetMemory(size); err != nil {
		t.Fatal(err)
	}
	web := c.Service("web", "grow=2Gi", "say", "await="+c.File("surge"), "grow=5Gi", "say")
	web.Heard()
	c.use(release)
	c.launch()
	c.load("exits", 64*grant.MiB, "say=ready", "await="+c.File("exit"), "say=goodbye", "exit=7")
	c.load("holds", 1500*grant.MiB, "grow=1400Mi", "say=ready")
	c.start("grows", &container.Spec{
		Command: linuxtest.Load("say=ready", "await="+c.File("grow"), "grow=2900Mi", "say=grown"), Request: grant.Resources{CPU: 2 * grant.Core, Memory: 3 * grant.GiB},
	})
	c.hear("grows", "ready")

	// As the package does it: the new keeper has the node for a while, with only what the old agent left it.
	keeper := exec.Command(filepath.Join(programs, "sublet-keeper"), "--run-dir", c.RunDir)
	old := c.keeper(0)
	if err := keeper.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = keeper.Process.Kill(), keeper.Wait() })
	linuxtest.Eventually(t, "the old keeper has made way", func() bool { return syscall.Kill(old, 0) != nil })
	c.stop(syscall.SIGTERM)
	c.quotaIs("the least, under the keeper", least)
	time.Sleep(2 * time.Second)
	c.use(programs)
	c.launch()

	c.Signal("grow")
	c.hear("grows", "grown")
	c.Signal("exit")
	c.expectEnd("exits", container.Exited, 7)
	c.hear("exits", "ready\ngoodbye\n")
	c.Signal("surge")
	web.Heard()
	c.expectEnd("grows", container.ReclaimedMemory, 137)
	c.expectEnd("holds", container.ReclaimedMemory, 137)
}

// From the package's installation until its own restart, the old agent starts containers with the new launcher.
func TestTheLastReleasesAgentStartsContainersAsItDid(t *testing.T) {
	release := os.Getenv("TEST_RELEASE")
	if release == "" {
		t.Skip("TEST_RELEASE is not set")
	}
	c := newCluster(t, 2, "--keeper="+filepath.Join(shipped(t), "sublet-keeper"))
	c.use(release)
	c.launch()
	look := "! grep -v ':/$' /proc/self/cgroup"
	c.start("looks", &container.Spec{Command: []string{"sh", "-c", look + " && echo seen"}, Request: grant.Resources{CPU: 100, Memory: 64 * grant.MiB}})
	c.expectEnd("looks", container.Exited, 0)
	c.hear("looks", "seen")
}

// A release before 0.3.0 noted no kind of log in its records.
func TestAContainerFromBeforeTheLastReleaseIsEndedAsTheNodesFault(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.launch()
	for _, id := range []container.ID{"old", "new"} {
		c.load(id, small, "say=ready", "await="+c.File("exit"), "exit=0")
	}
	c.stop(syscall.SIGTERM)
	path := sure(filepath.Glob(c.RunDir + "/*/containers/old/record"))[0]
	if err := os.WriteFile(path, bytes.Replace(sure(os.ReadFile(path)), []byte(`,"Log":"whole"`), nil, 1), 0o600); err != nil {
		t.Fatal(err)
	}
	c.launch()
	c.expectEnd("old", container.NodeFault, 137)
	c.Signal("exit")
	c.expectEnd("new", container.Exited, 0)
}
