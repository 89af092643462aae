package planner

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

const (
	// How long a paused container may get no further. Each also gets half of the time that it has worked.
	costlyWait   = 300 * time.Millisecond // A cheap one could take its place.
	cheapWait    = 2500 * time.Millisecond
	collapseWait = 5 * time.Second // It will fit once the collapses that are under way have ended.
	lineWait     = 7 * time.Second // It is in a line that does not move.
	firstWait    = 9 * time.Second // From its start, in a line, if it has done no work.
	longestWait  = 30 * time.Second
	// cheapHuge is the share of huge pages from which a container is cheap. Below toJudge, it is taken to be.
	cheapHuge, toJudge = 0.9, 128 * grant.MiB
	// large is the request from which a container may not fit even in huge pages.
	large = 4 * grant.GiB
	// allCostly is how many evictions, with no cheap container between them, show that no cheap one is coming.
	allCostly = 20
	// roomyStarts is how many starts a loan that was full must have room for, before the offer opens at once.
	roomyStarts = 8
	// regrow is the share of the machine by which a shut offer rises each second.
	regrow = 0.002
	// reopenAfter is how long a shut offer must go unused. Work that fits it comes sooner, so whatever waits then needs more.
	reopenAfter = 3 * time.Second
	// slightLoan is the part of the budget up to which the containers that are there give no cause to keep the offer shut.
	slightLoan = 0.125
	// leak is how much a paused container may grow in a second. The kernel leaves it a trace of CPU.
	leak = 10 * grant.MiB
	// unbounded is more memory than any machine has.
	unbounded = grant.Bytes(math.MaxInt64 / 2)
)

// waiting gives up on the containers that the envelope won't let grow.
//
// Nothing in a spec says whether a program's memory will turn huge. Where some do, one that doesn't and finds no room
// is evicted at once, and the next takes its place. Where none does, the next would fare no better. There they wait in
// line, and the offer is shut.
type waiting struct {
	most   grant.Bytes              // The offer that the loan has room for.
	shares map[container.ID]float64 // See sampling.
	pauses map[container.ID]pause

	held      grant.Bytes // See holdBack.
	heldUntil mono.Time

	// When the node last had a container, and when it last had more than a slight loan, or a paused container.
	occupiedAt, loadedAt mono.Time

	judgedAt mono.Time
	evicted  int       // Since the last cheap container.
	cheapAt  mono.Time // When that was started.
	exitAt   mono.Time // When a container last ended by itself.
}

// pause is when a paused container last got further.
type pause struct {
	since        mono.Time
	memory, huge grant.Bytes
}

func newWaiting() waiting {
	return waiting{most: unbounded, shares: map[container.ID]float64{}, pauses: map[container.ID]pause{}, evicted: allCostly}
}

// step fills in d's evictions. running says that batch has CPU to collapse with.
func (w *waiting) step(now mono.Time, containers []host.Container, e *envelope.Envelope, running bool, d *Decision) {
	paused := false
	for i := range containers {
		switch k := &containers[i]; {
		case k.Paused:
			paused = true
			if w.sampling(k) && k.Collapsed {
				const margin = 0.01
				w.shares[k.ID] = hugeShare(k) - margin
			}
		case k.Phase >= host.Dying:
			delete(w.pauses, k.ID)
			if delete(w.shares, k.ID); k.End.Reason == container.Exited {
				w.exitAt = max(w.exitAt, k.Since)
			}
		case k.Started > w.cheapAt && k.Collapsed && float64(k.Huge) > cheapHuge*float64(k.Memory):
			if w.evicted >= allCostly {
				w.most = unbounded
			}
			w.cheapAt, w.evicted = k.Started, 0
		}
	}
	if e.Starts == 0 {
		w.most = min(w.most, envelope.Allocated(containers).Memory)
	} else if w.evicted < allCostly && e.Starts >= roomyStarts {
		w.most = unbounded
	}
	w.reopen(now, containers, paused || e.Starts == 0 || e.Loan.Cost > slightLoan*e.Loan.Budget)
	if !running || !paused {
		clear(w.pauses)
		return
	}
	defer func() { w.judgedAt = now }()
	// The youngest goes first, and one at a time, as that may make room for the others.
	for i := range slices.Backward(containers) {
		if k := &containers[i]; k.Paused && !d.Evicting(k) && w.givesUpOn(now, k, containers, e, d) {
			w.evict(now, k, containers, e, d)
			return
		}
	}
}

