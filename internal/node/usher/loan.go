//go:build linux

package usher

import "time"

// A loan is an usher's lift, as the board shows it. The kernel lets a thread that waits for a lock spin, past its deadline and
// whatever signals come, for as long as the holder runs, and a lifted thread can run for ever. So a loan that lasts is ended by
// taking the usher's own priority. The minder does that within milliseconds, and the agent and the keeper do if it is dead or frozen.
type loan struct {
	usher   word // A thread's id.
	since   word // Zero between lifts.
	demoted word
	_       [5]word // Each has a line of the cache.
}

// oldestLoan is the age at which the usher's id may have gone to another thread.
const oldestLoan = uint64(10 * time.Second)

// mind ends the loans that have lasted for too long.
//
//go:nosplit
//go:norace
func (p *page) mind(at, longest uint64) {
	for i := range min(p.ushers.Load(), mostCPUs) {
		l := &p.loans[i]
		if since := l.since.Load(); since+longest < at && at < since+oldestLoan && since != 0 && l.since.CompareAndSwap(since, 0) {
			prioritize(uintptr(l.usher.Load()), 0)
			l.demoted.Store(1)
			p.minded.Add(1)
		}
	}
}

// resume gives the usher that calls it its priority back.
//
//go:nosplit
//go:norace
func (l *loan) resume() {
	if l.demoted.Swap(0) != 0 {
		prioritize(0, usherPriority)
	}
}
