package ledger

import (
	"hash/maphash"

	"sublet.example/sublet/container"
)

// tableBits is how many bits of a hash choose its table. Each table grows by itself, so none stalls the log for long.
const tableBits = 8

// index finds a record by its id. It holds no pointer for the collector to follow, and unlike a map it can say where
// a search will start, which prefetch.go needs. Members hash differently, which must never show.
type index struct {
	records *slab[record]
	hash    func(container.ID) uint32
	tables  [1 << tableBits]table
}

// table is probed linearly. Invariant: its length is a power of two, and under three quarters of it is used.
type table struct {
	cells []cell
	used  int
}

type cell struct {
	hash uint32 // Zero in a free cell.
	slot slot
}

func newIndex(records *slab[record]) index {
	seed := maphash.MakeSeed()
	x := index{records: records, hash: func(id container.ID) uint32 { return max(1, uint32(maphash.String(seed, string(id)))) }}
	for i := range x.tables {
		x.tables[i].cells = make([]cell, 2)
	}
	return x
}

func (x *index) table(hash uint32) *table { return &x.tables[hash>>(32-tableBits)] }

func (t *table) wrap(i uint32) uint32 { return i & uint32(len(t.cells)-1) }

func (t *table) at(i uint32) *cell { return &t.cells[t.wrap(i)] }

// seek returns the first place from i on that is free or has the hash.
func (t *table) seek(i, hash uint32) uint32 {
	for t.at(i).hash != hash && t.at(i).hash != 0 {
		i++
	}
	return i
}

func (x *index) find(id container.ID) (slot, bool) { return x.findHashed(id, x.hash(id)) }

func (x *index) findHashed(id container.ID, hash uint32) (slot, bool) {
	t := x.table(hash)
	for i := t.seek(hash, hash); t.at(i).hash != 0; i = t.seek(i+1, hash) {
		if s := t.at(i).slot; x.records.at(s).id == id {
			return s, true
		}
	}
	return 0, false
}

// add takes a record whose id is not in the index.
func (x *index) add(s slot) {
	r := x.records.edit(s)
	if r.hash == 0 {
		r.hash = x.hash(r.id)
	}
	t := x.table(r.hash)
	if t.used++; 4*t.used >= 3*len(t.cells) {
		old := t.cells
		t.cells = make([]cell, 2*len(old))
		for _, c := range old {
			if c.hash != 0 {
				*t.at(t.seek(c.hash, 0)) = c
			}
		}
	}
	*t.at(t.seek(r.hash, 0)) = cell{r.hash, s}
}

// remove comes before the record leaves its slot.
func (x *index) remove(s slot) {
	hash := x.records.at(s).hash
	t, hole := x.table(hash), hash
	for *t.at(hole) != (cell{hash, s}) {
		hole++
	}
	// A search stops at a free cell, so each later cell whose search passes the hole moves into it.
	for i := hole + 1; t.at(i).hash != 0; i++ {
		if c := *t.at(i); t.wrap(i-c.hash) >= t.wrap(i-hole) {
			*t.at(hole), hole = c, i
		}
	}
	*t.at(hole) = cell{}
	t.used--
}

func (x *index) size() (n int) {
	for i := range x.tables {
		n += x.tables[i].used
	}
	return n
}
