package planner

import (
	"fmt"
	"math"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/headroom"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/mono"
)

const (
	// A paused container is stuck once it has got no further for stuckAfter.
	stuckAfter = 300 * time.Millisecond
	// It then waits for others to end: for roomWait, and half of the time that it has worked.
	roomWait = 9 * time.Second
	// toJudge is the memory from which a container's share of huge pages says something of the rest.
	toJudge = 128 * grant.MiB
	// cheap is the share of huge pages from which it should fit, once the collapses of others have ended.
	cheap = 0.9
	// large is the request from which a container that has done no work is judged by that, and not by what it holds.
	large = 4 * grant.GiB
	// leak is how much a paused container may grow in a second. The kernel leaves it a trace of CPU.
	leak = 10 * grant.MiB
	// mostCounted is the most small pages that one container counts for in the room. With more it would take no more of the others'.
	mostCounted = 11 * grant.GiB / 2
	// surelyBusy is the services' share of the CPU from which a pause does not count. Just above two thirds, many moments are calm.
	surelyBusy = 0.7
	// nextStride is what a stuck container needs room for, to go on.
	nextStride = 64 * grant.MiB
)

// longestPause returns the most that a container may be paused in all, while services are calm. With more it would not get its third of
// that minute, at the speed of a thread that has only the gaps of one core.
func longestPause(e *envelope.Envelope) time.Duration {
	speed := 0.1 + 0.8*e.Load.Usual/e.Cores
	return max(3*roomWait/2, time.Minute-time.Duration(float64(time.Minute/3)/speed)).Round(time.Second)
}

// waiting follows the containers that the envelope has paused, because batch could not otherwise be freed in time. They wait
// for a collapse of their memory, or for others to end, and the room that they need is shown to no other task.
type waiting struct {
	at        mono.Time
	crowdedAt mono.Time // When one last had to go for lack of room beside the others.
	triedAt   mono.Time // When those that are held last looked for room.
	pauses    map[container.ID]*pause
	expected  []reclaim.Pages // What the containers that stay should come to hold.
	returning grant.Bytes     // The part of the idle memory that the services should take back while those run.
	life      float64         // The mean age of running containers, in seconds, if that is known.
	cost      float64         // Of those, when the room was last worked out.

	lifeUnsure bool // The node has run batch too briefly for life to be more than a lower bound.
}

// pause is what is known of a container that has been paused.
type pause struct {
	share, shown float64       // Of its memory: what should turn huge, and the most that has been.
	total, still time.Duration // How long it has been paused lately, and how long since it last got further.
	since        mono.Time     // When that was,
	memory, huge grant.Bytes   // and what it held then.

	judged   bool          // Its sample has shown share,
	pace     float64       // and the seconds that a GiB takes to collapse.
	reserved bool          // The room for its whole request is kept for it,
	kept     reclaim.Pages // in these pages.
	allowed  time.Duration // The longest pause, as of then.
	high     grant.Bytes   // How far it may grow, or zero for as far as the envelope allows.
}

// step fills in d's evictions, and the room for more containers. calm says that the services are, so that waiting counts.
func (w *waiting) step(now mono.Time, containers []host.Container, e *envelope.Envelope, calm bool, d *Decision) {
	span := min(now.Sub(w.at), envelope.Patience)
	newSecond := time.Duration(now)/time.Second != time.Duration(w.at)/time.Second
	if w.at = now; !calm {
		span = 0
	}
	for i := range containers {
		w.follow(&containers[i], span)
	}
	o := &d.Outlook
	if newSecond {
		alone := pageRoom(e, e.Idle, nil, o.Alone(), math.MaxInt64)
		o.SmallPages, o.HugePages = alone.Small, alone.Huge
	}
	w.reserve(containers, e)
	// The youngest goes first, and one at a time, as that may make room for the others.
	for i := range slices.Backward(containers) {
		if k := &containers[i]; k.Paused && !d.Evicting(k) && w.settle(stuck{k, w.pauses[k.ID], containers, e, d}) {
			break
		}
	}
	w.showRoom(containers, e, o, newSecond)
}

