package envelope

import (
	"slices"
	"time"

	"sublet.example/sublet/internal/node/headroom"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/internal/node/unit"
)

// plan is the kills that are made at one reading, and what they need of the limits and the breaker.
type plan struct {
	victims []reclaim.Victim
	// boost says that victims need the highest CPU weight.
	boost bool
	// putOff says that a blocked service must wait for victims that are not killed yet, because a violation must end first.
	putOff bool
	// doubted says that kills for a new pace of growth wait to see whether it lasts.
	doubted bool
	// stopBatch asks the breaker to stop batch until the violation is over, and stopStarts to let nothing start while it is tripped.
	stopBatch, stopStarts bool
}

// plan decides which of the demands' victims are killed now. The rest are chosen again at the next reading.
func (v *view) plan(demands []reclaim.Demand) plan {
	chosen := reclaim.Choose(nil, v.containers, demands)
	due := 0
	for due < len(chosen) && chosen[due].For.Due() {
		due++
	}
	p, waiting := plan{victims: chosen[:due:due]}, chosen[due:]
	if v.memory.StartBlocked {
		p.victims, p.putOff = v.makeRoom(p.victims, waiting)
	} else if !v.node.Emptying(v.timetable) {
		p.victims = v.withBatch(p.victims, waiting)
	}
	dying := v.dyingWith(p.victims)
	p.boost = dying.batch.Count > 0 && v.mustBoost(dying)
	slowed := v.inViolation() || p.boost && v.violates(dying.batch.Busy)
	if slowed && v.load.Known() && !p.putOff {
		v.bringForward(&p, waiting)
	}
	return p
}

// evictions appends the plan's.
func (p *plan) evictions(all []Eviction) []Eviction {
	for _, k := range p.victims {
		all = append(all, Eviction{ID: k.ID, Why: k.End(), Within: k.For.Notice})
	}
	return all
}

// with returns some victims, and those that more demands need beside them.
func (v *view) with(victims []reclaim.Victim, demands ...reclaim.Demand) []reclaim.Victim {
	return reclaim.Choose(slices.Clone(victims), v.containers, demands)
}

// mustBoost reports whether victims need the highest weight. That costs the services a core for each, so idle priority is the default.
func (v *view) mustBoost(d dying) bool {
	serviceWaits := v.memory.StartBlocked
	memoryIsLate := v.node.LateUnlessBoosted(d.batch)
	// More kills will follow within a second. One at a time, they hurt less than all together at the last moment.
	pilingUp := d.killed > 0 && v.memory.RunsOutWithin(time.Second) && !v.violates(d.batch.OneCoreEach())
	crowding := v.crowding(d)
	deadlineIsNear := v.deadline >= Due
	lingers := d.oldest > lingering
	// The services are waiting for these victims to end, and their calm second can't begin before that.
	resting := v.breaker.tripped(v.now) && v.past.boosted
	return serviceWaits || memoryIsLate || pilingUp || crowding || deadlineIsNear || lingers || resting
}

// crowding reports whether victims crowd the services even at idle priority. At that priority they would only do so for longer.
func (v *view) crowding(d dying) bool {
	cores := v.tolerance.Cores
	idle, count := max(v.breaker.idle, cores/100), d.killed
	nearlyFull := idle < cores/8
	if nearlyFull { // Even containers that exited, and so are under batch's quota, count then.
		count = d.batch.Count
	}
	if count == 0 {
		return false
	}
	taken := v.idlePace(v.breaker.idle).Times(float64(count))
	felt := taken.Times(1 + (headroom.MostInterference / 2 * (cores - idle)).ShareOf(idle)) // Each victim makes the services' work dearer.
	if d.killed == 0 {                                                                      // No other victims will follow, and a boost on so full a machine is sure to hurt.
		return v.violates(felt - v.load.Needs.Spare)
	}
	seenToCrowd := v.breaker.crowded && v.violates(crowdedFactor*taken)
	return v.violates(felt) || seenToCrowd
}

// perBatch returns the cost that each later batch of kills is counted on for. Containers that still run may never fall due,
// so more is risked for them, while the services could bear much more.
func (v *view) perBatch() unit.CoreSeconds {
	stillRunning := v.load.BatchUsually > unit.CoresOf(reclaim.Allocated(v.containers).CPU)/5
	if stillRunning {
		return reclaim.BatchShare * max(v.tolerance.Budget, v.bearable()/2)
	}
	return reclaim.BatchShare * v.tolerance.Budget
}
