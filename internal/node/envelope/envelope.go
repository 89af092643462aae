// Package envelope keeps a node's first two promises, whatever a planner asks for. The agent and the keeper share it.
// It forecasts nothing: it assumes that services may claim all that they requested, at once, at any moment.
// docs/envelope.md has the argument.
//
// Each look is two calls. [Envelope.Look] reads the machine and gives the [Bounds] that a planner may plan within.
// [Envelope.Clamp] then lowers the planner's [Orders] to those bounds, and adds the kills that can't wait.
package envelope

import (
	"cmp"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/headroom"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/mono"
)

// Bounds is the machine as the envelope reads it.
type Bounds struct {
	reclaim.Node
	Load headroom.Load
	// Starts is how many containers the reclaim budget could take before the next look.
	Starts int
	// Offer is the most that may be offered.
	Offer grant.Resources
}

// Envelope remembers no more than a minute of readings. The zero value is ready to use.
type Envelope struct {
	Bounds

	meter   headroom.Meter
	breaker breaker
	offers  offerWindow
	growth  growth
	room    room
	surges  surges

	last        host.Limits   // As of the last Clamp.
	sharing     grant.Sharing // Likewise.
	clearIdle   float64       // The most cores that have been idle since a deadline came in sight.
	atRisk      float64       // The core-seconds that the services would lose in the worst surge.
	withinAt    mono.Time     // When batch was last within their tolerance.
	killedAt    mono.Time     // When a victim was last dying.
	waitedAt    mono.Time     // See [host.Watch.WaitedAt].
	lookedAt    mono.Time
	batchMemory grant.Bytes // Then.
	tookOverAt  mono.Time   // When it last followed another process, whose victims may have left a queue.
	borneAt     mono.Time   // When their CPU was last within three times the idle cores.
}

// Inherit takes over from an earlier agent, before the first Look. A race for memory may be under way.
func (e *Envelope) Inherit(w *host.Watch) {
	e.Resume(w.Beat, w.Used)
	e.sharing, e.surges.worseAt, e.waitedAt = w.Sharing, w.SurgedAt, w.WaitedAt
}

// Look takes a reading.
func (e *Envelope) Look(s *host.Sample, containers []host.Container) {
	gap, cost := s.At.Sub(e.lookedAt), e.Cost
	if gap > Patience { // What went before is not known, so assume the worst.
		e.borneAt = cmp.Or(e.borneAt, s.At.Add(toConfirm+reclaim.MostBatches*EvictionInterval-mostOverdrawn))
		e.breaker.taken, e.breaker.until = 0, s.At.Add(calm)
		if gap > calm || s.BatchMemory < e.batchMemory { // Somebody else may have killed.
			e.breaker.disturbance.mark(s.At.Add(-host.Step), s.At)
			e.breaker.disturbance.inherited, e.tookOverAt = true, s.At
		}
	}
	e.breaker.pass(s, gap)
	e.lookedAt, e.batchMemory = s.At, s.BatchMemory
	if e.meter.Read(s, &e.Load) {
		e.Load.Limit = e.last.CPU.Cores()
		e.breaker.step(s.At, &e.Load)
		e.offers.step(&e.Load)
	}
	e.Frugal = e.breaker.disturbance.open(s.At) || e.last.Hurry
	e.Read(s, containers, e.worstSurge(s, drowsyUnder))
	e.surges.step(s.At, gap, &e.Bounds, e.sharing.Surge)
	e.setRoom(reclaim.ToleranceOf(s, e.worstSurge(s, asleepUnder)))
	if gap > Patience && gap < Restore { // What was freed meanwhile may have taken the services' cores, and left a queue.
		e.breaker.debt += max(0, cost-e.Cost)
	}
	e.atRisk = e.room.race.Lost(e.room.present(containers), &e.Tolerance, e.Idle)
	e.Starts = e.starts()
	e.Offer = grant.Resources{CPU: e.mostCPUOffer(s.At), Memory: max(0, e.Idle-max(e.Reserve, e.Grown(lookAhead)))}
}

