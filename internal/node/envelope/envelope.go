// Package envelope keeps a node's first two promises, whatever a planner asks for. The agent and the keeper share it.
// It learns nothing and forecasts nothing: it assumes that services may claim all that they requested, at once, at any
// moment. docs/envelope.md has the argument.
//
// Each look is two calls. [Envelope.Look] reads the machine and gives the [Bounds] that a planner may plan within.
// [Envelope.Clamp] then lowers the planner's [Orders] to those bounds, and adds the kills that can't wait.
package envelope

import (
	"cmp"
	"slices"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// Envelope remembers no more than a minute of readings. The zero value is ready to use.
type Envelope struct {
	Bounds

	meter   meter
	breaker breaker
	offers  offerWindow
	limits  []host.ContainerLimits // Kept only for its memory.

	limit     float64
	clearing  bool
	lookedAt  mono.Time
	fittedAt  mono.Time   // When the requests of all containers, dying ones included, last fitted Idle.
	coolAt    mono.Time   // When the services could last have borne the whole loan in one round.
	borneAt   mono.Time   // When their CPU was last within three times the idle cores.
	dying     grant.Bytes // What dying containers held at the last look.
	flowedAt  mono.Time   // When that last fell.
	hurriedAt mono.Time   // When victims were given the highest weight. Zero while they have idle priority.
}

// Bounds is the machine as the envelope reads it.
type Bounds struct {
	Used    grant.Bytes // By everything but batch. A service whose start is held counts at its request.
	Idle    grant.Bytes // What that leaves.
	Free    grant.Bytes // What nobody holds.
	Wanted  grant.Bytes // What services have requested and don't use.
	Reserve grant.Bytes // The part of Idle that is never lent.
	Growth  float64     // Of the services' memory since the last look, in bytes a second. Never negative.
	Load    Load
	// Offer is the most that may be offered.
	Offer grant.Resources
	Loan  Loan
}

// Look takes a reading.
func (e *Envelope) Look(s *host.Sample, containers []host.Container) {
	if s.At.Sub(e.lookedAt) > Patience { // What went before is not known, so assume the worst.
		e.fittedAt, e.borneAt = s.At.Add(-Restore/2), cmp.Or(e.borneAt, s.At.Add(5*time.Second-overdrawnFor))
		e.breaker.taken, e.breaker.debt = 0, 0
		e.breaker.trip(s.At)
	}
	e.breaker.pass(s.At, s.At.Sub(e.lookedAt).Seconds(), &e.Load, unrequested(s))
	e.lookedAt = s.At
	e.readMemory(s)
	var dying grant.Bytes
	for i := range containers {
		if k := &containers[i]; k.Phase == host.Dying {
			dying += k.Memory
		}
	}
	if dying < e.dying {
		e.flowedAt = s.At
	}
	e.dying = dying
	if e.meter.readCPU(s, &e.Load) {
		e.Load.Limit = e.limit
		e.breaker.step(s.At, &e.Load)
		e.offers.step(&e.Load)
	}
	e.Loan = e.loan(s, containers, 0)
	e.Offer = grant.Resources{CPU: milli(e.offers.most), Memory: max(0, e.Idle-max(e.Reserve, e.grown(lookAhead)))}
}

func (e *Envelope) readMemory(s *host.Sample) {
	used, held := s.OtherMemory, grant.Bytes(0)
	e.Wanted = 0
	for i := range s.Services {
		v := &s.Services[i]
		unused := max(0, v.Request.Memory-v.Memory)
		if used += v.Memory; v.Held {
			held += unused
		} else {
			e.Wanted += unused
		}
	}
	usable := s.Capacity.Memory - s.MemoryFloor
	e.Used, e.Idle, e.Free = used+held, usable-used-held, usable-used-s.BatchMemory
	e.Reserve = max(256*grant.MiB, s.Capacity.Memory/160)
	// A stall hides how fast the services would grow.
	if growth := e.meter.growth(s.At, used, e.Reserve); growth > e.Growth || !e.stalled() {
		e.Growth = growth
	}
}

// Clamp lowers o to the bounds of the last Look. It alone sets Hurry, WakeAt and Clearing.
func (e *Envelope) Clamp(s *host.Sample, containers []host.Container, o *Orders) {
	r := reclaim{Envelope: e, now: s.At, containers: containers, orders: o}
	l := &o.Limits
	l.Hurry = r.run()
	if e.Load.Span > 0 {
		l.CPU = min(l.CPU, milli(quota(&e.Load)))
	}
	victims := r.victims()
	// A service that was let go sooner would start behind what the victims had queued.
	l.Clearing = holding(s) && (e.fittedAt != s.At || e.Loan.exceeded() || e.clearing && (victims.count > 0 || e.breaker.debt > 0))
	if e.clearing && !l.Clearing { // The wait was a bad spell already.
		e.breaker.trip(s.At)
	}
	e.clearing = l.Clearing
	if l.Hurry = victims.count > 0 && (l.Hurry || l.Clearing); l.Hurry {
		e.hurriedAt = cmp.Or(e.hurriedAt, s.At)
		l.CPU = min(l.CPU, milli(e.breaker.idle/2-victims.count))
	} else {
		l.CPU -= milli(victims.killed * e.idlePace())
		e.hurriedAt = 0
	}
	if e.breaker.taken = 0; e.stalled() && victims.count > 0 {
		e.breaker.taken = e.Load.Capacity
	} else if l.Hurry {
		e.breaker.taken = min(victims.count, e.Load.Capacity)
	}
	if l.Hurry && e.hurts(victims.count) {
		e.breaker.trip(s.At)
	}
	if l.CPU = max(0, min(l.CPU, s.Capacity.CPU)); e.breaker.open(s.At) || e.Load.Span == 0 {
		l.CPU = 0
	}
	e.limit = l.CPU.Cores()
	l.Memory = min(l.Memory, max(0, e.Idle-e.Reserve/2))
	l.Cache = e.Loan.cache(s)
	// Each wake-up halves the distance to the reserve, so growth has been timed before a kill is due.
	l.WakeAt = e.meter.used + e.wakeGap()
	// Paused containers grow in small pages, which makes everybody's dearer.
	grown := e.Loan
	if slices.ContainsFunc(containers, func(k host.Container) bool { return k.Phase < host.Dying && k.Memory < k.Request.Memory }) {
		grown = loanOf(s, containers, e.Reserve, grant.Bytes(freeX*float64(max(0, e.Idle-Allocated(containers).Memory))), growing, growUpTo)
	}
	room := grown.Room()
	// Each start adds a little that no High can hold back. It may use the margin that growth leaves.
	margin := min(e.Loan.Budget-e.Loan.AtRisk, e.Loan.Most-e.Loan.Cost)
	o.MostStarts = max(1, int(margin/(contendedPrice*startsWith)))
	if margin < contendedPrice*startsWith && e.Loan.Cost > 0 {
		o.Offer = o.Offer.Min(Allocated(containers))
	}
	if e.breaker.open(s.At) {
		room = Room{}
	}
	room.Total = min(room.Total, max(0, growUpTo*e.bearable()-grown.Cost))
	e.limits = grown.share(room, containers, l, e.limits[:0])
	l.Containers = e.limits

	o.ClearTime = duration(max(e.Loan.longest, e.Loan.Cost/e.Loan.cores)) + killLatency + lookAhead
	o.Offer = o.Offer.Min(e.Offer).Max(grant.Resources{})
	e.offers.offered = o.Offer.CPU.Cores()
}

// stalled reports whether the services are out of memory, or as good as.
func (b *Bounds) stalled() bool { return b.Free < b.Reserve/16 }

func (b *Bounds) wakeGap() grant.Bytes { return max(b.Reserve/4, (b.Free-b.Reserve)/4) }

func (e *Envelope) loan(s *host.Sample, containers []host.Container, growing int) Loan {
	return loanOf(s, containers, e.Reserve, max(0, e.Idle-s.BatchMemory-e.wakeGap()-e.grown(lookAhead)), growing, 1)
}

// bearable is the core-seconds of teardown that the services can bear in one round, at their present load.
func (e *Envelope) bearable() float64 {
	return max(e.Loan.Budget, min(e.breaker.idle, e.Load.Usual)*recoveryK*bearX)
}

var bearX = Knob("BEARX", 0.8)

// hurts reports whether so many victims at the highest weight leave the services too little.
func (e *Envelope) hurts(victims float64) bool {
	return e.breaker.idle-victims < hurtX*e.Load.Spare || e.stalled()
}

var hurtX, growing = Knob("HURTX", 2), int(Knob("GROWING", 3))

// idlePace is the share of a core that a victim gets at idle priority: little more than its own core's gaps.
func (e *Envelope) idlePace() float64 { return min(1, 0.1+0.9*e.breaker.idle/max(1, e.Load.Capacity)) }

// Open reports whether batch is stopped, and no kill that can wait is made.
func (e *Envelope) Open(now mono.Time) bool { return e.breaker.open(now) }

var freeX = Knob("FREEX", 0.6)

// Racing reports whether the services are about to run out of memory.
func (b *Bounds) Racing() bool { return b.Free-b.grown(b.raceAhead()) < b.Reserve/2 }

func (b *Bounds) raceAhead() time.Duration {
	return min(max(host.Step, duration(b.Loan.Window)), Restore/4)
}

// Resume tells a new Envelope what everything but batch held at an earlier time, so that its first Look knows the growth.
func (e *Envelope) Resume(at mono.Time, used grant.Bytes) { e.meter.growth(at, used, 0) }

// unrequested returns the cores that running services have not requested.
func unrequested(s *host.Sample) float64 {
	left := s.Capacity.CPU
	for i := range s.Services {
		if v := &s.Services[i]; !v.Held {
			left -= v.Request.CPU
		}
	}
	return left.Cores()
}

// Urgent reports whether a service is about to run out of memory, or is waiting to start.
func (b *Bounds) Urgent(s *host.Sample) bool { return b.Racing() || holding(s) }

func holding(s *host.Sample) bool {
	for i := range s.Services {
		if s.Services[i].Held {
			return true
		}
	}
	return false
}

func milli(cores float64) grant.MilliCPU { return grant.MilliCPU(max(0, cores) * float64(grant.Core)) }
