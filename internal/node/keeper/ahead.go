package keeper

import (
	"time"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/internal/node/unit"
)

// withGrowth adds the victims that the services' growth would force before they have rested from a kill. That growth may yet stop,
// so those are put off for as long as even all of batch could still go in time.
func (c *Core) withGrowth(victims []reclaim.Victim, containers []host.Container, w *host.Watch) []reclaim.Victim {
	n, now := &c.node, c.sample.At
	c.growing = c.growing && c.slowdown.joins(now)
	if len(victims) > 0 && c.crowded(len(victims)) {
		c.growing, c.forcedAt = true, now
	}
	if !c.growing || n.Memory.Growth == 0 || c.slowdownWith(living(containers), w).spare() > 3*host.Step {
		return victims
	}
	justForced := now.Sub(c.forcedAt) < 3*host.Step/2 // A rise shows its whole pace only after a step.
	c.growing = justForced
	all := reclaim.Choose(victims, containers, []reclaim.Demand{n.ForGrowth(reclaim.EvictionInterval)})
	if !justForced && c.slowdownWith(reclaim.BatchOf(all), w).spare() < 0 {
		return victims
	}
	return all
}

// withEmptying adds the victims that later batches could not take. All of batch must be gone by the end of the hold, and the services
// can bear only one budget at a time.
//
// When it is the lease that ends the hold, the agent may be making some of these kills, so both go by the lease's timetable.
// The keeper plans batches of its own when the agent's silence ends the hold sooner, and around a kill for memory.
func (c *Core) withEmptying(victims []reclaim.Victim, containers []host.Container, w *host.Watch) []reclaim.Victim {
	n, now, forced := &c.node, c.sample.At, len(victims)
	timetable := reclaim.TimetableOf(w.Lease, w.LeaseStart, now)
	leaseEndsIt := timetable.Begun() && w.HoldEnd() == w.LeaseStart.Add(w.Lease.Hold)
	if forced == 0 && leaseEndsIt {
		return reclaim.Choose(nil, containers, n.ForTimetable(nil, timetable))
	}
	last := now.Add(c.untilLastBatch(now, w))
	slow := c.slowdownWith(reclaim.BatchOf(victims), w)
	restedAt := slow.ends.Add(reclaim.Calm)
	if forced == 0 && restedAt > now {
		return victims
	}
	if all := living(containers); forced > 0 && slow.joins(last) && c.crowded(all.Count) {
		if c.slowdownWith(all, w).spare() > last.Sub(now) { // The last batch may come at its time, and still fit the same slowdown.
			return victims
		}
		return reclaim.Choose(victims, containers, []reclaim.Demand{n.ForLastBatch()})
	}
	batchesIn := func(d time.Duration) int { return int(max(0, d) / reclaim.EvictionInterval) }
	costOf := func(batches int) unit.CoreSeconds {
		return unit.CoreSeconds(batches) * reclaim.BatchShare * n.Tolerance.Budget
	}
	later := batchesIn(last.Sub(max(restedAt, now.Add(host.Step)))) + 1 // So many batches can follow, if this one takes no more.
	mostBatches := reclaim.MostBatches
	if now.Sub(w.Beat) < reclaim.Restore && !timetable.Begun() { // Under a short lease, the first batch would be due at any stutter.
		mostBatches--
	}
	if later >= mostBatches || n.Cost <= costOf(later) {
		return victims
	}
	later = max(1, min(later, batchesIn(last.Sub(now)+2*host.Step))) // So many can follow if it does take more.
	evenShare := n.Cost.Times(float64(later)) / unit.CoreSeconds(later+1)
	victims = reclaim.Choose(victims, containers, []reclaim.Demand{n.ForEmptying(max(costOf(later), evenShare))})
	for ; len(victims) > forced; victims = victims[:len(victims)-1] {
		// Fewer victims also contend less, so what is left may cost far less than its share of the whole.
		if left := livingBut(victims[:len(victims)-1], containers); n.Tolerance.CostOf(left) <= costOf(later) {
			continue
		}
		slow = c.slowdownWith(reclaim.BatchOf(victims), w)
		if !slow.joins(last) && (forced == 0 || slow.spare() > -host.Step) { // The services can rest before the last batch.
			break
		}
	}
	return victims
}
