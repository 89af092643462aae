//go:build linux

package daemon

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

// This needs the programs of the last release, in the folder $TEST_RELEASE. Its broker is like a scheduler that sets only the key,
// and knows nothing of levels.
func TestACheckpointNeverGoesBackBetweenTheLastReleasesNodesAndNewOnes(t *testing.T) {
	release := os.Getenv("TEST_RELEASE")
	if release == "" {
		t.Skip("TEST_RELEASE is not set")
	}
	dir := t.TempDir()
	old, upgraded := newCluster(t, 1, "--store", dir), newCluster(t, 1, "--store", dir)
	newer := upgraded.command
	old.use(release)
	upgraded.command = append([]string(nil), newer...)
	upgraded.use(release)
	old.launch()
	upgraded.launch()
	start := func(c *cluster, id container.ID) {
		script := `echo "from [$(cat saved/steps)]"; printf "$0" >>saved/steps; until [ -e "$1" ]; do sleep 0.1; done; exit 1`
		c.start(id, &container.Spec{
			Command: []string{"sh", "-c", script, string(id), c.File(string(id))}, Checkpoint: "saved", CheckpointKey: "task",
			Request: grant.Resources{CPU: grant.Core / 10, Memory: 16 * grant.MiB},
		})
	}
	finish := func(c *cluster, id container.ID, from string) {
		t.Helper()
		if said := c.hear(id, "]"); !strings.Contains(said, "from ["+from+"]") {
			t.Fatalf("attempt %s said %q, and should have begun from %q", id, said, from)
		}
		c.Signal(string(id))
		c.expectEnd(id, container.Exited, 1)
	}
	start(old, "a")
	finish(old, "a", "")

	start(upgraded, "b")
	upgraded.hear("b", "]")
	upgraded.stop(syscall.SIGTERM)
	upgraded.command = newer
	upgraded.launch()
	finish(upgraded, "b", "a")
	start(old, "c")
	finish(old, "c", "ab")
	start(upgraded, "d")
	finish(upgraded, "d", "abc")
	start(old, "e")
	finish(old, "e", "abcd")
	start(upgraded, "f")
	finish(upgraded, "f", "abcde")
}
