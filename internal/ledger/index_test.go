package ledger

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"sublet.example/sublet/container"
)

func TestTheIndexAgreesWithAMapWhenHashesClash(t *testing.T) {
	var records slab[record]
	x, want, rng := newIndex(&records), map[container.ID]slot{}, rand.New(rand.NewPCG(1, 2))
	x.hash = func(id container.ID) uint32 { return uint32(id[len(id)-1]) }
	for range 5000 {
		id := container.ID(strconv.Itoa(rng.IntN(40)))
		s, held := want[id]
		if got, found := x.find(id); found != held || got != s || x.size() != len(want) {
			t.Fatalf("%s: got %d, %v among %d, want %d, %v among %d", id, got, found, x.size(), s, held, len(want))
		}
		if held {
			x.remove(s)
			records.remove(s)
			delete(want, id)
		} else {
			want[id] = records.add(record{id: id})
			x.add(want[id])
		}
	}
}
