package envelope

import (
	"math"
	"slices"
	"time"

	"sublet.example/sublet/internal/node/headroom"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/mono"
)

// plan decides which of the demands' victims are killed at this reading. The rest are chosen again at the next.
type plan struct {
	*Envelope
	now        mono.Time
	containers []host.Container
	orders     *Orders

	taken  []reclaim.Victim
	putOff bool // A held service must wait for its victims, which wait for a slowdown to end.
}

// run replaces the orders' evictions, and reports whether victims must have the highest weight.
func (p *plan) run() (hurry bool) {
	chosen := reclaim.Choose(nil, p.containers, p.demands())
	due := 0
	for due < len(chosen) && chosen[due].For.Due() {
		due++
	}
	p.taken = chosen[:due:due]
	if p.Holding {
		p.makeRoom(chosen[due:])
	} else {
		p.takeBatch(chosen[due:])
	}
	v := p.victims(p.taken)
	resting := p.breaker.open(p.now) && p.last.Hurry
	pilingUp := v.killed > 0 && p.Grown(time.Second) > p.Free && !p.hurts(v.Count) // One at a time, they hurt less than all together at the last moment.
	hurry = v.Count > 0 && (p.Holding || pilingUp || p.Pressed(v.Batch) || p.crowding(v) || p.orders.Deadline >= Due || v.oldest > overdue || resting)
	if slowed := p.breaker.disturbance.open(p.now) || hurry && p.hurts(v.Busy); slowed && p.Load.Span > 0 && !p.putOff {
		hurry = p.bringForward(chosen[due:]) || hurry
	}
	p.orders.Evict = p.orders.Evict[:0]
	for _, k := range p.taken {
		p.orders.Evict = append(p.orders.Evict, Eviction{ID: k.ID, Why: k.End(), Within: k.For.Notice})
	}
	return hurry
}

// batchShare is the part of what services can bear that one batch of kills may plan to cost.
const batchShare = 0.8

// perBatch returns the cost that each later batch of kills is counted on for. Containers that still run may never fall due,
// so more is risked for them, while the services could bear much more.
func (p *plan) perBatch() float64 {
	if p.Load.BatchUsually > reclaim.Allocated(p.containers).CPU.Cores()/5 {
		return batchShare * max(p.Budget, p.bearable()/2)
	}
	return batchShare * p.Budget
}

// wanted returns the victims that should go now: those with no deadline, and as many of the rest as later batches could not take in time.
func (p *plan) wanted(waiting []reclaim.Victim) []reclaim.Victim {
	soon := 0
	for soon < len(waiting) && waiting[soon].For.Within == reclaim.Soon {
		soon++
	}
	var due reclaim.Batch
	var spared, excess float64
	for _, k := range waiting[soon:] {
		due = due.With(reclaim.PagesOf(k.Container))
		excess = max(excess, p.CostOf(due)-p.perBatch()*float64(max(1, k.For.Within/EvictionInterval)))
		if k.For.Within < 2*EvictionInterval && !p.Exposed(k.Container) { // It could fall due in a race that does not count on killing it.
			spared += k.Cost()
			excess = max(excess, spared+p.atRisk-p.Budget)
		}
	}
	for ; excess > 0 && soon < len(waiting) && p.Load.Span > 0 && (p.Holding || !p.breaker.disturbance.open(p.now)); soon++ {
		excess -= waiting[soon].Cost()
	}
	return waiting[:soon]
}

// takeBatch takes the victims that could wait, as far as the services could bear them in any surge. One is always allowed while
// nothing is slowing them.
func (p *plan) takeBatch(waiting []reclaim.Victim) {
	wanted := p.wanted(waiting)
	if len(wanted) == 0 || p.mayFollowABatch() {
		return
	}
	all := p.victims(p.taken).Batch
	for i := range p.containers {
		if k := &p.containers[i]; p.doomed(k) {
			all = all.With(reclaim.PagesOf(k))
		}
	}
	bearable := func(b reclaim.Batch, d *reclaim.Demand) bool {
		most := batchShare * p.Budget
		if p.hurts(1) {
			return p.CostOf(b) <= most*p.left().Seconds()/reclaim.Recovery.Seconds()
		}
		return p.CostOf(b) <= most && (d.Within != reclaim.Soon || !p.hurts(b.Busy)) // With no deadline, a few at a time do no harm at all.
	}
	for _, k := range wanted {
		more, first := all.With(reclaim.PagesOf(k.Container)), all.Count == 0 && !p.breaker.disturbance.open(p.now)
		if p.doomed(k.Container) {
			p.taken = append(p.taken, k)
		} else if first || bearable(more, k.For) {
			all, p.taken = more, append(p.taken, k)
		}
	}
}

