package planner

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/internal/node/unit"
	"sublet.example/sublet/mono"
)

const (
	// A paused container is stuck once its collapse has been over for stuckAfter.
	stuckAfter = 300 * time.Millisecond
	// It waits for others to end: for roomWait, and half of the time that it has worked.
	roomWait = 9 * time.Second
	// A container's share of huge pages says something of the rest from toJudge on, and it takes at most largestSample to show that.
	toJudge, largestSample = 128 * grant.MiB, grant.GiB
	// One that holds largeHeap before it has done any work is taken to want all of its request.
	largeHeap = 2 * grant.GiB
	// surelyBusy is the services' share of the CPU from which a pause does not count. Just above two thirds, many moments are calm.
	surelyBusy = 0.7
	// nextStride is what a stuck container needs room for, to go on.
	nextStride = 64 * grant.MiB
)

// births follows the containers that the envelope has paused, because batch could not otherwise be freed in time. Each takes a
// sample that shows its pages, and then gets the room for its whole request, or waits for that. What it needs is shown to no other task.
type births struct {
	at        mono.Time
	pauses    map[container.ID]*pause
	pages     []reclaim.Pages  // What each container should come to hold.
	returning grant.Bytes      // The part of the idle memory that the services should take back while those run.
	cost      unit.CoreSeconds // The pages cost this to free, when the room was last worked out.
	sweepCost float64          // The core-seconds that collapsing a GiB has lately taken.
	ushered   float64          // The share of a core that ushers could lately have got one more thread. It is zero without them.
}

func newBirths() births { return births{pauses: map[container.ID]*pause{}, sweepCost: usualSweep} }

// pause is what is known of a container that has been paused.
type pause struct {
	judged bool           // Its sample has shown
	share  float64        // what turns huge of its memory,
	kind   grant.PageKind // and so its kind.
	sample grant.Bytes    // The size of that.

	total, waited, stuck time.Duration // How long it has been paused lately, how long it has lacked room, and how long its collapse has been over.
	reserved             bool          // The room for its whole request is kept for it.
	allowed              time.Duration // The longest pause, as of then.
	hopeless             bool          // Its whole request would not fit even alone.
}

// step fills in d's evictions, and the room for more containers. calm says that the services are, so that waiting counts.
func (b *births) step(now mono.Time, containers []host.Container, e *envelope.Envelope, calm bool, d *Decision) {
	span, o, s := min(now.Sub(b.at), envelope.AgentTimeout), &d.Outlook, newSizer(e, b.sweepCost, b.ushered)
	newSecond := time.Duration(now)/time.Second != time.Duration(b.at)/time.Second
	if b.at = now; !calm {
		span = 0
	}
	if newSecond {
		b.followUshers(containers, e)
		alone := s.room(o.Alone(), nil, e.Node.Memory.Idle)
		o.SmallPages, o.SweptPages, o.HugePages = alone.Small, alone.Swept, alone.Huge
	}
	b.pages = b.pages[:0]
	for i := range containers {
		k := &containers[i]
		b.follow(k, span)
		switch {
		case k.Phase >= host.Dying:
			b.pages = append(b.pages, reclaim.Pages{Dying: true})
		case k.Paused && b.pauses[k.ID].reserved:
			b.pages = append(b.pages, b.pauses[k.ID].wants(k, s, o))
		default:
			b.pages = append(b.pages, reclaim.PagesOf(k))
		}
	}
	b.reserve(containers, s, o)
	// The youngest goes first, and one at a time, as that may make room for the others.
	for i := range slices.Backward(containers) {
		if k := &containers[i]; k.Paused && !d.Evicting(k) && b.settle(waiter{k, b.pauses[k.ID], containers, s, d}) {
			break
		}
	}
	b.showRoom(s, o, newSecond)
}

// followUshers believes a higher speed only slowly, since a node that has just been emptied will fill again within a newcomer's pause.
func (b *births) followUshers(containers []host.Container, e *envelope.Envelope) {
	const fastest, riseOver, fallOver = 0.8, 30, 5
	var speed float64
	if e.Load.Ushered {
		speed = min(fastest, float64(e.Load.Usual)/(1+reclaim.Allocated(containers).CPU.Cores()))
	}
	if speed > b.ushered {
		ease(&b.ushered, speed, 1, riseOver)
	} else {
		ease(&b.ushered, speed, 1, fallOver)
	}
}

func (b *births) follow(k *host.Container, span time.Duration) {
	p := b.pauses[k.ID]
	switch {
	case p == nil && !k.Paused:
		return
	case p == nil:
		p = new(pause)
		b.pauses[k.ID] = p
	case !k.Paused:
		if p.total, p.waited, p.stuck, p.reserved = p.total-span, 0, 0, false; p.total < 0 || k.Phase >= host.Dying {
			delete(b.pauses, k.ID)
		}
		return
	}
	if share := float64(k.Huge+k.Dirty) / float64(max(1, k.Memory)); k.Memory >= toJudge && (k.Collapsed || !p.judged && share >= 0.9) {
		if !p.judged && newborn(k) && share > 0.5 && k.Swept.Seconds() > usualSweep/4*k.Memory.GiB() { // Otherwise there was little to collapse.
			ease(&b.sweepCost, k.Swept.Seconds()/k.Memory.GiB(), 1, 8)
		}
		p.judged, p.share, p.sample = true, min(1, share), cmp.Or(p.sample, k.Memory)
		p.kind = grant.KindOf(k.Request.Memory, reclaim.PagesOf(k).Filled(p.share).AsSmall())
	}
	if p.total, p.stuck = p.total+span, p.stuck+span; !k.Collapsed {
		p.stuck = 0
	}
	if !p.reserved {
		p.waited += span
	}
}

