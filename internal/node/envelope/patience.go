package envelope

import (
	"cmp"
	"math"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// cpuDeadline returns how soon a container must be warned or killed, should it get no more CPU. It is negative once that is due.
func (e *Envelope) cpuDeadline(now mono.Time, k *host.Container) time.Duration {
	if !e.sharing.Overcommits() { // It is owed a third of each minute of its life.
		return max(mostDenied-k.Denied, time.Minute-time.Second-now.Sub(k.Started))
	}
	within := time.Duration(math.MaxInt64)
	if warnedForCPU(k) {
		within = e.noticeOf(k) - now.Sub(k.Since)
	}
	if k.WaitingSince != 0 {
		within = min(within, e.patienceOf(k)-EvictionInterval-now.Sub(k.WaitingSince)-e.noticeDue(k))
	}
	return within
}

// NoticeWithin returns the notice of a container that runs out of patience. That comes out of the patience, and can't be taken back.
func NoticeWithin(patience time.Duration, k *host.Container) time.Duration {
	return min(k.Notice, patience/4)
}

func (e *Envelope) noticeOf(k *host.Container) time.Duration { return NoticeWithin(e.patienceOf(k), k) }

// noticeDue returns the notice that a container has yet to be given before it is killed for CPU.
func (e *Envelope) noticeDue(k *host.Container) time.Duration {
	if k.Phase != host.Live || !e.sharing.Overcommits() {
		return 0
	}
	return e.noticeOf(k)
}

func warnedForCPU(k *host.Container) bool {
	return k.Phase == host.Warned && k.End.Reason == container.ReclaimedCPU
}

func (e *Envelope) patienceOf(k *host.Container) time.Duration {
	return cmp.Or(k.Patience, e.sharing.Patience)
}

// starvedFinding says why a container is killed at its cpuDeadline.
func (e *Envelope) starvedFinding(k *host.Container) string {
	if !e.sharing.Overcommits() {
		return "over the last minute it had got only a third of its request"
	}
	return "it had waited under a third of its request for its patience of " + e.patienceOf(k).String()
}

// outOfPatience reports whether a container has had its notice for that.
func (e *Envelope) outOfPatience(k *host.Container) bool {
	return e.sharing.Overcommits() && warnedForCPU(k) && k.Waiting() && k.Since.Sub(k.WaitingSince) > e.patienceOf(k)/2
}

// doomed reports whether the agent may kill a container at any moment. The envelope knows when a notice for patience ends.
func (e *Envelope) doomed(k *host.Container) bool {
	return k.Phase == host.Warned && !e.outOfPatience(k)
}