// mayFollowABatch reports whether the services may still be catching up from kills that another process made. An agent that keeps
// restarting would otherwise take a whole batch each time.
func (p *plan) mayFollowABatch() bool {
	d := &p.breaker.disturbance
	return d.inherited && d.open(p.now) && p.hurts(1) && slices.ContainsFunc(p.containers, func(k host.Container) bool {
		return k.Phase >= host.Dying && k.End.Reason.Kill() && p.now.Sub(k.Since) < Restore/2+calm
	})
}

// young is the steps for which a jump in the load may be the first sign of a surge.
const young = 6

// bringForward is for a slowdown that is under way. It finds the kills that could be forced before that is over. If they would
// then make it last too long, it takes them now, as far as they fit, and reports true.
func (p *plan) bringForward(waiting []reclaim.Victim) bool {
	b, dying, left := &p.breaker, p.victims(p.taken), p.left()
	idle, end := max(b.idle-p.Load.Noise/2, b.floor), b.disturbance.last.Sub(p.now)
	if harm := p.harm(dying.Batch, b.debt, idle); harm > 0 {
		end = harm - host.Step
	} else if p.Load.Steady < 2 || b.disturbance.inherited { // The step of a jump shows the load as batch made it. The age of an inherited one is not known.
		return false
	}
	latest := left - end - time.Second // What would be left, were the kills forced at the last moment.

	certain := slices.Clone(p.taken)
	for _, k := range waiting {
		if k.For.Within < left+calm+countAge && !slices.Contains(p.taken, k) {
			certain = append(certain, k)
		}
	}
	certain = reclaim.Choose(certain, p.containers, p.forNotices())
	late := p.harm(reclaim.BatchOf(certain[len(p.taken):]), 0, idle)
	if late > 0 && time.Second+late+host.Step > left { // Another bad step would leave too little.
		b.until, b.shut = max(b.until, b.disturbance.last.Add(calm)), true
	}
	if late == 0 || late <= latest+host.Step {
		certain = certain[:len(p.taken)]
	}
	// More growth is only a risk. Kills against it are worth making only if the slowdown is sure, and so is its beginning.
	all := certain
	if end >= 0 && dying.Count > 0 || p.Load.Steady <= young && left > reclaim.Recovery-young*host.Step {
		all = p.forestall(certain, idle, latest, end >= 0 && dying.killed > 0)
	}
	return len(all) > len(p.taken) && p.takeWhatFits(all, certain)
}

// takeWhatFits takes all of some victims, if the slowdown could still end in time. Otherwise it takes what it can of those that are certain
// to go. Both lists begin with those that are taken already. It reports whether it took any more.
func (p *plan) takeWhatFits(all, certain []reclaim.Victim) bool {
	b, left := &p.breaker, p.left()
	clearing := b.clearing()
	if over := p.harm(p.victims(all).Batch, b.debt, clearing) - left - host.Step; over > 0 {
		if over < 3*host.Step { // Nearly all fit, and then a race has little left to add.
			certain = all
		}
		all = p.taken
		for _, k := range certain[len(p.taken):] {
			more := append(slices.Clone(all), k)
			harm := p.harm(p.victims(more).Batch, b.debt, clearing)
			joins := k.For.Within < p.harm(p.victims(all).Batch, b.debt, clearing)+time.Second // Its deadline falls within this slowdown anyway.
			if harm < left-host.Step || joins && harm < k.For.Within+duration(k.Cost())+host.Step {
				all = more
			}
		}
	}
	more := len(all) > len(p.taken)
	p.taken, b.shut = all, b.shut || more
	return more
}

// forestall adds the victims that more growth of the services' memory could force, if it could then not be borne in the time left.
// hurting says that victims are slowing the services now.
func (p *plan) forestall(taken []reclaim.Victim, idle float64, latest time.Duration, hurting bool) []reclaim.Victim {
	b := &p.breaker
	with := func(d reclaim.Demand) []reclaim.Victim {
		return reclaim.Choose(slices.Clone(taken), p.containers, []reclaim.Demand{d})
	}
	if hurting {
		// Growth that goes on needs one kill after another, with no calm second between. It may yet stop, so they are made together
		// only once they could wait no longer.
		next := 2 * host.Step // Until the next kill, which asks again.
		for next < time.Second && len(with(p.ForGrowth(next))) == len(taken) {
			next += 2 * host.Step
		}
		all := with(p.ForGrowth(p.left() + calm + lookAhead))
		if p.harm(p.victims(all).Batch, b.debt, b.clearing())+next+lookAhead > p.left() {
			taken = all
		}
	}
	if p.trusting(p.now) { // Then kills can follow any growth.
		return taken
	}
	exceeds := func(idle float64) bool {
		_, exceeded := p.ForSurge(p.bearableAt(latest, idle), p.Idle)
		return exceeded
	}
	if !exceeds(idle) {
		return taken
	}
	b.until, b.shut = max(b.until, b.disturbance.last.Add(calm)), true
	// The first steps after a jump say little of the load: they are few, and batch has made the services' work dearer in them.
	// A surge that comes so soon still has most of the time.
	early := p.left() > reclaim.Recovery-(young-2)*host.Step && p.Load.Steady < young-1
	if !hurting && p.Load.Steady <= young && b.debt == 0 && (early || !exceeds(max(idle, p.Load.Idle))) {
		return taken
	}
	for _, share := range [...]float64{0.7, 0.5, 0.35, 0.2, 0.1} { // Most of the cost is often in a few containers.
		some := with(p.ForCheaperSurge(share))
		latest := min(latest, p.left()-p.harm(p.victims(some).Batch, b.debt, idle)+host.Step-time.Second)
		if few := 3*(len(some)-len(taken)) <= len(p.containers); few && p.LostWithout(some) <= p.bearableAt(latest, idle) {
			return p.withGrowth(some)
		}
	}
	return with(p.ForAnySurge())
}

