//go:build linux

package daemon

import (
	"os"
	"syscall"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

func TestAnAgentThatIsTakenBackToTheLastReleaseFindsOutputsInVarTmp(t *testing.T) {
	if os.Getenv("TEST_RELEASE_VERSION") != "0.4.0" {
		t.Skip("TEST_RELEASE is not 0.4.0")
	}
	c := newCluster(t, 1)
	c.launch()
	script := "echo raw >rows; echo sorted >/var/tmp/rows; ln -s /var/tmp/rows result; echo ready; until test -e " + c.File("exit") + "; do sleep 0.1; done"
	want := map[string]string{"rows": "raw\n", "result": "sorted\n", "/var/tmp/rows": "sorted\n"}
	outputs := map[container.ID]string{"plain": "rows", "linked": "result", "named": "/var/tmp/rows"}
	for id, name := range outputs {
		c.start(id, &container.Spec{Command: []string{"sh", "-c", script}, Outputs: []string{name}, Request: grant.Resources{CPU: 100, Memory: small}})
		c.hear(id, "ready")
	}
	c.stop(syscall.SIGTERM)
	c.use(os.Getenv("TEST_RELEASE"))
	c.launch()
	c.Signal("exit")
	for id, name := range outputs {
		c.expectEnd(id, container.Exited, 0)
		if got, _ := c.wholeOutput(id, container.Output{File: name}); got != want[name] {
			t.Errorf("%s holds %q", name, got)
		}
	}
}
