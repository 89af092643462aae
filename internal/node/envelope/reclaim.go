package envelope

import (
	"math"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// reclaim is one look's choice of the victims that can't wait.
type reclaim struct {
	*Envelope
	now        mono.Time
	containers []host.Container
	orders     *Orders
	putOff     bool // A held service must wait for its victims, which wait for a spell to end.
}

// run makes the kills that are due, and reports whether victims must have the highest weight.
func (r *reclaim) run() (hurry bool) {
	resting, inSpell := r.breaker.open(r.now), r.breaker.spell.open(r.now)
	if resting || r.holding || (inSpell || r.now.Sub(r.tookOverAt) < catchUp+calm) && r.hurts(1) {
		r.orders.Evict = r.orders.Evict[:0]
	}
	if r.holding {
		hurry = r.forStart(inSpell)
	} else {
		r.choose(inSpell)
		r.forStarvation(0)
		r.forOverdraft(mostOverdrawn)
		hurry = r.forMemory(0)
	}
	v := r.victims()
	hurry = v.count > 0 && (hurry || r.crowding(v) || r.orders.Deadline >= Due || v.oldest > overdue || resting && r.hurriedAt != 0)
	if r.Load.Span == 0 || r.putOff { // Nothing is known of the load, or the next kills must wait.
		return hurry
	}
	hurting := (hurry || r.holding && v.count > 0) && r.hurts(v.count)
	// Kills that hurt make room for a whole round of growth. A stall behind a stuck victim is no sign that it outruns them.
	if hurting && (v.fresh || !resting && !r.stalled()) && Total(r.containers, Request.If(r.stuck)).IsZero() {
		r.forMemory(RoundEvery)
	}
	return (inSpell || hurting) && r.settle() || hurry
}

// choose makes the kills that could wait, as far as they fit one round. The planner's come first.
func (r *reclaim) choose(inSpell bool) {
	r.spareSheltered(0)
	const perIdleCore = 0.8 // Of the planner's victims at once.
	r.ration(0, r.Loan.Budget, perIdleCore*r.breaker.idle)
	planned, fresh := len(r.orders.Evict), !inSpell && r.Load.Span > 0
	if fresh {
		r.forDeadlines()
		r.forOverdraft(overdrawnFor)
		r.forLease()
	}
	// The loan's bounds are for the next race. To restore them in this one would only add to its cost.
	// Nor are they known at a first look, which can't tell whether the services sleep.
	if r.Load.Span > 0 && !r.racing() && !r.last.Hurry && r.breaker.debt == 0 {
		before := len(r.orders.Evict)
		r.forLoan()
		r.spareSheltered(before)
	}
	r.ration(planned, perRound*r.Loan.Budget*r.left().Seconds()/recovery.Seconds(), math.Inf(1))
	if chosen := len(r.orders.Evict); fresh && chosen > 0 {
		// The round must leave room for what could be forced before its spell is over. If it can't, that goes first.
		r.forStarvation(RoundEvery)
		r.forRace()
		if all := r.orders.Evict; len(all) == chosen || r.victims().cost <= r.bearable() {
			r.orders.Evict = all[:chosen]
		} else {
			r.orders.Evict = slices.Concat(all[chosen:], all[:chosen])
			r.ration(0, perRound*r.Loan.Budget, math.Inf(1))
		}
	}
}

// spareSheltered drops the evictions of sheltered containers from the given place on, if a race is near. Its budget leaves them out.
func (r *reclaim) spareSheltered(from int) {
	if e := r.orders.Evict; len(e) > from && r.grown(RoundEvery) > r.Free {
		sheltered := r.race().sheltered
		r.orders.Evict = e[:from+len(slices.DeleteFunc(e[from:], func(e Eviction) bool { return slices.Contains(sheltered, e.ID) }))]
	}
}

// forStart makes room for a service whose start is held, and reports whether memory needs its victims hurried.
func (r *reclaim) forStart(inSpell bool) (hurry bool) {
	r.forStarvation(0)
	r.forOverdraft(mostOverdrawn)
	forced := len(r.orders.Evict)
	if !r.last.Hurry { // Each later victim would make the wait longer.
		r.forDeadlines()
		r.forLease()
		r.forNotices()
	}
	r.forLoan()
	hurry = r.forMemory(0)
	// A start that has to wait is in a spell, and nothing is known yet of its load. So no race may follow.
	if inSpell || r.victims().killed > 0 {
		r.forRace()
	}
	if r.putOff = len(r.orders.Evict) > forced && !r.racing() && r.mayPutOff(); r.putOff {
		r.orders.Evict = r.orders.Evict[:forced]
	}
	return hurry
}

// perRound is the part of what services can bear that a round may plan to cost.
const perRound = 0.8

// ration drops evictions, from the given place on, until all victims together fit a cost and a number of cores. Whoever
// asked will ask again. One victim is always allowed while no spell is open.
func (r *reclaim) ration(from int, mostCost, mostCores float64) {
	if len(r.orders.Evict) == from {
		return
	}
	asked := slices.Clone(r.orders.Evict[from:])
	r.orders.Evict = r.orders.Evict[:from]
	going := func(k *host.Container) bool { return k.Phase > host.Live || r.orders.Evicting(k) }
	var all round
	for i := range r.containers {
		if k := &r.containers[i]; going(k) {
			all = all.with(r.Loan.Teardown(k))
		}
	}
	for _, e := range asked {
		k := r.find(e.ID)
		if k == nil {
			continue
		}
		if !going(k) {
			more := all.with(r.Loan.Teardown(k))
			if (all.cost > 0 || r.breaker.spell.open(r.now)) && (more.cost > mostCost || more.busy > mostCores) {
				continue
			}
			all = more
		}
		r.orders.Evict = append(r.orders.Evict, e)
	}
}

func (r *reclaim) find(id container.ID) *host.Container {
	if i := slices.IndexFunc(r.containers, func(k host.Container) bool { return k.ID == id }); i >= 0 {
		return &r.containers[i]
	}
	return nil
}

// forNotices kills each container that has had notice, or whose lease is about to fade.
func (r *reclaim) forNotices() {
	const readings = "the services had no core to spare, so every kill that was near was made at once"
	for i := range r.containers {
		switch k := &r.containers[i]; {
		case r.orders.Killing(k):
		case k.Phase == host.Warned || r.orders.Evicting(k): // Its first reason stands.
			r.orders.Add(k, container.ReclaimedCPU, readings, 0)
		case r.orders.Deadline == Expiring:
			r.orders.Add(k, container.LeaseExpired, "the node's grant was not being renewed; "+readings, 0)
		}
	}
}

// shed kills the cheapest containers, until the sizes of those that stay fit room. It asks for the readings only then.
func (r *reclaim) shed(size Size, room grant.Resources, reason container.Reason, readings func() string) {
	r.kill(size, r.staying(size).Beyond(room), reason, readings)
}

// kill takes the cheapest victims that cover need.
func (r *reclaim) kill(size Size, need grant.Resources, reason container.Reason, readings func() string) {
	for _, i := range Victims(r.containers, need, size.If(r.stays)) {
		r.orders.Add(&r.containers[i], reason, readings(), 0)
	}
}

func (r *reclaim) stays(k *host.Container) bool { return !r.orders.Killing(k) }

func (r *reclaim) staying(size Size) grant.Resources { return Total(r.containers, size.If(r.stays)) }

// victims sums up the containers that are being killed.
type victims struct {
	round
	killed  float64       // Those that did not exit by themselves.
	fresh   bool          // Some were chosen in this look, or just before it by the keeper.
	oldest  time.Duration // How long one has been dying.
	slowest time.Duration // What they need at the highest weight.
}

func (r *reclaim) victims() (v victims) {
	for i := range r.containers {
		k := &r.containers[i]
		if k.Phase == host.Gone || r.stays(k) {
			continue
		}
		v.round = v.with(r.Loan.Teardown(k))
		if k.Phase < host.Dying || k.End.Reason.Kill() {
			v.killed++
		}
		var dying time.Duration
		if k.Phase == host.Dying {
			dying = r.now.Sub(k.Since)
		}
		v.oldest, v.fresh = max(v.oldest, dying), v.fresh || dying == 0 || dying < killLatency && k.End.Reason.Kill()
	}
	v.slowest = duration(max(v.longest, v.cost/r.Loan.victimCores()))
	return v
}

// crowding reports whether victims crowd the services even at idle priority. They would only do so for longer.
func (r *reclaim) crowding(v victims) bool {
	idle, count := max(r.breaker.idle, r.Loan.capacity/100), v.killed
	if idle < r.Loan.capacity/8 { // Then even those that exited, and are under batch's quota, are too many.
		count = v.count
	}
	const dearer = 3
	idly := count * r.idlePace()
	felt := idly * (1 + mostInterference/2*(r.Loan.capacity-idle)/idle) // Each makes the services' work dearer.
	return count > 0 && (r.hurts(felt) || r.breaker.crowded && r.hurts(dearer*idly))
}
