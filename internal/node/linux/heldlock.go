//go:build linux

package linux

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/mono"
)

// Before Linux 6.18 a quota stops a thread wherever it is, even with a lock that a service needs. Nothing says who holds a lock. So
// there the node does without its small quotas for as long as any thread of a service is stuck in the kernel.

const (
	// A thread is stuck once it has been in one uninterruptible wait for stuckAfter. If that outlasts stuckForGood, batch is not the cause.
	stuckAfter, stuckForGood = 3 * host.Step / 2, 5 * time.Second
	// looksPerCore is how many threads are looked at in a step, for each of the node's cores.
	looksPerCore = proc.ReadsPerCore * float64(host.Step) / float64(time.Second)
)

// ThrottlesInsideCalls reports whether this is such a kernel.
var ThrottlesInsideCalls = sync.OnceValue(func() bool { return KernelBefore(6, 18) })

// KernelBefore reports whether the kernel is older than a release.
func KernelBefore(wantMajor, wantMinor int) bool {
	var name unix.Utsname
	var major, minor int
	_ = unix.Uname(&name)
	_, _ = fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &major, &minor) // An unknown kernel counts as old.
	return major < wantMajor || major == wantMajor && minor < wantMinor
}

// stuckWatch looks for stuck threads beside the steps.
type stuckWatch struct {
	looking  offload.Call[bool]
	threads  threadWaits // Only that call touches it.
	lookedAt mono.Time
	found    bool
}

// mayHoldUpService reports whether a service may be waiting for a lock that squeezed batch holds. It never waits.
func (e *enforcer) mayHoldUpService(now mono.Time) bool {
	if !ThrottlesInsideCalls() {
		return false
	}
	w := &e.stuck
	if claim, _ := e.table.Claim(); claim == 0 || !w.found && e.throttle.limit >= grant.Core && !e.table.HoldsAny() {
		w.found = false
		return false
	}
	age := now.Sub(w.lookedAt)
	if age < host.Step*3/4 {
		return w.found
	}
	if w.lookedAt = now; w.looking.Outstanding() {
		stuck, done := w.looking.Try(0, nil)
		if !done {
			return w.found
		}
		w.found = stuck && age < time.Second
	}
	services, more := e.rivals.Load(), int(looksPerCore*max(1, e.gauge.capacity.CPU.Cores()))
	if stuck, done := w.looking.Try(0, func() bool { return w.threads.look(now, more, services.threads, proc.BlockedWait) }); done {
		w.found = stuck
	}
	return w.found
}

// threadWaits follows the uninterruptible waits of the services' threads.
type threadWaits struct {
	unseen []int // In this round.
	waits  map[int]threadWait
}

type threadWait struct {
	sleeps uint64
	since  mono.Time
}

// look reads the threads that were waiting, and so many more. It reports whether any is stuck.
func (t *threadWaits) look(now mono.Time, more int, list func() []int, read func(thread int) (sleeps uint64, blocked bool)) (stuck bool) {
	if len(t.unseen) == 0 {
		t.unseen = list()
	}
	more = min(more, len(t.unseen))
	waits := map[int]threadWait{}
	for _, thread := range slices.AppendSeq(slices.Clone(t.unseen[:more]), maps.Keys(t.waits)) {
		sleeps, blocked := read(thread)
		if !blocked {
			continue
		}
		wait, known := t.waits[thread]
		if !known || wait.sleeps != sleeps {
			wait = threadWait{sleeps, now}
		}
		waits[thread] = wait
		stuck = stuck || now.Sub(wait.since) >= stuckAfter && now.Sub(wait.since) < stuckForGood
	}
	t.unseen, t.waits = t.unseen[more:], waits
	return stuck
}

func (r *rivals) threads() (all []int) {
	for _, s := range r.services {
		if s.Cgroup != "" {
			group := r.parent.Child(s.Cgroup)
			group.Nested = true
			threads, _ := group.Threads() // A group that is gone has none.
			all = append(all, threads...)
		}
	}
	return all
}
