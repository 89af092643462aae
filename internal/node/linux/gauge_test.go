//go:build linux

package linux

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
)

// busyNode is a node whose batch moves by some bytes just after each reading of the whole.
type busyNode struct {
	nodeMeter
	t                 *testing.T
	dir               string
	rest, batch, move grant.Bytes
}

func (n *busyNode) write(name, text string) {
	if err := os.WriteFile(filepath.Join(n.dir, name), []byte(text), 0o600); err != nil {
		n.t.Fatal(err)
	}
}

func (*busyNode) SetUnlocked(grant.Bytes) {}

func (n *busyNode) Memory() (cgroup.Usage, error) {
	whole := cgroup.Usage{Used: n.rest + n.batch}
	n.batch += n.move
	n.write("memory.current", fmt.Sprintln(int64(n.batch)))
	return whole, nil
}

func TestBatchThatMovesBetweenTwoReadsIsNotTakenForTheRestOfTheMachine(t *testing.T) {
	n := &busyNode{t: t, dir: t.TempDir(), rest: 100 * grant.MiB, batch: grant.GiB}
	n.write("cpu.stat", "usage_usec 0\n")
	n.write("memory.current", fmt.Sprintln(int64(n.batch)))
	n.write("memory.stat", "anon 0\nfile 0\nshmem 0\nfile_dirty 0\nfile_writeback 0\ninactive_file 0\nactive_file 0\nfile_mapped 0\n")
	live, err := cgroup.Group{V2: true, Dirs: map[cgroup.Controller]string{cgroup.Memory: n.dir, cgroup.CPUAcct: n.dir}}.Meter()
	if err != nil {
		t.Fatal(err)
	}
	defer live.Close()
	g := gauge{node: n, batch: &batchMeter{live: live}}
	read := func() grant.Bytes {
		var now totals
		if err := g.readMemory(&now, -1); err != nil {
			t.Fatal(err)
		}
		return now.rest()
	}
	for _, n.move = range []grant.Bytes{0, -33 * grant.MiB, 33 * grant.MiB, 0} {
		if got := read(); got != n.rest {
			t.Errorf("with batch moving by %d bytes, the rest read as %v", n.move, got)
		}
	}
	n.rest, n.move = 500*grant.MiB, -33*grant.MiB
	if got := read(); got < n.rest+n.move {
		t.Errorf("a true rise to %v read as %v", n.rest, got)
	}
}
