//go:build linux

package linux

import (
	"fmt"
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
)

// deletingNode is a node whose batch holds only a file. A part of that is on its way out during each reading of the whole.
type deletingNode struct{ busyNode }

func (n *deletingNode) show() {
	n.write("memory.current", fmt.Sprintln(int64(n.batch)))
	n.write("memory.stat", fmt.Sprintf("anon 0\nfile %d\nshmem 0\nfile_dirty 0\nfile_writeback 0\ninactive_file %[1]d\nactive_file 0\nfile_mapped 0\n", int64(n.batch)))
}

func (n *deletingNode) Memory() (cgroup.Usage, error) {
	n.batch -= n.move
	n.show()
	return cgroup.Usage{Used: n.rest + n.move}, nil
}

func TestAFileThatBatchDeletesIsNotTakenForTheRestOfTheMachine(t *testing.T) {
	n := &deletingNode{busyNode{t: t, dir: t.TempDir(), rest: 100 * grant.MiB, batch: grant.GiB}}
	n.write("cpu.stat", "usage_usec 0\n")
	n.show()
	live, err := cgroup.Group{V2: true, Dirs: map[cgroup.Controller]string{cgroup.Memory: n.dir, cgroup.CPUAcct: n.dir}}.Meter()
	if err != nil {
		t.Fatal(err)
	}
	defer live.Close()
	g := gauge{node: n, batch: &batchMeter{live: live}}
	for _, n.move = range []grant.Bytes{0, 62 * grant.MiB, 124 * grant.MiB, 0} {
		var now totals
		if err := g.readMemory(&now, -1); err != nil || now.rest() != n.rest {
			t.Errorf("with %v being deleted, the rest read as %v: %v", n.move, now.rest(), err)
		}
	}
}
