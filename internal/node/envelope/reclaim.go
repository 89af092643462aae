package envelope

import (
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
}

// run makes the kills that are due, and reports whether victims must have the highest weight.
//
// Where teardown hurts the services, kills that came one after another would make one long spell. So they come in
// rounds. The first kill brings forward all that would fall due before the services have recovered, and none that can
// wait comes until then.
func (r *reclaim) run() (hurry bool) {
	resting := r.breaker.open(r.now)
	if resting {
		r.orders.Evict = r.orders.Evict[:0]
	} else {
		r.ration()
	}
	draining := r.forLoad(resting)
	r.forStarvation(0)
	r.forOverdraft(0)
	// The loan's bounds are for the next race. To restore them in this one would only add to its cost.
	if r.holding || !r.racing() && !r.last.Hurry && r.breaker.debt == 0 {
		r.forLoan()
	}
	racing := r.forMemory(0)
	v := r.victims()
	if v.count == 0 {
		return false
	}
	hurry = racing || draining || r.crowding(v) || r.orders.Deadline >= Due || v.oldest > overdue || resting && r.hurriedAt != 0
	if hurry && r.hurts(v.count) && (v.fresh || !resting && !r.stalled()) {
		r.bringForward(Restore + calm)
	}
	return hurry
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

// ration drops the planner's evictions beyond what the services could bear, were they to want all their CPU now, and
// beyond as many victims as their idle cores can take. The planner will ask again.
func (r *reclaim) ration() {
	const perIdleCore = 0.8
	var cost, cores float64
	busy := func(k *host.Container) float64 { return min(1, r.Loan.Teardown(k)/host.Step.Seconds()) }
	for i := 0; i < len(r.containers) && len(r.orders.Evict) > 0; i++ {
		if k := &r.containers[i]; k.Phase > host.Live {
			cost, cores = cost+r.Loan.Teardown(k), cores+busy(k)
		}
	}
	r.orders.Evict = slices.DeleteFunc(r.orders.Evict, func(e Eviction) bool {
		i := slices.IndexFunc(r.containers, func(k host.Container) bool { return k.ID == e.ID })
		if i < 0 || r.containers[i].Phase != host.Live {
			return i < 0
		}
		k := &r.containers[i]
		if cost > 0 && (cost+r.Loan.Teardown(k) > r.Loan.Budget || cores+busy(k) > perIdleCore*r.breaker.idle) {
			return true
		}
		cost, cores = cost+r.Loan.Teardown(k), cores+busy(k)
		return false
	})
}

// bringForward makes every kill that would fall due within so long.
func (r *reclaim) bringForward(ahead time.Duration) {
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
	r.forStarvation(ahead)
	r.forOverdraft(ahead)
	// A stall behind a stuck victim is no sign that growth outruns the kills.
	if Total(r.containers, Request.If(r.stuck)).IsZero() {
		r.forMemory(ahead)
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
	count   float64
	killed  float64       // Those that did not exit by themselves.
	fresh   bool          // Some were chosen in this look.
	oldest  time.Duration // How long one has been dying.
	slowest time.Duration // What they need at the highest weight.
}

func (r *reclaim) victims() (v victims) {
	var longest, sum float64
	for i := range r.containers {
		k := &r.containers[i]
		if k.Phase == host.Gone || r.stays(k) {
			continue
		}
		cost := r.Loan.Teardown(k)
		v.count, longest, sum = v.count+1, max(longest, cost), sum+cost
		if k.Phase < host.Dying || k.End.Reason.Kill() {
			v.killed++
		}
		if k.Phase == host.Dying {
			v.oldest = max(v.oldest, r.now.Sub(k.Since))
		} else {
			v.fresh = true
		}
	}
	v.slowest = duration(max(longest, sum/r.Loan.victimCores()))
	return v
}
