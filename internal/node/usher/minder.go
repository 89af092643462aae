//go:build linux

package usher

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// lookEvery is how often the minder looks at every CPU.
	lookEvery = 5 * time.Millisecond
	// A service's wait is overdue this long after its usher was called, or should have been.
	grace = uint64(500 * time.Microsecond)
)

// A lift is stuck once it has lasted for as long as so many calls.
const stuckAfter = 16

// The minder is a thread above the ushers. It takes back a priority that an usher can't, measures how long services wait, and
// tells the board that all is well.
type minder struct {
	*crew
	lookedAt uint64
	told     Counts
	pace     pace
}

//go:nosplit
//go:norace
func (m *minder) serve() {
	nap := unix.Timespec{Nsec: int64(lookEvery)}
	leaveRuntime()
	for m.lookedAt = now(); !m.stopping.Load(); {
		call(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&nap)), 0, 0, 0)
		m.look(now())
	}
	m.board.beat.Store(0)
	rejoinRuntime()
}

//go:nosplit
//go:norace
func (m *minder) look(at uint64) {
	var sum Counts
	var batchCPUs uint64
	var e effort
	answered, span := at, at-m.lookedAt
	for _, cpu := range m.cpus {
		p := &m.posts[cpu]
		if called := p.calledAt.Load(); called != 0 {
			answered = min(answered, called)
		}
		switch runs(p) {
		case service:
			m.pace.used += span
		case batch:
			m.pace.batch += span
			if !m.handedOver(p, at) {
				batchCPUs++
			}
			fallthrough
		case other, idle, realTime:
			m.pace.spare += span
		}
		e = effort{e.calls + p.calls.Load(), e.spent + p.spent.Load(), e.turns + p.turns.Load()}
		if p.hall.all.Load() != 0 {
			p.hall.wait.Store(m.pace.wait)
			p.hall.cost.Store(m.pace.cost)
		}
		sum.Services += int64(p.moved[service].Load())
		sum.Batch += int64(p.moved[batch].Load())
		sum.Strays += int64(p.strays.Load())
	}
	sum.Calls = int64(e.calls)
	b := m.board
	b.mind(at, stuckAfter*m.pace.cost)
	b.overdue.Add(int64(span * min(batchCPUs, m.overdue(at))))
	b.servicesMoved.Add(sum.Services - m.told.Services)
	b.batchMoved.Add(sum.Batch - m.told.Batch)
	b.strays.Add(sum.Strays - m.told.Strays)
	b.calls.Add(sum.Calls - m.told.Calls)
	b.beat.Store(int64(answered))
	m.lookedAt, m.told = at, sum
	m.pace.follow(at, e)
}

// runs sees through the minder itself, and the ushers.
//
//go:nosplit
//go:norace
func runs(p *post) kind {
	if k := kind(p.running.Load()); k != realTime {
		return k
	}
	return kind(p.before.Load())
}

// handedOver says that a service is on its way to a CPU, and not late. That time is the price of a move.
//
//go:nosplit
//go:norace
func (m *minder) handedOver(p *post, at uint64) bool {
	q := &p.queues[service]
	late := q.count.Load() != 0 && q.since.Load()+settle*m.pace.cost+grace < at
	return m.posts[p.first.Load()].hall.promised.Load()&p.bit.Load() != 0 && !late
}

// overdue counts the services' threads that have waited too long, of those that might have run where batch does.
//
//go:nosplit
//go:norace
func (m *minder) overdue(at uint64) (threads uint64) {
	for _, cpu := range m.cpus {
		p := &m.posts[cpu]
		q, h := &p.queues[service], &m.posts[p.first.Load()].hall
		if q.count.Load() == 0 || at < max(q.since.Load()+min(m.pace.wait, longestWait), p.calledAt.Load())+grace {
			continue
		}
		if may := q.may.Load() | p.bit.Load(); may&h.batch.Load() != 0 || may == h.all.Load() {
			threads += q.count.Load()
		}
	}
	return threads
}