// reopen lifts the bounds on the offer once the containers that caused them have gone.
func (w *waiting) reopen(now mono.Time, containers []host.Container, loaded bool) {
	if !envelope.Allocated(containers).IsZero() {
		w.occupiedAt = now
	}
	if loaded {
		w.loadedAt = now
	}
	if now.Sub(w.loadedAt) >= reopenAfter {
		w.most = unbounded
	}
	if now.Sub(w.occupiedAt) >= reopenAfter {
		w.heldUntil = 0
	}
}

// givesUpOn reports whether a paused container is better off on another node. It shuts the offer if one waits in line.
func (w *waiting) givesUpOn(now mono.Time, k *host.Container, containers []host.Container, e *envelope.Envelope, d *Decision) bool {
	stuck, worked := w.stuckFor(now, k), time.Duration(float64(k.CPU)/max(1, k.Request.CPU.Cores()))
	if stuck < costlyWait && !w.due(now, k) {
		return false
	}
	inLine := w.evicted >= allCostly && e.Fits(containers, k, hugeShare(k), func(*host.Container) bool { return true })
	patience := cheapWait
	switch {
	case inLine && stuck >= costlyWait && k.Collapsed:
		if stuck >= time.Second {
			w.shut(now, k, containers, d)
		}
		if k.CPU < time.Second && now.Sub(k.Started) >= firstWait {
			return true
		}
		return stuck >= longestWait || min(stuck, now.Sub(w.exitAt)) >= lineWait+worked/2
	case hugeShare(k) >= cheapHuge && k.Request.Memory < large && behindACollapse(k, containers):
		patience = longestWait
	case !inLine && k.CPU < time.Second && w.hopeless(now, k, containers, e):
		return true
	case hugeShare(k) >= cheapHuge:
	case !envelope.Total(containers, envelope.Request.If(turningHuge)).IsZero() && e.Fits(containers, k, hugeShare(k), turningHuge):
		patience = collapseWait
	default:
		patience = costlyWait
	}
	return stuck >= min(patience+worked/2, longestWait)
}

// due reports whether a container that is still growing should be judged again. That takes a trial of the loan.
func (w *waiting) due(now mono.Time, k *host.Container) bool {
	const every = 500 * time.Millisecond
	return now.Sub(k.Started)/every != w.judgedAt.Sub(k.Started)/every
}

// sampling reports whether a large container should grow no further until a collapse has been over all of it. That shows
// how huge it can become, which would otherwise take until it got stuck.
func (w *waiting) sampling(k *host.Container) bool {
	_, known := w.shares[k.ID]
	return k.Paused && !known && k.CPU < time.Second && k.Request.Memory >= large && k.Memory >= max(grant.GiB, k.Request.Memory/12)
}

// behindACollapse reports whether an older container is still being collapsed. That will soon leave k its room and its CPU.
func behindACollapse(k *host.Container, containers []host.Container) bool {
	return slices.ContainsFunc(containers, func(other host.Container) bool {
		return other.Started < k.Started && other.Phase == host.Live && turningHuge(&other) && other.Memory-other.Huge > toJudge
	})
}

func turningHuge(k *host.Container) bool { return !k.Collapsed && k.Huge > k.Memory/8 }

// stuckFor returns how long a paused container has neither grown nor had anything collapsed.
func (w *waiting) stuckFor(now mono.Time, k *host.Container) time.Duration {
	p, known := w.pauses[k.ID]
	leaked := grant.Bytes(float64(leak) * now.Sub(p.since).Seconds())
	if !known || max(k.Memory-p.memory, k.Huge-p.huge) > k.Request.Memory/64+leaked || !k.Collapsed && k.Memory <= p.memory+leaked {
		p = pause{now, k.Memory, k.Huge}
		w.pauses[k.ID] = p
	}
	return now.Sub(p.since)
}

// hugeShare returns the share of a container's memory that can be made huge, as far as that is known.
func hugeShare(k *host.Container) float64 {
	if !k.Collapsed || k.Memory < toJudge {
		return envelope.UsualHuge
	}
	return float64(k.Huge) / float64(k.Memory)
}

