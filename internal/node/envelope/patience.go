package envelope

import (
	"cmp"
	"math"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
)

// A container's patience is how long it may wait with under a third of its CPU request, in a pool that overcommits.

// cpuDeadline returns how soon a container must be warned or killed, should it get no more CPU. It is negative once that is due.
func (v *view) cpuDeadline(k *host.Container) time.Duration {
	if !v.sharing.Overcommits() { // It is owed a third of each whole minute of its life.
		return max(host.MostDenied-k.Denied, time.Minute-time.Second-v.now.Sub(k.Started))
	}
	within := time.Duration(math.MaxInt64)
	if warnedForCPU(k) {
		within = NoticeWithin(v.patienceOf(k), k) - v.now.Sub(k.Since)
	}
	if k.WaitingSince != 0 { // The kill may have to wait for a violation to end.
		within = min(within, v.patienceOf(k)-reclaim.EvictionInterval-v.now.Sub(k.WaitingSince)-v.noticeDue(k))
	}
	return within
}

// NoticeWithin returns the notice of a container that runs out of patience. That comes out of the patience, and can't be taken back.
func NoticeWithin(patience time.Duration, k *host.Container) time.Duration {
	return min(k.Notice, patience/4)
}

// noticeDue returns the notice that a container has yet to be given before it is killed for CPU.
func (v *view) noticeDue(k *host.Container) time.Duration {
	if k.Phase != host.Live || !v.sharing.Overcommits() {
		return 0
	}
	return NoticeWithin(v.patienceOf(k), k)
}

func warnedForCPU(k *host.Container) bool {
	return k.Phase == host.Warned && k.End.Reason == container.ReclaimedCPU
}

// waitPerWork is how long a container may wait for each second of its work at full speed. So one that keeps a fifth of its request
// is never killed: see journal/designs/patience-that-grows.md.
const waitPerWork = 5

// patienceOf returns the patience that its task or its pool states. The default grows with what a kill would lose.
func (v *view) patienceOf(k *host.Container) time.Duration {
	if k.Patience != 0 || !v.sharing.Growing {
		return cmp.Or(k.Patience, v.sharing.Patience)
	}
	earned := waitPerWork * float64(k.CPU) / max(1, float64(k.Request.CPU)) * float64(grant.Core)
	ranFor := cmp.Or(k.WaitingSince, v.now).Sub(k.Started) // It counts for a task that uses little of its request.
	return time.Duration(min(float64(v.sharing.Patience)+max(earned, float64(ranFor)), float64(grant.MaxPatience)))
}

// starvedFinding says why a container is killed at its cpuDeadline.
func (v *view) starvedFinding(k *host.Container) string {
	if !v.sharing.Overcommits() {
		return "over the last minute it had got only a third of its request"
	}
	return "it had waited under a third of its request for its patience of " + v.patienceOf(k).Round(time.Second).String()
}

// outOfPatience reports whether a container has had its notice because its patience is ending.
func (v *view) outOfPatience(k *host.Container) bool {
	return v.sharing.Overcommits() && warnedForCPU(k) && k.Waiting() && k.Since.Sub(k.WaitingSince) > v.patienceOf(k)/2
}

// terminating reports whether a container has had a notice that the agent may end at any moment. A notice for patience is
// different, since the envelope knows when that ends.
func (v *view) terminating(k *host.Container) bool {
	return k.Phase == host.Warned && !v.outOfPatience(k)
}