func (w *waiting) follow(k *host.Container, span time.Duration) {
	if !k.Paused && len(w.pauses) == 0 {
		return
	}
	p := w.pauses[k.ID]
	switch {
	case k.Paused && p == nil:
		p = &pause{share: grant.UsualHuge, since: w.at}
		w.pauses[k.ID] = p
	case p == nil:
		return
	case !k.Paused:
		p.total, p.still, p.reserved = p.total-span, 0, false
		if p.total < 0 || k.Phase >= host.Dying {
			delete(w.pauses, k.ID)
		}
		return
	}
	p.shown = max(p.shown, float64(k.Huge)/float64(max(1, k.Memory, k.Huge)))
	if k.Collapsed && k.Memory >= toJudge {
		p.share = float64(k.Huge+k.Dirty) / float64(k.Memory)
	}
	if !p.judged && k.Memory >= toJudge && (k.Collapsed || p.shown >= cheap) {
		p.judged, p.high, p.pace = true, 0, max(0, p.total-strideOverhead).Seconds()/k.Memory.GiB()
	}
	p.total, p.still = p.total+span, p.still+span
	leaked := grant.Bytes(float64(leak) * w.at.Sub(p.since).Seconds())
	if max(k.Memory-p.memory, k.Huge-p.huge) > nextStride/4+leaked {
		p.still, p.since, p.memory, p.huge = 0, w.at, k.Memory, k.Huge
	}
}

// expect returns what a container should come to hold. One that is paused is taken to want all of its request.
func (w *waiting) expect(k *host.Container) reclaim.Pages {
	pages := reclaim.PagesOf(k)
	if !k.Paused {
		return pages
	}
	p := w.pauses[k.ID]
	if p.reserved && p.shown < cheap {
		return p.kept
	}
	return pages.Filled(p.share)
}

// fear is expect for the room that is shown to others. It counts on no more huge pages than a paused container has shown.
func (w *waiting) fear(k *host.Container, mostSmall grant.Bytes) reclaim.Pages {
	if k.Paused {
		return filled(reclaim.PagesOf(k), w.pauses[k.ID].shown, mostSmall)
	}
	return w.expect(k)
}

// stuck is a paused container among the others.
type stuck struct {
	*host.Container
	*pause
	all []host.Container
	e   *envelope.Envelope
	d   *Decision
}

func everyone(*host.Container) bool { return true }

// fitsWithout reports whether it could hold some pages, if some of the others were gone.
func (k stuck) fitsWithout(own reclaim.Pages, goes func(*host.Container) bool) bool {
	pages := []reclaim.Pages{own}
	for i := range k.all {
		if other := &k.all[i]; other != k.Container && !k.d.Evicting(other) && !goes(other) {
			pages = append(pages, reclaim.PagesOf(other))
		}
	}
	return k.e.Fits(pages, k.e.Idle)
}

// unstarted reports whether it has waited for all of roomWait, and done no work, with no end of that in sight.
func (k stuck) unstarted() bool {
	return k.CPU < time.Second && k.total >= roomWait && (!k.reserved || !k.judged)
}

// tooSlow reports whether it has been paused for too long, or will have been at its pace so far.
func (k stuck) tooSlow() bool {
	longest := longestPause(k.e)
	if k.reserved {
		longest = max(longest, k.allowed)
	}
	if k.unstarted() && k.Request.Memory >= large && k.total < roomWait+time.Second {
		const margin = 0.8
		return k.total.Seconds()*k.Request.Memory.GiB() > margin*longest.Seconds()*k.Memory.GiB()
	}
	return k.total >= longest
}

// displace evicts a container of a lower priority, if such make room for these pages. One that is tired of waiting also displaces
// those that have done far less.
func (k stuck) displace(own reclaim.Pages, tired bool) bool {
	lesser := func(other *host.Container) bool {
		return !k.d.Evicting(other) && (other.Priority < k.Priority || tired && other.Priority == k.Priority && other.CPU+time.Second < k.CPU/2)
	}
	victims := reclaim.Victims(k.all, grant.Resources{CPU: milli(own.Cost())}, reclaim.Teardown.If(lesser))
	if len(victims) == 0 || !k.Collapsed || !k.fitsWithout(own, lesser) {
		return false
	}
	const readings = "the node could not free its memory in time, beside that of a container of a higher priority or with more done"
	k.d.Add(&k.all[victims[0]], container.ReclaimedMemory, readings, 0)
	return true
}

// sizedByRequest reports whether it is judged by its request, and not by what it holds.
func (k stuck) sizedByRequest() bool { return k.Request.Memory >= large && k.CPU < time.Second }

