package ledger

import (
	"hash/maphash"

	"sublet.example/sublet/container"
)

// index finds a record by its id. Its main map holds no pointer, so the collector skips it, and it takes a third of
// the memory of a map of ids. Members hash differently, which must never show.
type index struct {
	records *slab[record]
	hash    func(container.ID) uint32
	byHash  map[uint32]slot
	clashed map[container.ID]slot // Those whose hash was taken when they were added.
}

func newIndex(records *slab[record]) index {
	seed := maphash.MakeSeed()
	return index{
		records: records, byHash: map[uint32]slot{}, clashed: map[container.ID]slot{},
		hash: func(id container.ID) uint32 { return uint32(maphash.String(seed, string(id))) },
	}
}

func (x *index) find(id container.ID) (slot, bool) {
	if s, ok := x.byHash[x.hash(id)]; ok && x.records.at(s).id == id {
		return s, true
	}
	s, ok := x.clashed[id]
	return s, ok
}

// add takes a record whose id is not in the index.
func (x *index) add(s slot) {
	id := x.records.at(s).id
	h := x.hash(id)
	if _, taken := x.byHash[h]; taken {
		x.clashed[id] = s
	} else {
		x.byHash[h] = s
	}
}

// remove comes before the record leaves its slot.
func (x *index) remove(s slot) {
	id := x.records.at(s).id
	if _, clashed := x.clashed[id]; clashed {
		delete(x.clashed, id)
	} else {
		delete(x.byHash, x.hash(id))
	}
}

func (x *index) size() int { return len(x.byHash) + len(x.clashed) }
