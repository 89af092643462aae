package envelope

import (
	"time"

	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/internal/node/unit"
)

// clearTime returns [Advice.ClearTime]. As a rule it does not count on a boost, since that takes a write which may fail just then.
//
// It goes by the most that has been idle since the deadline came in sight. Otherwise a surge would bring all of the kills forward,
// into its own violation.
func (e *Envelope) clearTime(v *view) time.Duration {
	if v.deadline == Renewed {
		e.clearIdle = 0
	}
	pace, cores := unit.Cores(1), v.tolerance.VictimCores()
	if v.load.Known() { // A first reading knows nothing of the load, and must not kill early for that.
		e.clearIdle = max(e.clearIdle, v.breaker.surelyIdle(), v.breaker.idle, reclaim.LeastIdleCores)
		if v.mustRest() {
			return v.node.LastBatchLead() - AgentTimeout // The agent adds that again.
		}
		pace, cores = v.idlePace(e.clearIdle), min(cores, e.clearIdle)
	}
	return max(v.tolerance.LongestOf(v.node.All).On(pace), v.node.Cost.On(cores)) + reclaim.KillLatency + lookAhead
}

// mustRest reports whether killing all of batch now could slow the services for too long. Those kills then wait for as long as they can.
func (v *view) mustRest() bool {
	tooCostly := v.node.Cost > v.bearable()
	tooSoon := v.sinceKills() < reclaim.EvictionInterval
	return v.violates(v.node.All.Busy) && (tooCostly || tooSoon)
}

// slowestClearTime returns [Advice.SlowestClearTime].
func (v *view) slowestClearTime() time.Duration {
	return v.node.All.Longest.On(v.idlePace(v.tolerance.LeastIdle)) + lookAhead
}
