package check

import (
	"hash/maphash"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/lab/judge/history"
)

// How many finished ids are remembered, at the least. An id that comes back later than that is judged as a new one.
const (
	pastOnNode  = 512
	pastInFleet = 1 << 18
)

// recent is a map that forgets its oldest ids, so that a run of any length is judged in bounded memory.
type recent[V any] struct {
	limit      int
	young, old map[uint64]V
}

var idSeed = maphash.MakeSeed()

func newRecent[V any](limit int) recent[V] {
	return recent[V]{limit: limit, young: map[uint64]V{}, old: map[uint64]V{}}
}

func (r *recent[V]) get(id container.ID) (V, bool) {
	key := maphash.String(idSeed, string(id))
	v, ok := r.young[key]
	if !ok {
		v, ok = r.old[key]
	}
	return v, ok
}

func (r *recent[V]) put(id container.ID, v V) {
	if len(r.young) >= r.limit {
		clear(r.old)
		r.young, r.old = r.old, r.young
	}
	r.young[maphash.String(idSeed, string(id))] = v
}

// Fleet makes the one check that no single node can: that an id has an outcome on one node only.
type Fleet struct {
	Found Findings
	run   *history.Run
	homes recent[int32]
}

// NewFleet returns the judge of the scheduler's whole record.
func NewFleet(run *history.Run) *Fleet { return &Fleet{run: run, homes: newRecent[int32](pastInFleet)} }

// Event takes the scheduler's events, in order.
func (f *Fleet) Event(e *history.Event) {
	final := e.Kind == history.Settled ||
		e.Kind == history.Answered && (e.Outcome == api.Acknowledged || e.Outcome == api.Refused)
	if !final || e.Node == history.NoNode {
		return
	}
	home, known := f.homes.get(e.ID)
	if known && home == e.Node {
		return
	}
	f.homes.put(e.ID, e.Node)
	if known {
		f.Found.add(Duplicated, int(e.Node), e.At, "%q has an outcome here, and another on %s", e.ID, f.run.NodeName(int(home)))
	}
}
