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
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// Bounds is the machine as the envelope reads it.
type Bounds struct {
	Memory
	Load Load
	Loan Loan
	// Starts is how many containers the loan could take before the next look.
	Starts int
	// Offer is the most that may be offered.
	Offer grant.Resources
}

// Envelope remembers no more than a minute of readings. The zero value is ready to use.
type Envelope struct {
	Bounds

	meter   meter
	breaker breaker
	ceiling ceiling
	offers  offerWindow
	growth  growth
	trial   trial
	toGrow  tolerance // What containers may grow into. It is no more than the Loan's.

	last        host.Limits   // As of the last Clamp.
	sharing     grant.Sharing // Likewise.
	clearIdle   float64       // The most cores that have been idle since a deadline came in sight.
	lookedAt    mono.Time
	batchMemory grant.Bytes // Then.
	tookOverAt  mono.Time   // When it last followed another process, whose victims may have left a queue.
	fittedAt    mono.Time   // When the requests of all containers, dying ones included, last fitted Idle.
	borneAt     mono.Time   // When their CPU was last within three times the idle cores.
	hurriedAt   mono.Time   // When victims were given the highest weight. Zero while they have idle priority.
}

// Look takes a reading.
func (e *Envelope) Look(s *host.Sample, containers []host.Container) {
	gap, cost := s.At.Sub(e.lookedAt), e.Loan.Cost
	if gap > Patience { // What went before is not known, so assume the worst.
		e.fittedAt, e.borneAt = s.At.Add(-Restore/2), cmp.Or(e.borneAt, s.At.Add(toConfirm-overdrawnFor))
		e.breaker.taken, e.breaker.until = 0, s.At.Add(calm)
		if gap > calm || s.BatchMemory < e.batchMemory { // Somebody else may have killed.
			e.breaker.spell.mark(s.At.Add(-host.Step), s.At)
			e.breaker.spell.inherited, e.tookOverAt = true, s.At
		}
	}
	e.breaker.pass(s, gap)
	e.lookedAt, e.batchMemory = s.At, s.BatchMemory
	e.read(s, containers)
	if e.meter.read(s, &e.Load) {
		e.Load.Limit = e.last.CPU.Cores()
		e.breaker.step(s.At, &e.Load)
		e.offers.step(&e.Load)
		e.ceiling.step(s.At, &e.Load)
	}
	// Services may have taken this much more of the free memory before the next look can kill.
	unseen := e.wakeGap() + e.grown(lookAhead)
	if e.racing() { // Then this look kills.
		unseen = 0
	}
	awake := toleranceOf(s, e.Reserve)
	e.toGrow = awake.whileUnder(asleepUnder, s, &e.Bounds)
	e.Loan.read(containers, awake.whileUnder(drowsyUnder, s, &e.Bounds), max(0, e.Idle-s.BatchMemory-unseen))
	if gap > Patience && gap < Restore { // What was freed meanwhile may have taken the services' cores, and left a queue.
		e.breaker.debt += max(0, cost-e.Loan.Cost)
	}
	e.Starts = e.starts()
	e.Offer = grant.Resources{CPU: e.mostCPUOffer(s.At), Memory: max(0, e.Idle-max(e.Reserve, e.grown(lookAhead)))}
}

// Urgent reports whether a service is about to run out of memory, or is waiting to start.
func (b *Bounds) Urgent() bool { return b.racing() || b.holding }

// racing reports whether the services are about to run out of memory.
func (b *Bounds) racing() bool { return b.Free-b.grown(b.raceAhead()) < b.Reserve/2 }

// raceAhead is how long before memory runs out that victims must be under way, for the Loan's Window to hold.
func (b *Bounds) raceAhead() time.Duration {
	return min(max(host.Step, duration(b.Loan.Window)), Restore/4)
}

