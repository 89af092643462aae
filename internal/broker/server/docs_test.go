package server

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"sublet.example/sublet/internal/pki"
)

func TestTheManualsCurlSessionWorks(t *testing.T) {
	for _, tool := range []string{"curl", "jq"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skip("the manual's commands need", tool)
		}
	}
	c := newCluster(t, 2)
	c.addNodes(1, nil, c.brokers[1])
	_, rest, _ := strings.Cut(string(must(os.ReadFile("../../../docs/api.md"))), "```sh\n")
	script, _, _ := strings.Cut(rest, "```")

	shell := exec.CommandContext(t.Context(), "sh", "-ec", script)
	shell.Env = append(os.Environ(), "no_proxy=*", "BROKER="+c.brokers[0].Address, "CERTS="+c.ca.Folder(pki.Scheduler, "s", "default"))
	out, err := shell.CombinedOutput()
	if err != nil || string(out) != "OUTCOME_ACKNOWLEDGED\nREASON_STOPPED\n" {
		t.Errorf("%v: %s", err, out)
	}
}