// hopeless reports whether a container that has done no work yet will not get to it here, although it is still growing.
// Either its request can't fit, or its collapse is far too slow. That is settled in its first seconds, or not at all.
func (w *waiting) hopeless(now mono.Time, k *host.Container, containers []host.Container, e *envelope.Envelope) bool {
	// In seconds. A container that is paused for longer than longest would not get its third of a minute.
	const first, paced, last, forAGiB, longest = 2, 9, 9.9, 1.75, 38
	age, gib, huge := now.Sub(k.Started).Seconds(), k.Request.Memory.GiB(), cmp.Or(w.shares[k.ID], envelope.UsualHuge)
	if age < first || age >= last {
		return false
	}
	behind := func(other *host.Container) bool {
		return other.Started > k.Started && (other.Paused || !other.Collapsed)
	}
	return age >= paced && age*huge*gib > k.Huge.GiB()*min(forAGiB*gib, longest) || !e.Fits(containers, k, huge, behind)
}

// evict gives up on a paused container, unless one of a lower priority, or one that has done far less, can make room for it.
func (w *waiting) evict(now mono.Time, k *host.Container, containers []host.Container, e *envelope.Envelope, d *Decision) {
	lesser := func(other *host.Container) bool {
		return other.Phase != host.Gone && (other.Priority < k.Priority || other.Priority == k.Priority && other.CPU+time.Second < k.CPU/2)
	}
	if i := e.Loan.Cheapest(containers, lesser); i >= 0 && e.Fits(containers, k, hugeShare(k), lesser) {
		if victim := &containers[i]; !d.Evicting(victim) {
			d.Add(victim, container.ReclaimedMemory, "the node could not free its memory in time, beside that of a container of a higher priority or with more done", 0)
			w.holdBack(now, k, containers, d)
		}
		return
	}
	d.AddEnd(k, w.tooSlowToFree(k, containers, e), 0)
	w.holdBack(now, k, containers, d)
	if w.evicted++; w.evicted >= allCostly {
		w.shut(now, k, containers, d)
	}
}

// tooSlowToFree returns the end of such a container, from which a scheduler learns where it is worth trying.
func (w *waiting) tooSlowToFree(k *host.Container, containers []host.Container, e *envelope.Envelope) container.End {
	end := container.End{Reason: container.ReclaimedMemory, Cause: container.CauseSlowToFree}
	needs, remark, byRequest := "", "", k.Request.Memory >= large && k.CPU < time.Second
	if need, full := e.SmallNeeded(containers, k, cmp.Or(w.shares[k.ID], hugeShare(k)), byRequest); need >= grant.MiB {
		end.SmallPages = need / grant.MiB * grant.MiB
		needs = fmt.Sprintf(", and needs a node with room in small pages for %dMi", need/grant.MiB)
		if full && k.StaysSmall {
			end.Cause, remark = container.CauseStaysSmall, "; its program keeps the rest small on any node"
		} else if !full && !byRequest {
			end.Cause, remark = container.CauseMightFitAlone, "; it might fit this node alone"
		}
	}
	end.Detail = fmt.Sprintf("it wanted more memory than the node could free in time%s: %v of its %v were huge pages%s; services may claim all but %v",
		needs, k.Huge, k.Memory, remark, e.Loan.Unrequested)
	return end
}

// holdBack keeps the offer at what is left after an eviction, if it was a cheap container that got stuck in the middle of
// its work. Such containers grow slowly, so the next would lose as much before it showed that there are too many.
func (w *waiting) holdBack(now mono.Time, stuck *host.Container, containers []host.Container, d *Decision) {
	const times, longest = 20, 30 * time.Minute
	if stuck.CPU >= time.Second && float64(stuck.Huge) > cheapHuge*float64(stuck.Memory) {
		w.held = max(stuck.Request.Memory, envelope.Total(containers, d.live).Memory) + stuck.Request.Memory/2
		w.heldUntil = now.Add(min(times*now.Sub(stuck.Started), longest))
	}
}

// offer returns the most memory that is worth offering.
func (w *waiting) offer(now mono.Time) grant.Bytes {
	if now < w.heldUntil {
		return min(w.most, w.held)
	}
	return w.most
}

// shut lowers the offer to what the containers that run hold. While the line moves, one such as k may wait in it.
func (w *waiting) shut(now mono.Time, k *host.Container, containers []host.Container, d *Decision) {
	runs := envelope.Size(d.live).If(func(k *host.Container) bool { return !k.Paused })
	most, one := envelope.Total(containers, runs).Memory, k.Request.Memory*3/2 // However the offer is rounded.
	if now.Sub(w.exitAt) < lineWait {
		most += one
	}
	w.most = min(w.most, max(one, most))
}

// eachSecond lets the bound on the offer rise again.
func (w *waiting) eachSecond(capacity grant.Bytes) {
	w.most = min(capacity, w.most+grant.Bytes(regrow*float64(capacity)))
}
