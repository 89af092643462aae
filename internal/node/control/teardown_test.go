//go:build linux

package control

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"sublet.example/sublet/internal/node/cgroup"
)

func TestAProcessThatWasNotStoppedDoesNotGetTheVictimsWeight(t *testing.T) {
	const init, unreachable = "5000000", "5000001" // Above any real one, so no signal reaches either.
	listing := func(pids string) (cgroup.Group, string) {
		g := groupHolding(t, 0)
		path := filepath.Join(g.String(), "cgroup.procs")
		if err := os.WriteFile(path, []byte(pids), 0o600); err != nil {
			t.Fatal(err)
		}
		return g, path
	}
	group, _ := listing(init + "\n" + unreachable + "\n")
	dying, lastMoved := listing("")
	c := New(Handle{Group: group}, nil)
	c.Begin(5000000, 0)
	synctest.Test(t, func(*testing.T) { c.haltAndMove(dying) })
	if last, _ := os.ReadFile(lastMoved); string(last) != init+"\n" {
		t.Errorf("the last process to be moved was %q, and not the first, %s", last, init)
	}
}