// Clamp lowers o to the bounds of the last Look. It alone sets Hurry, Clearing, WakeAt, Cache, Names, MostStarts and ClearTime.
func (e *Envelope) Clamp(s *host.Sample, containers []host.Container, o *Orders) {
	e.sharing = o.Sharing
	r := plan{Envelope: e, now: s.At, containers: containers, orders: o}
	e.breaker.shut = e.breaker.shut && (e.breaker.open(s.At) || e.last.Clearing)
	hurry := r.run()
	victims, l := r.victims(r.taken), &o.Limits

	l.Clearing = e.Holding && r.mustHold(victims, e.Load.Span == 0 && s.BatchCPU > 0)
	e.breaker.shut = e.breaker.shut || l.Clearing
	l.Hurry = victims.Count > 0 && (hurry || l.Clearing)
	if e.clampCPU(s, victims, l); e.bracing(reclaim.Allocated(containers).Memory) {
		l.CPU = 0
	}

	if victims.killed > 0 {
		e.killedAt = s.At
	}
	if l.Clearing && e.killedAt >= e.HeldAt {
		e.waitedAt = s.At
	}
	e.Limit(s, l)
	e.growth.plan(e, containers, l, !e.breaker.open(s.At) && !e.Holding)
	e.growth.clamp(containers, l)
	e.last = *l

	o.Offer = o.Offer.Min(e.Offer).Max(grant.Resources{})
	// While hurt services rest, one more container would be one more to kill before they have had their calm.
	if o.MostStarts = e.Starts; o.MostStarts == 0 || e.breaker.shut || e.breaker.open(s.At) && e.hurts(1) {
		o.MostStarts = 1
		if allocated := reclaim.Allocated(containers); o.Offer.CPU > allocated.CPU { // Otherwise it is closed already, and needs no new version.
			o.Offer.Memory = min(o.Offer.Memory, allocated.Memory)
		}
	}
	e.offers.offered = o.Offer.CPU.Cores()
	o.ClearTime, o.SurgedAt, o.WaitedAt = e.clearTime(o.Deadline), e.surges.worseAt, e.waitedAt
	o.RaceAhead = e.Grown(Restore/2) > e.Free
	o.SlowestClearTime = duration(e.All.Longest/e.paceWith(e.LeastIdle)) + lookAhead
}

// clearTime does not count on the victims' being hurried, since that takes a write which may fail just then. A first look knows
// nothing of the load, and must not kill for that. Nor may a surge bring a near deadline's kills forward, all into its own disturbance.
func (e *Envelope) clearTime(deadline Deadline) time.Duration {
	pace, cores := 1.0, e.VictimCores()
	if deadline == Renewed {
		e.clearIdle = 0
	}
	if e.Load.Span > 0 {
		e.clearIdle = max(e.clearIdle, e.breaker.clearing(), e.breaker.idle, leastIdleCores)
		pace, cores = e.paceWith(e.clearIdle), min(cores, e.clearIdle)
	}
	return duration(max(e.LongestOf(e.All)/pace, e.Cost/cores)) + reclaim.KillLatency + lookAhead
}

// bracing reports whether a costly race is in sight, while noise could hide a bad step. The two would make one disturbance, and
// the budget is for the race alone.
func (e *Envelope) bracing(allocated grant.Bytes) bool {
	inSight := e.Grown(EvictionInterval) > e.Idle-allocated && e.Growth*EvictionInterval.Seconds() > float64(e.Idle-e.batchMemory/2)
	return inSight && e.atRisk > e.Budget/3 && e.Load.NearlyTight()
}

// bearable is the core-seconds of teardown that the services can bear in one batch of kills, at their present load.
func (e *Envelope) bearable() float64 {
	const margin = 0.8
	return max(e.Budget, margin*min(e.breaker.idle, e.Load.Usual)*reclaim.CatchUp.Seconds())
}

// hurts reports whether the services are left too little, if victims take so many cores.
func (e *Envelope) hurts(cores float64) bool {
	asleep := e.breaker.idle > e.Cores*15/16
	return !asleep && e.breaker.idle-cores < 2*e.Load.Spare || e.Stalled() || e.breaker.debt > 0
}

// idlePace is the share of a core that a victim gets at idle priority: little more than its own core's gaps.
func (e *Envelope) idlePace() float64 { return e.paceWith(e.breaker.idle) }

func (e *Envelope) paceWith(idle float64) float64 { return headroom.PerThread(1 - idle/e.Cores) }

func milli(cores float64) grant.MilliCPU { return grant.MilliCPU(max(0, cores) * float64(grant.Core)) }

func duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