// withGrowth adds to a batch of victims those of a growth that is under way, if all fit the time left. They would otherwise be a
// second batch, too soon after the first.
func (p *plan) withGrowth(some []reclaim.Victim) []reclaim.Victim {
	if p.Racing || p.Grown(time.Second) >= p.Wanted { // The kills then follow at once anyway, and contend less in turn.
		return some
	}
	all := reclaim.Choose(slices.Clone(some), p.containers, []reclaim.Demand{p.ForGrowth(p.left() + calm + lookAhead)})
	if p.harm(p.victims(all).Batch, p.breaker.debt, p.breaker.clearing()) > p.left() {
		return some
	}
	return all
}

// bearableAt returns the core-seconds that services could lose with so little of their time left, beside so many idle cores.
func (p *plan) bearableAt(left time.Duration, idle float64) float64 {
	harmless := p.harmless(idle) * host.Step.Seconds()
	if left <= host.Step {
		return harmless
	}
	return max(harmless, idle*left.Seconds()+p.Queue(idle))
}

// left returns how long harm that begins now may last.
func (p *plan) left() time.Duration {
	if s := &p.breaker.disturbance; s.open(p.now) {
		return reclaim.Recovery + host.Step - p.now.Sub(s.began)
	}
	return reclaim.Recovery
}

// harm returns how long services that leave so many cores idle would miss their targets, were the victims hurried now,
// behind so many core-seconds of queued work.
func (e *Envelope) harm(v reclaim.Batch, debt, idle float64) time.Duration {
	spare, cost := idle-2*e.Load.Spare, e.CostOf(v)
	if v.Busy <= e.harmless(idle) && debt == 0 {
		return 0
	}
	crowded := min(v.Longest, cost/math.Floor(max(0, spare)+1)) // Until few enough victims are left.
	return duration(max(crowded, (debt+cost-e.Queue(idle))/idle)) + reclaim.KillLatency + host.Step
}

// harmless returns the cores that victims can take unnoticed, from services that leave so many idle. With no more than their spare
// cores they only just meet their targets.
func (e *Envelope) harmless(idle float64) float64 {
	if idle < e.Load.Spare {
		return 0
	}
	return max(idle/8, idle-2*e.Load.Spare)
}

// victims sums up the containers that are being killed.
type victims struct {
	reclaim.Batch
	killed float64       // Those that did not exit by themselves.
	oldest time.Duration // How long one has been dying.
}

// victims sums up the containers that are dying, and those of the chosen that get no notice.
func (p *plan) victims(chosen []reclaim.Victim) (v victims) {
	for i := range p.containers {
		if k := &p.containers[i]; k.Phase == host.Dying {
			v.Batch, v.oldest = v.With(reclaim.PagesOf(k)), max(v.oldest, p.now.Sub(k.Since))
			if k.End.Reason.Kill() {
				v.killed++
			}
		}
	}
	for _, k := range chosen {
		if min(k.For.Notice, k.Notice) <= 0 {
			v.Batch, v.killed = v.With(reclaim.PagesOf(k.Container)), v.killed+1
		}
	}
	return v
}

// crowding reports whether victims crowd the services even at idle priority. They would only do so for longer.
func (p *plan) crowding(v victims) bool {
	idle, count := max(p.breaker.idle, p.Cores/100), v.killed
	if idle < p.Cores/8 { // Then even those that exited, and are under batch's quota, are too many.
		count = v.Count
	}
	const dearer = 3
	idly := count * p.idlePace()
	felt := idly * (1 + headroom.MostInterference/2*(p.Cores-idle)/idle) // Each makes the services' work dearer.
	if v.killed == 0 {                                                   // No others follow, and to hurry them on so full a machine is sure to hurt.
		return count > 0 && p.hurts(felt-p.Load.Spare)
	}
	return count > 0 && (p.hurts(felt) || p.breaker.crowded && p.hurts(dearer*idly))
}
