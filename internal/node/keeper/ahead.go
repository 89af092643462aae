package keeper

import (
	"time"

	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
)

// batchShare is the part of the services' budget that one batch of kills may plan to cost.
const batchShare = 0.8

// withGrowth adds the victims that the services' growth would force before they have rested from a kill. That growth may yet stop,
// so they are put off for as long as even all of batch could still go in time.
func (c *Core) withGrowth(victims []reclaim.Victim, containers []host.Container, w *host.Watch) []reclaim.Victim {
	n, now := &c.node, c.sample.At
	if c.growing = c.growing && c.slowdown.joins(now); len(victims) > 0 && c.crowded(float64(len(victims))) {
		c.growing, c.forcedAt = true, now
	}
	if !c.growing || n.Growth == 0 || c.slowdownWith(living(containers), w).spare() > 3*host.Step {
		return victims
	}
	forced := now.Sub(c.forcedAt) < 3*host.Step/2 // A rise shows its whole pace only after a step.
	c.growing = forced
	all := reclaim.Choose(victims, containers, []reclaim.Demand{n.ForGrowth(envelope.EvictionInterval)})
	if !forced && c.slowdownWith(reclaim.BatchOf(all), w).spare() < 0 {
		return victims
	}
	return all
}

// withEmptying adds the victims that later batches could not take. All of batch must be gone by the end of the hold, and the services
// can bear only one budget at a time.
func (c *Core) withEmptying(victims []reclaim.Victim, containers []host.Container, w *host.Watch) []reclaim.Victim {
	n, now, forced := &c.node, c.sample.At, len(victims)
	last := now.Add(c.left(now, w))
	slow := c.slowdownWith(reclaim.BatchOf(victims), w)
	next := slow.ends.Add(rest)
	if forced == 0 && next > now {
		return victims
	}
	if all := living(containers); forced > 0 && slow.joins(last) && c.crowded(all.Count) {
		if c.slowdownWith(all, w).spare() > last.Sub(now) {
			return victims
		}
		return reclaim.Choose(victims, containers, []reclaim.Demand{n.ForLastBatch()})
	}
	batchesIn := func(d time.Duration) float64 { return float64(max(0, d) / envelope.EvictionInterval) }
	later := batchesIn(last.Sub(max(next, now.Add(host.Step)))) + 1 // If this one takes no more.
	batches := float64(reclaim.MostBatches)
	if now.Sub(w.Beat) < reclaim.Restore { // Under a short lease, the first would be due at any stutter.
		batches--
	}
	if later >= batches || n.Cost <= later*batchShare*n.Budget {
		return victims
	}
	later = max(1, min(later, batchesIn(last.Sub(now)+2*host.Step))) // If it does.
	victims = reclaim.Choose(victims, containers, []reclaim.Demand{n.ForEmptying(max(later*batchShare*n.Budget, n.Cost*later/(later+1)))})
	for ; len(victims) > forced; victims = victims[:len(victims)-1] {
		if slow = c.slowdownWith(reclaim.BatchOf(victims), w); !slow.joins(last) && (forced == 0 || slow.spare() > -host.Step) {
			break
		}
	}
	return victims
}
