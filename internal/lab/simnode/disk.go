package simnode

import (
	"cmp"
	"math"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/host"
)

// syncLag is how long a write stays unsynced. Nothing that the agent can call waits for the disk.
const syncLag = 5 * time.Second

// written is when a container's record on the disk was made and changed, in the run's time.
type written struct {
	started, ended, forgotten time.Duration
}

// disk keeps enough of its own past to be put back by Fleet.lookBack. The records of listed containers are in batch.
type disk struct {
	forgotten []record // Oldest first.
	saves     []save   // Oldest first.
}

type record struct {
	container host.Container
	written   written
}

type save struct {
	at   time.Duration
	data []byte
}

// Forget implements host.Host.
func (m *Machine) Forget(id container.ID) {
	i := m.batch.find(id)
	if i < 0 || m.batch.list[i].Phase != host.Gone {
		return
	}
	r := record{m.batch.list[i], m.batch.lives[i].written}
	r.written.forgotten = m.At()
	m.batch.remove(i)
	old := 0
	for old < len(m.disk.forgotten) && m.disk.forgotten[old].written.forgotten < m.At()-m.fleet.lookBack {
		old++
	}
	m.disk.forgotten = append(slices.Delete(m.disk.forgotten, 0, old), r)
}

// Save implements host.Host.
func (m *Machine) Save(b []byte) {
	for len(m.disk.saves) > 1 && m.disk.saves[1].at < m.At()-m.fleet.lookBack {
		m.disk.saves = slices.Delete(m.disk.saves, 0, 1)
	}
	m.disk.saves = append(m.disk.saves, save{m.At(), b})
}

// Saved implements host.Host.
func (m *Machine) Saved() []byte {
	if n := len(m.disk.saves); n > 0 {
		return m.disk.saves[n-1].data
	}
	return nil
}

// Wipe empties the disk. Call it just before the agent starts again.
func (m *Machine) Wipe() { m.Rollback(math.MinInt64) }

// Rollback puts the disk back as it was at the given time. Containers that still have processes stay listed, since
// the kernel knows them. Of the others, the disk may have missed the start, the end, or that they were forgotten.
func (m *Machine) Rollback(to time.Duration) {
	b, d := &m.batch, &m.disk
	d.saves = slices.DeleteFunc(d.saves, func(s save) bool { return s.at > to })
	for _, r := range d.forgotten {
		if r.written.forgotten > to {
			i, _ := slices.BinarySearchFunc(b.lives, r.written.started, func(l life, t time.Duration) int {
				return cmp.Compare(l.written.started, t)
			})
			b.list = slices.Insert(b.list, i, r.container)
			b.lives = slices.Insert(b.lives, i, life{stage: gone, timer: Never, written: r.written})
		}
	}
	d.forgotten = slices.DeleteFunc(d.forgotten, func(r record) bool { return r.written.forgotten > to })
	for i := len(b.lives) - 1; i >= 0; i-- {
		switch w := b.lives[i].written; {
		case b.lives[i].stage != gone:
		case w.started > to:
			b.remove(i)
		case w.ended > to:
			b.list[i].End = container.End{Reason: container.NodeLost, Detail: "the node's disk has no record of its end"}
		}
	}
	b.refresh()
}
