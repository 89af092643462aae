package envelope

import (
	"math"
	"time"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// spell is the clock of the first promise: the times in which batch may have hurt a service, with no calm second between.
type spell struct {
	began, last mono.Time
	inherited   bool // Another process may have seen it begin, long before began.
}

// mark notes that a service may have been hurt at any time from since until now.
func (p *spell) mark(since, now mono.Time) {
	if !p.open(now) || since.Sub(p.began) >= Restore { // Then some marks were mistaken, or it is too late anyway.
		p.began, p.inherited = since, false
	}
	p.began, p.last = min(p.began, since), now
}

// open reports whether harm at this time might still belong to the spell.
func (p *spell) open(now mono.Time) bool { return p.last != 0 && now.Sub(p.last) < calm }

// round sums up victims that die together.
type round struct {
	count   float64
	busy    float64 // The most cores that they take over one step.
	cost    float64 // In core-seconds.
	longest float64 // Of one.
}

func (v round) with(cost float64) round {
	return round{v.count + 1, v.busy + min(1, cost/host.Step.Seconds()), v.cost + cost, max(v.longest, cost)}
}

// harm returns how long services that leave so many cores idle would miss their targets, were the round hurried now,
// behind so many core-seconds of queued work.
func (e *Envelope) harm(v round, debt, idle float64) time.Duration {
	spare := idle - 2*e.Load.Spare
	if v.busy <= max(spare, idle/8) && debt == 0 {
		return 0
	}
	crowded := min(v.longest, v.cost/math.Floor(max(0, spare)+1)) // Until few enough victims are left.
	return duration(max(crowded, (debt+v.cost-e.Loan.queued(idle))/idle)) + killLatency + host.Step
}

// left returns how long harm that begins now may last.
func (r *reclaim) left() time.Duration {
	if p := &r.breaker.spell; p.open(r.now) {
		return recovery + host.Step - r.now.Sub(p.began)
	}
	return recovery
}

// mayPutOff reports whether the kills for a held service would make an open spell too long, and can wait for its end.
func (r *reclaim) mayPutOff() bool {
	b, v := &r.breaker, r.victims()
	harm := r.harm(v.round, b.debt, b.clearing())
	return b.spell.open(r.now) && harm > max(0, r.left()) &&
		b.spell.last.Add(calm+max(harm, v.slowest+host.Step)) <= r.heldAt.Add(host.LongestHold)
}

// settle takes all the kills that could be forced before the spell ends, and asks whether they would make it too long if
// they came at the last moment. If so, it makes them now, as far as they fit, and reports true.
func (r *reclaim) settle() bool {
	b, before, dying, left := &r.breaker, len(r.orders.Evict), r.victims(), r.left()
	idle, end := max(b.idle-r.Load.Noise/2, b.floor), b.spell.last.Sub(r.now)
	if harm := r.harm(dying.round, b.debt, idle); harm > 0 {
		end = harm - host.Step
	} else if r.Load.steady < 2 { // The step of a jump shows the load as batch made it.
		return false
	} else if b.spell.inherited { // It may be about to end in time, and kills would make it too long.
		return false
	}
	r.forNotices()
	r.forStarvation(left + calm + countAge)
	r.forOverdraft(mostOverdrawn - left - calm)
	certain := len(r.orders.Evict)
	// A race is only a risk. Kills against it are worth making only if the spell is sure, and so is its beginning.
	const young = 6 // Steps.
	if end >= 0 && dying.count > 0 || r.Load.steady <= young && left > recovery-young*host.Step {
		r.forRace()
	}
	var rest round
	for _, e := range r.orders.Evict[before:] {
		rest = rest.with(r.Loan.Teardown(r.find(e.ID)))
	}
	late := r.harm(rest, 0, idle)
	if n := &r.Loan; late > 0 && len(r.orders.Evict) > certain { // In a race, every core also waits for the slowest victim.
		headStart := n.Window - n.stalls
		late = r.harm(rest, max(0, min(n.stalls, rest.longest-headStart)*n.capacity-rest.cost), idle)
	}
	if late > 0 && time.Second+late+host.Step > left { // Another bad step would leave too little.
		b.until, b.shut = max(b.until, b.spell.last.Add(calm)), true
	}
	switch clearing := b.clearing(); {
	case late == 0 || end+time.Second+late <= left+host.Step:
		r.orders.Evict = r.orders.Evict[:before]
	case r.harm(r.victims().round, b.debt, clearing) > left+host.Step:
		r.orders.Evict = r.orders.Evict[:certain]
		r.ration(before, perRound*(clearing*(left-host.Step).Seconds()+r.Loan.queued(clearing))-b.debt, math.Inf(1))
	}
	settled := len(r.orders.Evict) > before
	b.shut = b.shut || settled
	return settled
}
