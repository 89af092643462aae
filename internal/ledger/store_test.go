package ledger

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/tidwall/btree"

	"sublet.example/sublet/container"
)

// store is what the ledger asks of the place where it keeps records.
type store interface {
	insert(r record)
	update(id container.ID, s container.State)
	forget(id container.ID)
	snapshot() (release func())
}

type treeStore struct {
	m *btree.Map[container.ID, record]
}

func (t treeStore) insert(r record) {
	if _, ok := t.m.Get(r.id); !ok {
		t.m.Set(r.id, r)
	}
}

func (t treeStore) update(id container.ID, s container.State) {
	r, _ := t.m.Get(id)
	r.state = s
	t.m.Set(id, r)
}
func (t treeStore) forget(id container.ID) { t.m.Delete(id) }
func (t treeStore) snapshot() func() {
	c := t.m.Copy()
	return func() { runtime.KeepAlive(c) }
}

type pageStore struct {
	records *slab[record]
	byID    map[container.ID]slot
}

func (p pageStore) insert(r record) {
	if _, ok := p.byID[r.id]; !ok {
		p.byID[r.id] = p.records.add(r)
	}
}
func (p pageStore) update(id container.ID, s container.State) { p.records.edit(p.byID[id]).state = s }
func (p pageStore) forget(id container.ID) {
	p.records.remove(p.byID[id])
	delete(p.byID, id)
}

func (p pageStore) snapshot() func() {
	f := p.records.freeze()
	return f.release
}

// One operation is a container's life among a million others. With "listed", a snapshot is taken every 20,000
// containers and held for 700 of them: a list each second, at 20,000 containers a second.
func BenchmarkStore(b *testing.B) {
	const live = 1_000_000
	for _, ids := range []string{"rising", "random"} {
		id := func(i int) container.ID {
			if ids == "random" {
				i *= 0x1E3779B97F4A7C15
			}
			return container.ID(fmt.Sprintf("task-%016x", uint64(i)))
		}
		for _, kind := range []string{"btree", "pages"} {
			var s store = treeStore{new(btree.Map[container.ID, record])}
			if kind == "pages" {
				s = pageStore{new(slab[record]), map[container.ID]slot{}}
			}
			ring, next := make([]container.ID, live), 0
			for ; next < live; next++ {
				ring[next] = id(next)
				s.insert(record{id: ring[next]})
			}
			for _, mode := range []string{"quiet", "listed"} {
				b.Run(ids+"/"+kind+"/"+mode, func(b *testing.B) {
					release := func() {}
					for b.Loop() {
						if next++; mode == "listed" && next%20_000 == 0 {
							release = s.snapshot()
						} else if next%20_000 == 700 {
							release()
							release = func() {}
						}
						at := next * 7919 % live
						s.update(ring[at], container.Ended)
						s.forget(ring[at])
						ring[at] = id(next)
						s.insert(record{id: ring[at]})
						s.update(ring[at], container.Running)
					}
					release()
					var m runtime.MemStats
					runtime.GC()
					runtime.ReadMemStats(&m)
					b.ReportMetric(float64(m.HeapAlloc>>20), "MiB")
					runtime.KeepAlive(s)
				})
			}
		}
	}
}