// wants returns the pages that a container needs room for. Until it is judged, it is taken for the dearest kind that could run here.
func (p *pause) wants(k *host.Container, s sizer, o *grant.Outlook) reclaim.Pages {
	pages, kind := reclaim.PagesOf(k), grant.StaysSmall
	if p.judged {
		s.sweepable -= max(0, s.pace*(p.waited-launch).Seconds()-p.sample.GiB()) // Its wait for room has used up some of its time.
		return s.reservation(pages, p.kind, p.share)
	}
	for kind < grant.BornHuge && k.Request.Memory > o.Alone().For(kind) {
		kind++
	}
	return s.reservation(pages, kind, 0)
}

// reserve gives each paused container the room for its whole request, the oldest first. One that lacks it keeps its place in the room,
// unless it waits for another that is slow to free. The quick ones are then not in its way.
func (b *births) reserve(containers []host.Container, s sizer, o *grant.Outlook) {
	for i := range containers {
		k := &containers[i]
		p := b.pauses[k.ID]
		if !k.Paused || p.reserved || k.Phase >= host.Dying {
			continue
		}
		holds := b.pages[i]
		b.pages[i] = p.wants(k, s, o)
		p.reserved = (p.judged || k.Request.Memory <= o.SmallPages) && s.fits(b.pages, i, s.Node.Memory.Idle)
		p.allowed = s.longestPause
		p.hopeless = !p.reserved && p.judged && !s.fits([]reclaim.Pages{s.reservation(holds, p.kind, p.share)}, 0, s.Node.Memory.Idle)
		if p.hopeless {
			b.pages[i] = holds.GrownBy(largeHeap)
		} else if !p.reserved && !s.LeavesTimeForQuickOnes(b.pages, i) {
			b.pages[i] = holds
		}
	}
}

// showRoom brings the outlook's room up to date, at once if batch has changed much.
func (b *births) showRoom(s sizer, o *grant.Outlook, newSecond bool) {
	var cost unit.CoreSeconds
	for _, p := range b.pages {
		cost += p.Cost()
	}
	if newSecond || max(cost-b.cost, b.cost-cost) > cost/50 {
		o.Room.Huge = min(o.Room.Huge, o.HugePages)
		o.Room, b.cost = s.room(o.Room, b.pages, s.Node.Memory.Idle-b.returning), cost
		if more := s.unclaimable(b.pages); more > o.HugePages && o.Room.Huge > o.HugePages/2 {
			o.Room.Huge = more
		}
	}
	if cost == 0 { // Their steps may differ.
		o.Room = grant.PageRoom{Small: max(o.Room.Small, o.SmallPages), Swept: max(o.Room.Swept, o.SweptPages), Huge: max(o.Room.Huge, o.HugePages)}
	}
}

// goingOn appends the containers that have only just been paused, and have room for their whole requests with no collapse.
func (b *births) goingOn(containers []host.Container, ids []container.ID) []container.ID {
	for i := range containers {
		if k := &containers[i]; k.Paused && b.pauses[k.ID].reserved && !b.pauses[k.ID].judged && b.pauses[k.ID].total < stuckAfter {
			ids = append(ids, k.ID)
		}
	}
	return ids
}

// limit holds each newcomer at its sample until it has its room. Several that crept on together would use up the room, and none
// could run. One that is hopeless may take more, since it may use less than it requests.
func (b *births) limit(containers []host.Container, l *host.Limits) {
	for i := range containers {
		k := &containers[i]
		if !k.Paused || b.pauses[k.ID].reserved || !newborn(k) {
			continue
		}
		high := min(max(k.Request.Memory/grant.UnknownSmall, 2*toJudge), largestSample)
		if b.pauses[k.ID].hopeless {
			high = largeHeap
		}
		at := slices.IndexFunc(l.Containers, func(c host.ContainerLimits) bool { return c.ID == k.ID })
		if at < 0 {
			at, l.Containers = len(l.Containers), append(l.Containers, host.ContainerLimits{ID: k.ID})
		}
		l.Containers[at].High = max(k.Memory, high)
	}
}

// newborn reports whether a container has yet to do any work, besides touching its memory.
func newborn(k *host.Container) bool {
	return k.CPU.Seconds() < 1+touchCost*min(k.Memory, largeHeap).GiB()
}

// waiter is a paused container among the others.
type waiter struct {
	*host.Container
	*pause
	all []host.Container
	s   sizer
	d   *Decision
}

