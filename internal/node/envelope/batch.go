package envelope

import (
	"slices"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/internal/node/unit"
)

// This file times the kills that can wait. They are made one budget at a time, and only while nothing is slowing the services.

// withBatch adds some of the waiting victims to the due ones, as far as the services could bear them in any surge.
// One is always allowed while nothing is slowing the services.
func (v *view) withBatch(due, waiting []reclaim.Victim) []reclaim.Victim {
	wanted := v.wanted(waiting)
	if len(wanted) == 0 || v.mayFollowABatch() {
		return due
	}
	victims, all := due, v.dyingWith(due).batch
	for i := range v.containers {
		if k := &v.containers[i]; v.terminating(k) {
			all = all.With(reclaim.PagesOf(k))
		}
	}
	for _, k := range wanted {
		more, first := all.With(reclaim.PagesOf(k.Container)), all.Count == 0 && !v.inViolation()
		if v.terminating(k.Container) { // It is counted already.
			victims = append(victims, k)
		} else if first || v.fitsABatch(more, k.For) {
			all, victims = more, append(victims, k)
		}
	}
	return victims
}

// fitsABatch reports whether some victims may die together, for the sake of a demand that can wait.
func (v *view) fitsABatch(victims reclaim.Batch, d *reclaim.Demand) bool {
	cost, most := v.tolerance.CostOf(victims), reclaim.BatchShare*v.tolerance.Budget
	if v.violates(1) { // Any victim hurts, so the batch gets the part of the budget that the violation has left.
		return cost <= most.Times(v.timeLeft().Seconds())/unit.CoreSeconds(reclaim.Recovery.Seconds())
	}
	// With no deadline, victims can go a few at a time, which does no harm at all.
	needlessHarm := d.Within == reclaim.Soon && v.violates(victims.Busy)
	return cost <= most && !needlessHarm
}

// wanted returns the waiting victims that should go now: those with no deadline, and as many of the rest as later batches could not
// take in time. The waiting ones come in that order.
func (v *view) wanted(waiting []reclaim.Victim) []reclaim.Victim {
	count := 0
	for count < len(waiting) && waiting[count].For.Within == reclaim.Soon {
		count++
	}
	var due reclaim.Batch
	var spared, excess unit.CoreSeconds
	for _, k := range waiting[count:] {
		due = due.With(reclaim.PagesOf(k.Container))
		batches := max(1, k.For.Within/reclaim.EvictionInterval)
		excess = max(excess, v.tolerance.CostOf(due)-v.perBatch().Times(float64(batches)))
		// A spared container could fall due in a surge whose budget does not cover killing it.
		sparedAndNear := k.For.Within < 2*reclaim.EvictionInterval && !v.node.Exposed(k.Container)
		if sparedAndNear {
			spared += k.Cost()
			excess = max(excess, spared+v.atRisk-v.tolerance.Budget)
		}
	}
	mayGoEarly := v.load.Known() && (v.memory.StartBlocked || !v.inViolation())
	for ; mayGoEarly && excess > 0 && count < len(waiting); count++ {
		excess -= waiting[count].Cost()
	}
	return waiting[:count]
}

// mayFollowABatch reports whether the services may still be catching up from kills that another process made. An agent that keeps
// restarting would otherwise take a whole batch each time.
func (v *view) mayFollowABatch() bool {
	latelyKilled := func(k host.Container) bool {
		return k.Phase >= host.Dying && k.End.Reason.Kill() && v.now.Sub(k.Since) < reclaim.Restore/2+reclaim.Calm
	}
	return v.breaker.violation.inherited && v.inViolation() && v.violates(1) && slices.ContainsFunc(v.containers, latelyKilled)
}
