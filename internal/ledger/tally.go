package ledger

import "sublet.example/sublet/container"

// ResetTallies is for a restore. The pools' counts of ends are served as counters, and one that falls must fall to zero.
func (l *Ledger) ResetTallies() {
	for i := range l.head.Pools {
		p := &l.head.Pools[i]
		p.Ended, p.KilledCPUMillis, p.DeliveredCPUMillis = container.Tally{}, 0, 0
	}
}
