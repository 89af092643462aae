//go:build linux

package daemon

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// expectLeftoversToBeJudged has a new agent find two commands that exited while none ran, and left a process each.
func (c *cluster) expectLeftoversToBeJudged(between func()) {
	for id, redirect := range map[container.ID]string{"idle": "/dev/null", "writing": "out"} {
		script := ": >out; sleep 1000 >" + redirect + " & echo ready; until test -e " + c.File("exit") + "; do sleep 0.1; done"
		c.start(id, &container.Spec{
			Command: []string{"sh", "-c", script}, Outputs: []string{"out"}, Request: grant.Resources{CPU: 100, Memory: small},
			Labels: map[string]string{container.LeftoversLabel: container.LeftoversKilled},
		})
		c.hear(id, "ready")
	}
	c.stop(syscall.SIGKILL)
	c.Signal("exit")
	linuxtest.Eventually(c.t, "both commands have exited", func() bool { return len(sure(filepath.Glob(c.RunDir+"/*/containers/*/left"))) == 2 })
	between()
	c.launch()
	c.expectEnd("idle", container.Exited, 0)
	c.expectEnd("writing", container.BadOutput, 137)
}

func TestLeftoversOfACommandThatExitedUnderNoAgentAreJudgedByTheNext(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.launch()
	c.expectLeftoversToBeJudged(func() {})
}

func TestTheLastReleasesLeftoversAreJudgedByThisOne(t *testing.T) {
	release := os.Getenv("TEST_RELEASE")
	if release == "" {
		t.Skip("TEST_RELEASE is not set")
	}
	programs, c := shipped(t), newCluster(t, 1)
	c.use(release)
	c.launch()
	c.expectLeftoversToBeJudged(func() { c.use(programs) })
}