// tired reports whether it has waited for long enough. So it has if it has been paused for too long, or will have been at its pace so far.
func (k waiter) tired() bool {
	longest := max(k.allowed, k.s.longestPause)
	if !newborn(k.Container) {
		worked := time.Duration(float64(k.CPU) / max(1, k.Request.CPU.Cores()))
		return k.stuck >= roomWait+worked/2 || k.total >= longest
	}
	tooSlow := !k.judged && k.total >= roomWait && k.total.Seconds()*k.Request.Memory.GiB() > longest.Seconds()*k.Memory.GiB()
	return k.waited >= roomWait || k.total >= longest || tooSlow
}

// settle evicts for a container that has waited for long enough, or would wait in vain. It reports whether it did.
func (b *births) settle(k waiter) bool {
	tired, stuck := k.tired(), k.stuck >= stuckAfter && !k.reserved
	hadChance := k.hopeless && newborn(k.Container) && k.Memory >= min(largestSample, k.d.Outlook.SmallPages)/4
	inVain := hadChance && k.Collapsed && (stuck || k.Memory >= largeHeap)
	if !tired && !stuck && !inVain {
		return false
	}
	wants, next := k.wants(k.Container, k.s, &k.d.Outlook), reclaim.PagesOf(k.Container).GrownBy(nextStride)
	proven := inVain && k.Memory >= largeHeap || k.Collapsed && !k.fitsWithout(next, func(*host.Container) bool { return true })
	if newborn(k.Container) && !k.hopeless { // It has nothing to lose, so to creep on is not enough.
		next = wants
	}
	cause, need := container.CauseSlowToFree, k.need(wants)
	switch {
	case proven && k.StaysSmall:
		cause = container.CauseStaysSmall
	case proven, inVain:
	case k.displace(next, tired):
		return true
	case !tired && k.fitsWithout(next, b.moving):
		return false
	case k.reserved: // Its collapse was too slow, so it needs the room of a dearer kind.
		cause, need = container.CauseMightFitAlone, min(max(2*need, k.Request.Memory/grant.UnknownSmall), k.Request.Memory, k.d.Outlook.SmallPages)
	case !hadChance:
		cause, need = container.CauseMightFitAlone, min(need, k.d.Outlook.SmallPages)
	}
	k.d.AddEnd(k.Container, slowToFree(k.Container, cause, need, k.s.Envelope), 0)
	return true
}

// moving reports whether a container will get further by itself, so that it is worth waiting for.
func (b *births) moving(k *host.Container) bool {
	return !k.Paused || !k.Collapsed || b.pauses[k.ID].reserved
}

// need returns the small pages by which a scheduler will know the container's kind, and the nodes that could hold it.
func (k waiter) need(wants reclaim.Pages) grant.Bytes {
	switch {
	case !k.judged:
		return k.Request.Memory / grant.UnknownSmall
	case k.kind == grant.StaysSmall:
		return wants.AsSmall()
	}
	return reclaim.PagesOf(k.Container).Filled(k.share).AsSmall()
}

// fitsWithout reports whether it could hold some pages, if some of the others were gone.
func (k waiter) fitsWithout(own reclaim.Pages, goes func(*host.Container) bool) bool {
	pages := []reclaim.Pages{own}
	for i := range k.all {
		if other := &k.all[i]; other != k.Container && !k.d.Evicting(other) && !goes(other) {
			pages = append(pages, reclaim.PagesOf(other))
		}
	}
	return k.s.Fits(pages, k.s.Node.Memory.Idle)
}

// displace evicts a container of a lower priority, if such make room for these pages. One that is tired of waiting also displaces
// those that have done far less.
func (k waiter) displace(own reclaim.Pages, tired bool) bool {
	lesser := func(other *host.Container) bool {
		return !k.d.Evicting(other) && (other.Priority < k.Priority || tired && other.Priority == k.Priority && other.CPU+time.Second < k.CPU/2)
	}
	victims := reclaim.Victims(k.all, grant.Resources{CPU: milli(float64(own.Cost()))}, reclaim.Teardown.If(lesser))
	if len(victims) == 0 || !k.Collapsed || !k.fitsWithout(own, lesser) {
		return false
	}
	const readings = "the node could not free its memory in time, beside that of a container of a higher priority or with more done"
	k.d.Add(&k.all[victims[0]], container.ReclaimedMemory, readings, 0)
	return true
}

// slowToFree returns the end of a container that found no room, from which a scheduler learns what it needs.
func slowToFree(k *host.Container, cause container.Cause, small grant.Bytes, e *envelope.Envelope) container.End {
	need := max(1, small/grant.MiB)
	remark := map[container.Cause]string{
		container.CauseStaysSmall:    "; its program keeps the rest small on any node",
		container.CauseMightFitAlone: "; it might fit this node alone",
	}[cause]
	return container.End{
		Reason: container.ReclaimedMemory, Cause: cause, SmallPages: need * grant.MiB,
		Detail: fmt.Sprintf("it wanted more memory than the node could free in time, and needs a node with room in small pages for %dMi: "+
			"%v of its %v were huge pages%s; services may claim all but %v", need, k.Huge, k.Memory, remark, e.Node.Tolerance.Unrequested),
	}
}
