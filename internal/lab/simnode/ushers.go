package simnode

import (
	"math"
	"time"

	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/node/host"
)

// These were fitted to a kernel's runs (journal/designs/the-cpu-rule-with-ushers.md and are-the-ushers-safe.md).
const (
	// followed is the share of an ideal scheduler's moves that a batch thread gets the good of.
	followed = 0.96
	// unfetched is the part of batch's harm to the services' queue that ushers leave.
	unfetched = 0.125
	// The ushers and their hooks take leastToll of a full machine's batch, and tollPerRequest seconds for each of the services' requests,
	// up to mostToll in all.
	leastToll, tollPerRequest, mostToll = 0.01, 85e-6, 0.25
	// With under fewerMoves of the machine idle, there are ever fewer cores to move a thread to, and the toll rises no further.
	fewerMoves = 0.15
	// A wait is overdue once it has lasted for grace seconds. The time of a move that is under way is not, and that is handingOver
	// of what working ushers leave.
	grace, handingOver = 1.5e-3, 0.5
	// overdueGrain is the core-seconds in which overdue waits are seen. A kernel's are sampled every 5 ms, and come in runs.
	overdueGrain = 0.01
)

// ushers is the state of a machine's ushers.
type ushers struct {
	stops, hindrances int           // Faults may overlap.
	stoppedAt         time.Duration // When they last ceased to work.
	overdue           float64       // Core-seconds since boot.
	used              float64       // Likewise.
}

// StrikeUshers does or undoes what a fault does to the ushers. They die with their agent. Demand is fixed for a step, so the threads
// feel that from the next.
func (m *Machine) StrikeUshers(e *scenario.Event) {
	agentDies := e.Target == scenario.Agents && (e.Do == scenario.Kill || e.Do == scenario.Wipe || e.Do == scenario.Rollback)
	if e.Target != scenario.Ushers && !agentDies {
		return
	}
	u, by := &m.ushers, 1
	if e.Undo {
		by = -1
	}
	if e.Do == scenario.Hinder {
		u.hindrances += by
		return
	}
	if u.stops == 0 {
		u.stoppedAt = m.now
	}
	u.stops += by
}

// ushering returns whose threads the ushers are set to move. Another system's machine has none.
func (m *Machine) ushering() host.Ushering {
	switch {
	case m.fleet.Peer:
	case m.group.Ushers == scenario.UshersAll:
		return host.MovesAll
	case m.group.Ushers == scenario.UshersBatch:
		return host.MovesBatch
	}
	return host.MovesNothing
}

// usher says in a step's demand what the ushers really do.
func (m *Machine) usher(d *demand) {
	d.followed = m.ushering() >= host.MovesBatch && m.ushers.stops == 0
	d.fetched = d.followed && m.ushering() == host.MovesAll && m.ushers.hindrances == 0
}

// readUshers notices that they have stopped as late as a real node may.
func (m *Machine) readUshers() host.Ushers {
	u := &m.ushers
	read := host.Ushers{Moves: m.ushering(), Overdue: duration(u.overdue)}
	if u.stops > 0 && m.now-u.stoppedAt > host.UsherSilence {
		read.Moves = host.MovesNothing
	}
	return read
}

// countOverdue adds a step in which the services had that queue. The cores that they can't count on run batch whenever a request waits.
// As on a kernel, only a part of that time counts.
func (m *Machine) countOverdue(q *queue) {
	if m.ushering() != host.MovesAll || m.ushers.stops > 0 {
		return
	}
	waits, late := q.waits, math.Exp(-q.decay*grace)
	if q.jammed {
		waits = 1
	}
	if m.step.demand.fetched {
		late = 1 - handingOver
	}
	overdue := waits * late * min(q.withheld*stepSeconds, m.step.batchWork)
	if luck := m.services.luck; luck != nil {
		overdue += math.Sqrt(overdue*overdueGrain) * luck.NormFloat64()
	}
	m.ushers.overdue += max(0, overdue)
}

// toll returns the part of batch's cores that goes to the ushers.
func (d *demand) toll() float64 {
	return min(mostToll, leastToll+tollPerRequest*d.requests/max(d.idle(), fewerMoves*d.cores))
}

// filled returns the share of batch's room that so many threads get when ushers bring them to any idle core. The busy cores of a
// queue vary as a Poisson count does, and the threads leave a core idle only while more are idle than there are threads.
func (d *demand) filled(threads float64) float64 {
	room := d.room()
	spread := math.Sqrt(max(d.cores-room, 1e-9))
	return 1 - meanExcess((room-followed*threads)/spread)/meanExcess(room/spread)
}

// meanExcess is the mean of z + x where that is above zero, for a standard normal x.
func meanExcess(z float64) float64 {
	return math.Exp(-z*z/2)/math.Sqrt(2*math.Pi) + z*math.Erfc(-z/math.Sqrt2)/2
}
