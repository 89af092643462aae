//go:build linux

package daemon

import (
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// The moment in which one could is short, so there are several commands.
var readersOfInput = []container.ID{"a", "b", "c", "d", "e", "f"}

// expectNoEndOfInput starts commands that wait for their streamed input, and runs kill.
func (c *cluster) expectNoEndOfInput(kill func()) {
	c.launch()
	for _, id := range readersOfInput {
		c.start(id, &container.Spec{
			Command: []string{"sh", "-c", "umask 0; exec 3>>" + c.File("said") + "; echo up; read -r _; echo ended >&3"}, StreamStdin: true,
			Request: grant.Resources{CPU: 10, Memory: 16 * grant.MiB},
		})
	}
	for _, id := range readersOfInput {
		c.hear(id, "up")
	}
	kill()
	linuxtest.Eventually(c.t, "all are killed", func() bool { return !slices.ContainsFunc(readersOfInput, c.running) })
	if said := sure(os.ReadFile(c.File("said"))); len(said) > 0 {
		c.t.Errorf("they said %q", said)
	}
}

func TestACommandWithNoHolderSeesNoEndOfItsInputAsTheAgentKillsIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.expectNoEndOfInput(func() {
		c.killHolders()
		c.with(func() { c.send(&link.Order{Stops: readersOfInput}) })
	})
}

func TestACommandWithNoAgentSeesNoEndOfItsInputAsTheKeeperKillsIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	c.lease = grant.Lease{Hold: 5 * time.Second, Expiry: 10 * time.Second}
	c.expectNoEndOfInput(func() { c.stop(syscall.SIGKILL) })
}
