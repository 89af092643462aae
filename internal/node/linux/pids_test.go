//go:build linux

package linux_test

import (
	"cmp"
	"os"
	"syscall"
	"testing"

	"sublet.example/sublet/container"
)

func TestATaskThatItsNeighboursLeaveNoPIDHasNotFailed(t *testing.T) {
	n := newNode(t, 2)
	n.Containers.PIDs = 40
	r := open(t, n)
	r.start("greedy", shell("while :; do sleep 1000 & done"))
	r.awaitLeftovers()
	r.expectEnd("greedy", container.Exited, 2)

	if err := cmp.Or(syscall.Mkfifo(n.File("go"), 0o600), os.Chmod(n.File("go"), 0o666)); err != nil {
		t.Fatal(err)
	}
	r.start("modest", shell("echo ready; read line <"+n.File("go")+"; /bin/true; echo finished"))
	r.hear("modest", "ready")
	if err := cmp.Or(n.Batch().SetPIDs(1), os.WriteFile(n.File("go"), []byte("\n"), 0)); err != nil {
		t.Fatal(err)
	}
	r.expectEnd("modest", container.NodeFault, 2)
}
