package envelope

import (
	"fmt"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// lookAhead is how much of the services' growth a kill makes room for: a step until the next look, and as much again
// in case that is late.
const lookAhead = 2 * host.Step

var crowdX, brinkX = Knob("CROWDX", 3), Knob("BRINKX", 1)

// stuckAfter is how long hurried victims may give nothing back, before others are taken in their place.
const stuckAfter = 3 * host.Step

// reclaim is one look's choice of the victims that can't wait.
type reclaim struct {
	*Envelope
	now        mono.Time
	containers []host.Container
	orders     *Orders
}

// kill takes the cheapest victims that cover need. It asks for the readings only if there are any.
func (r *reclaim) kill(need grant.Resources, size Size, reason container.Reason, readings func() string) {
	victims := Victims(r.containers, need, func(k *host.Container) grant.Resources {
		if r.orders.Killing(k) {
			return grant.Resources{}
		}
		return size(k)
	})
	for _, i := range victims {
		r.orders.Add(&r.containers[i], reason, readings(), 0)
	}
}

func request(k *host.Container) grant.Resources { return k.Request }

// staying sums the sizes of the containers that are not being killed.
func (r *reclaim) staying(size Size) (sum grant.Resources) {
	for i := range r.containers {
		if k := &r.containers[i]; !r.orders.Killing(k) {
			sum = sum.Add(size(k))
		}
	}
	return sum
}

// run makes the kills that are due, and reports whether victims must have the highest weight.
//
// Where teardown hurts the services, kills that came one after another would make one long spell. So the first of them
// brings forward all that would fall due before the services have recovered, and none that can wait comes until then.
func (r *reclaim) run() (hurry bool) {
	if r.breaker.open(r.now) {
		r.orders.Evict = r.orders.Evict[:0]
	}
	r.ration()
	r.forLoad()
	r.forStarvation(0)
	r.forOverdraft(0)
	r.forLoan()
	hurry = r.forMemory(0)
	v := r.victims()
	if v.count == 0 {
		return false
	}
	// At idle priority a victim crowds the services for longer, if it does so at all.
	hurry = hurry || r.orders.Due || v.oldest > overdue || r.hurts(crowdX*v.count*r.idlePace()) && (r.breaker.crowded || r.hurts(brinkX*v.count*r.idlePace())) || r.hurriedAt != 0 && r.breaker.open(r.now)
	if hurry && r.hurts(v.count) && (v.fresh || !r.breaker.open(r.now) && !r.stalled()) {
		r.forRound(Restore + calm)
	}
	return hurry
}

// ration drops the planner's evictions beyond what the services could bear, were they to want all their CPU now.
func (r *reclaim) ration() {
	if len(r.orders.Evict) == 0 {
		return
	}
	var cost float64
	for i := range r.containers {
		if k := &r.containers[i]; k.Phase > host.Live {
			cost += r.Loan.Teardown(k)
		}
	}
	r.orders.Evict = slices.DeleteFunc(r.orders.Evict, func(e Eviction) bool {
		i := slices.IndexFunc(r.containers, func(k host.Container) bool { return k.ID == e.ID })
		if i < 0 || r.containers[i].Phase != host.Live {
			return i < 0
		}
		more := r.Loan.Teardown(&r.containers[i])
		if cost > 0 && cost+more > r.Loan.Budget {
			return true
		}
		cost += more
		return false
	})
}

// hotFor is how long a loan may pass what the services can bear at their present load. Nothing must go sooner for CPU.
var hotFor = time.Duration(Knob("HOTFOR", 24) * 1e9)

// forLoad brings the whole loan down to one round, a round at a time, before all of it may have to go.
func (r *reclaim) forLoad() {
	if r.Loan.Cost <= r.bearable() || r.Load.Span == 0 {
		r.coolAt = r.now
	}
	starving := slices.ContainsFunc(r.containers, func(k host.Container) bool { return k.Denied > hotFor })
	if r.coolAt == r.now || r.now.Sub(r.coolAt) < hotFor && !starving && !r.orders.Doubtful || r.breaker.open(r.now) || r.victims().count > 0 {
		return
	}
	r.kill(grant.Resources{CPU: milli(min(r.Loan.Cost-growUpTo*r.bearable(), 0.6*r.Loan.Budget))}, r.cost, container.ReclaimedMemory, func() string {
		return fmt.Sprintf("services left %.1f cores, too few to free batch's small pages in time", r.breaker.idle)
	})
}

func (r *reclaim) cost(k *host.Container) grant.Resources {
	if k.Inherited {
		return grant.Resources{}
	}
	return grant.Resources{CPU: milli(r.Loan.Teardown(k))}
}

func (r *reclaim) forRound(ahead time.Duration) {
	for i := range r.containers {
		if k := &r.containers[i]; !r.orders.Killing(k) && (k.Phase == host.Warned || r.orders.Evicting(k) || r.orders.Due) {
			r.orders.Add(k, container.ReclaimedCPU, "the services had no core to spare, so every kill that was near was made at once", 0)
		}
	}
	r.forStarvation(ahead)
	r.forOverdraft(ahead)
	r.forMemory(ahead)
}

// victims sums up the containers that are being killed.
type victims struct {
	count   float64
	killed  float64       // Those that did not exit by themselves. No quota holds them.
	fresh   bool          // Some were chosen in this look.
	oldest  time.Duration // How long one has been dying.
	slowest time.Duration // What they need at the highest weight.
}

func (r *reclaim) victims() (v victims) {
	var longest, sum float64
	for i := range r.containers {
		k := &r.containers[i]
		if k.Phase == host.Gone || !r.orders.Killing(k) {
			continue
		}
		v.count, longest, sum = v.count+1, max(longest, r.Loan.Teardown(k)), sum+r.Loan.Teardown(k)
		if k.Phase < host.Dying || k.End.Reason.Kill() {
			v.killed++
		}
		if k.Phase == host.Dying {
			v.oldest = max(v.oldest, r.now.Sub(k.Since))
		} else {
			v.fresh = true
		}
	}
	v.slowest = duration(max(longest, sum/r.Loan.cores))
	return v
}

// forStarvation kills each container that is about to end a minute with under a third of its request.
func (r *reclaim) forStarvation(ahead time.Duration) {
	for i := range r.containers {
		if k := &r.containers[i]; k.Denied+ahead > mostDenied && r.now.Sub(k.Started)+ahead > time.Minute-time.Second && !r.orders.Killing(k) {
			r.orders.Add(k, container.ReclaimedCPU, fmt.Sprintf("services used %.1f of %.0f cores, and over the last minute "+
				"it had got only a third of its request", r.Load.Used, r.Load.Capacity), 0)
		}
	}
}

// forOverdraft brings allocations within three times the idle cores, before they have passed that for a minute.
func (r *reclaim) forOverdraft(ahead time.Duration) {
	most := milli(3 * (min(r.Load.Idle, r.Load.Usual) - 0.5*r.Load.Noise))
	if Allocated(r.containers).CPU <= most {
		r.borneAt = r.now
	}
	if r.now.Sub(r.borneAt)+ahead >= overdrawnFor {
		r.kill(grant.Resources{CPU: r.staying(request).CPU - most*5/6}, request, container.ReclaimedCPU, func() string {
			return fmt.Sprintf("services used %.1f of %.0f cores, and for %v had left under a third of batch's requests",
				r.Load.Used, r.Load.Capacity, overdrawnFor)
		})
	}
}

// Allocated sums the requests of the containers that are not gone.
func Allocated(containers []host.Container) (sum grant.Resources) {
	for i := range containers {
		if k := &containers[i]; k.Phase != host.Gone {
			sum = sum.Add(k.Request)
		}
	}
	return sum
}

// forLoan restores the Loan's invariants.
func (r *reclaim) forLoan() {
	n := &r.Loan
	if !n.exceeded() {
		return
	}
	readings := func() string {
		return fmt.Sprintf("its memory was in small pages, and too slow to free: batch would take %.2f core-seconds of the %.2f "+
			"that the services can bear, and hold %v for too long where %v is unrequested", n.Cost, n.Budget, n.Slow, n.Unrequested)
	}
	for i := range r.containers {
		if k := &r.containers[i]; r.Loan.Teardown(k) > n.Longest && !k.Inherited && !r.orders.Killing(k) {
			r.orders.Add(k, container.ReclaimedMemory, readings(), 0)
		}
	}
	// An upgrade kills nothing. What it inherits is no more of a risk than it was, and keeps new work from growing.
	bounded := func(size Size) Size {
		return func(k *host.Container) grant.Resources {
			if k.Inherited {
				return grant.Resources{}
			}
			return size(k)
		}
	}
	costly := bounded(func(k *host.Container) grant.Resources { return grant.Resources{Memory: r.Loan.Left(k, n.Window)} })
	r.kill(grant.Resources{Memory: r.staying(costly).Memory - n.Unrequested}, costly, container.ReclaimedMemory, readings)
	exposed := n.Exposed(r.cost)
	r.kill(grant.Resources{CPU: r.staying(exposed).CPU - milli(n.Budget)}, exposed, container.ReclaimedMemory, readings)
	r.kill(grant.Resources{CPU: r.staying(r.cost).CPU - milli(n.Most)}, r.cost, container.ReclaimedMemory, readings)
}

// forMemory keeps room for the services' pages, and brings the containers' requests back within Idle in time.
// It reports whether victims must have the highest weight for that.
func (r *reclaim) forMemory(ahead time.Duration) (hurry bool) {
	all := Allocated(r.containers).Memory
	if all+r.grown(host.Step) <= r.Idle || all == 0 { // A fit must last a step to count.
		r.fittedAt = r.now
	}
	short := r.Racing()
	if !short && r.fittedAt == r.now && ahead == 0 {
		return false
	}
	left := recovery - r.now.Sub(r.fittedAt)
	growth := r.grown(max(ahead, lookAhead, r.raceAhead()))
	if left < Restore/2 {
		growth = max(growth, r.grown(max(left, 0)+lookAhead))
	}
	readings := func() string {
		return fmt.Sprintf("services held %v and grew %v/s; a reserve of %v left %v, and batch held %v",
			r.Used, grant.Bytes(r.Growth), r.Reserve, max(0, r.Idle-r.Reserve), all)
	}
	if short {
		r.forPages(r.Idle-min(growth, r.grown(max(lookAhead, r.raceAhead())))-r.Reserve/4, readings)
	}
	r.forRequests(r.Idle-growth, left, readings)
	return short || r.fittedAt != r.now && r.victims().slowest+Restore/2 > left
}

// grown returns what the services take in so long at their present pace. Within their requests, they stop there.
func (r *Bounds) grown(span time.Duration) grant.Bytes {
	growth := r.Growth * span.Seconds()
	return grant.Bytes(min(growth, float64(r.Wanted)+r.Growth*killLatency.Seconds()))
}

// forPages kills until what batch still holds after a stall's length fits room.
func (r *reclaim) forPages(room grant.Bytes, readings func() string) {
	window := min(r.Loan.Window, host.Step.Seconds())
	var held grant.Bytes
	for i := range r.containers {
		if k := &r.containers[i]; r.orders.Killing(k) && !r.stuck(k) {
			held += r.Loan.Left(k, window)
		} else {
			held += k.Memory
		}
	}
	r.kill(grant.Resources{Memory: held - room}, r.Loan.Exposed(func(k *host.Container) grant.Resources {
		return grant.Resources{Memory: k.Memory - r.Loan.Left(k, window)}
	}), container.ReclaimedMemory, readings)
}

// forRequests kills until the requests that stay fit room. It prefers victims that can be gone in the time left.
func (r *reclaim) forRequests(room grant.Bytes, left time.Duration, readings func() string) {
	for i := range r.containers {
		if k := &r.containers[i]; r.stuck(k) {
			room -= k.Request.Memory
		}
	}
	quick := func(k *host.Container) grant.Resources {
		if r.Loan.Sheltered(k) || r.Loan.Teardown(k) > (left-lookAhead).Seconds() {
			return grant.Resources{}
		}
		return k.Request
	}
	for _, size := range [...]Size{quick, r.Loan.Exposed(request)} {
		r.kill(grant.Resources{Memory: r.staying(request).Memory - room}, size, container.ReclaimedMemory, readings)
	}
}

// stuck reports whether a victim is dying, although none has given anything back at the highest weight.
func (r *reclaim) stuck(k *host.Container) bool {
	return k.Phase == host.Dying && r.hurriedAt != 0 && r.now.Sub(max(r.hurriedAt, r.flowedAt)) > stuckAfter && r.now.Sub(k.Since) > 3*stuckAfter
}

func duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
