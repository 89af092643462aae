package ledger

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"sublet.example/sublet/container"
)

// BenchmarkListAll pages through the unfinished containers of 20,000 nodes, among as many that have ended.
func BenchmarkListAll(b *testing.B) {
	const each = 220_000
	r := newRig(DefaultLimits)
	epoch := r.attach("n")
	for _, i := range rand.New(rand.NewPCG(1, 1)).Perm(2 * each) {
		id := container.ID(fmt.Sprint("k3v7q2xa-", 900_000+i, "-1-1"))
		if r.allocate(id, epoch); i%2 == 0 {
			r.end(id, epoch, container.Exited)
		}
	}
	s := r.Snapshot()
	defer s.Release()
	for b.Loop() {
		f, listed := Filter{States: []container.State{container.Intent, container.Running}}, 0
		for more := true; more; {
			var page []container.Record
			page, more = s.List(f, 10_000)
			f.After, listed = page[len(page)-1].ID, listed+len(page)
		}
		equal(b, "listed", listed, each)
	}
}
