package headroom

import "sublet.example/sublet/internal/node/unit"

// Quota returns the most cores that batch may have: what it has had, and a part of the spare cores that the services can do without.
func (l *Load) Quota() unit.Cores {
	if !l.Known() {
		return 0
	}
	// Luck in the readings grows with the root of the cores, and the drift of a load with the cores themselves.
	needed := l.Needs.Spare + quotaMargin*l.Noise + l.Capacity/100
	if l.Shielded && max(min(l.spareUsually, l.spare+l.Noise/2), l.spareLately-l.Noise) >= needed { // The services leave that themselves.
		return l.Capacity
	}
	allowed := func(idle, batch, spare unit.Cores) unit.Cores {
		return batch + (spare-needed)/unit.Cores(l.toll(idle))
	}
	// The last half second lowers the quota readily, and raises it only as far as luck can't explain.
	least := allowed(l.Idle, l.batchLately, l.spareLately-l.Noise)
	most := allowed(l.Idle, l.batchLately, l.spareLately+l.Noise/5)
	if l.Harm() == CertainHarm { // The load may have just jumped, and then the means are out of date.
		most = min(most, allowed(l.Idle, l.Batch, l.spareNow))
	}
	cores := min(max(allowed(l.Usual, l.BatchUsually, l.spareUsually), least), most)
	if l.Needs.RealTime || cores > max(l.Idle, l.Usual)+l.Noise { // Batch may have all that is idle, so a quota would only cut into its bursts.
		return l.Capacity
	}
	return cores
}

// toll returns the most spare cores that one more core of batch can take from services that leave so many idle. Batch makes their
// work dearer, so that may be several.
func (l *Load) toll(idle unit.Cores) float64 {
	idle = max(idle, l.Capacity/100)
	used := l.Capacity - idle
	return 1 - Yielded(used.ShareOf(l.Capacity)) + (MostInterference * used).ShareOf(idle)
}