// tired reports whether it has waited for long enough.
func (k stuck) tired() bool {
	worked := time.Duration(float64(k.CPU) / max(1, k.Request.CPU.Cores()))
	return k.still >= roomWait+worked/2 || k.unstarted() || k.tooSlow()
}

// heldTooLong reports whether a newcomer has waited, since its sample, for a good part of the time that containers here run.
// It would start sooner elsewhere.
func (w *waiting) heldTooLong(k stuck) bool {
	sampling := k.pace*k.Memory.GiB() + 1
	return k.held() && !w.lifeUnsure && w.life > 0 && k.total.Seconds()-sampling > w.life/4
}

// settle evicts for a paused container that has waited for long enough, or would wait in vain. It reports whether it did.
func (w *waiting) settle(k stuck) bool {
	tired, stopped := k.tired() || w.heldTooLong(k), k.still >= stuckAfter
	sampled := k.sizedByRequest() && k.Memory >= grant.GiB
	if !tired && (!k.Collapsed || !stopped && !sampled) {
		return false
	}
	next, most := reclaim.PagesOf(k.Container).GrownBy(nextStride), k.d.Outlook.SmallPages
	need := min(w.fear(k.Container, k.Request.Memory).AsSmall(), most*3/2) // It may use less than it requests.
	cause, full := container.CauseSlowToFree, k.Collapsed && !k.fitsWithout(next, everyone)
	tooLarge := k.sizedByRequest() && !k.fitsWithout(w.expect(k.Container), everyone)
	farTooLarge := tooLarge && k.StaysSmall && need > most*5/4
	if k.unstarted() || k.held() { // It has nothing to lose, so to creep on is not enough.
		next = w.expect(k.Container)
	}
	moving := func(other *host.Container) bool {
		return !other.Paused || !other.Collapsed || w.pauses[other.ID].reserved
	}
	collapsing := func(other *host.Container) bool { return !other.Collapsed && k.share >= cheap }
	switch {
	case full && k.StaysSmall, farTooLarge && reclaim.PagesOf(k.Container).Small >= most/3:
		cause = container.CauseStaysSmall
	case farTooLarge && k.share < 0.5 && !stopped && !tired: // One more stride may prove it.
		return false
	case full, tooLarge:
	case k.sizedByRequest() && k.held() && k.tooSlowAnywhere():
		need = min(k.Request.Memory, most*3/2)
	case !k.held() && k.fitsWithout(next, collapsing) && !k.tooSlow() && (!k.unstarted() || k.Memory > largestSample*5/4): // It is about to go on.
		return false
	case k.displace(next, tired):
		return true
	case !tired && k.fitsWithout(next, moving):
		return false
	default:
		cause, need = container.CauseMightFitAlone, min(need, most)
		w.crowdedAt = w.at
	}
	k.d.AddEnd(k.Container, slowToFree(k.Container, cause, need, k.e), 0)
	return true
}

// tooSlowAnywhere reports whether its collapse would keep it paused for too long even alone, beside services that use a third of the CPU.
func (k stuck) tooSlowAnywhere() bool {
	faster := max(1, headroom.PerThread(1.0/3)/headroom.PerThread(1-k.e.Load.Usual/k.e.Cores))
	return !newcomer{k.Container, k.pause, k.e, k.e.Idle}.fitsAlone(time.Duration(faster * float64(time.Minute/2)))
}

// slowToFree returns the end of a container that found no room, from which a scheduler learns what it needs.
func slowToFree(k *host.Container, cause container.Cause, small grant.Bytes, e *envelope.Envelope) container.End {
	need := max(1, small/grant.MiB)
	if need > 2048 { // Each higher figure spares the task its backoff.
		need = need / 512 * 512
	}
	remark := map[container.Cause]string{
		container.CauseStaysSmall:    "; its program keeps the rest small on any node",
		container.CauseMightFitAlone: "; it might fit this node alone",
	}[cause]
	return container.End{
		Reason: container.ReclaimedMemory, Cause: cause, SmallPages: need * grant.MiB,
		Detail: fmt.Sprintf("it wanted more memory than the node could free in time, and needs a node with room in small pages for %dMi: "+
			"%v of its %v were huge pages%s; services may claim all but %v", need, k.Huge, k.Memory, remark, e.Unrequested),
	}
}