// Clamp lowers o to the bounds of the last Look. It alone sets Hurry, Clearing, WakeAt, Cache, Names, MostStarts and ClearTime.
func (e *Envelope) Clamp(s *host.Sample, containers []host.Container, o *Orders) {
	e.sharing = o.Sharing
	r := reclaim{Envelope: e, now: s.At, containers: containers, orders: o}
	e.breaker.shut = e.breaker.shut && (e.breaker.open(s.At) || e.last.Clearing)
	hurry := r.run()
	victims, l := r.victims(), &o.Limits

	// A service that was let go sooner would start behind what the victims had queued.
	// Agent and keeper don't know each other's debt, but both see a machine with no core left.
	full := e.breaker.open(s.At) && e.Load.unused() < e.Load.Spare/2 || e.Load.Span == 0 && s.BatchCPU > 0
	behind := full || victims.killed > 0 || e.last.Clearing && (victims.count > 0 || e.breaker.debt > 0)
	l.Clearing = e.holding && (e.fittedAt != s.At || e.Loan.exceeded() || r.putOff || behind)
	e.breaker.shut = e.breaker.shut || l.Clearing
	l.Hurry = victims.count > 0 && (hurry || l.Clearing)
	if e.clampCPU(s, victims, l); e.bracing(Allocated(containers).Memory) {
		l.CPU = 0
	}

	l.Memory, l.Cache, l.WakeAt = min(l.Memory, max(0, e.Idle-e.Reserve/2)), e.Loan.cache(s), e.running+e.wakeGap()
	l.Names = e.Loan.names(s)
	e.growth.plan(e, containers, !e.breaker.open(s.At) && !e.holding)
	e.growth.clamp(containers, l)
	e.last = *l

	// While hurt services rest, one more container would be one more to kill before they have had their calm.
	if o.MostStarts = e.Starts; o.MostStarts == 0 || e.breaker.shut || e.breaker.open(s.At) && e.hurts(1) {
		o.MostStarts, o.Offer.Memory = 1, min(o.Offer.Memory, Allocated(containers).Memory)
	}
	o.Offer = o.Offer.Min(e.Offer).Max(grant.Resources{})
	e.offers.offered = o.Offer.CPU.Cores()
	o.ClearTime = e.clearTime(o.Deadline)
}

// clearTime does not count on the victims' being hurried, since that takes a write which may fail just then. A first look knows
// nothing of the load, and must not kill for that. Nor may a surge bring a near deadline's kills forward, all into its own spell.
func (e *Envelope) clearTime(deadline Deadline) time.Duration {
	pace, cores := 1.0, e.Loan.victimCores()
	if deadline == Renewed {
		e.clearIdle = 0
	}
	if e.Load.Span > 0 {
		e.clearIdle = max(e.clearIdle, e.breaker.clearing(), e.breaker.idle, leastIdleCores)
		pace, cores = e.paceWith(e.clearIdle), min(cores, e.clearIdle)
	}
	return duration(max(e.Loan.longest/pace, e.Loan.Cost/cores)) + killLatency + lookAhead
}

// bracing reports whether a costly race is in sight, while noise could hide a bad step. The two would make one spell, and
// the budget is for the race alone.
func (e *Envelope) bracing(allocated grant.Bytes) bool {
	inSight := e.grown(RoundEvery) > e.Idle-allocated && e.Growth*RoundEvery.Seconds() > float64(e.Idle-e.batchMemory/2)
	return inSight && e.Loan.AtRisk > e.Loan.Budget/3 && e.Load.spareLeast < e.Load.Spare+2*e.Load.Noise
}

// bearable is the core-seconds of teardown that the services can bear in one round, at their present load.
func (e *Envelope) bearable() float64 {
	const margin = 0.8
	return max(e.Loan.Budget, margin*min(e.breaker.idle, e.Load.Usual)*catchUp.Seconds())
}

// hurts reports whether the services are left too little, if victims take so many cores.
func (e *Envelope) hurts(cores float64) bool {
	asleep := e.breaker.idle > e.Loan.capacity*15/16
	return !asleep && e.breaker.idle-cores < 2*e.Load.Spare || e.stalled() || e.breaker.debt > 0
}

// idlePace is the share of a core that a victim gets at idle priority: little more than its own core's gaps.
func (e *Envelope) idlePace() float64 { return e.paceWith(e.breaker.idle) }

func (e *Envelope) paceWith(idle float64) float64 { return min(1, 0.1+0.9*idle/e.Loan.capacity) }

func milli(cores float64) grant.MilliCPU { return grant.MilliCPU(max(0, cores) * float64(grant.Core)) }

func duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
