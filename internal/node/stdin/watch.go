package stdin

import (
	"time"

	"sublet.example/sublet/mono"
)

const (
	// AbandonedAfter is how long a command may wait for input that nobody writes. It outlasts any outage that a lease does.
	AbandonedAfter = 10 * time.Minute
	// LookEvery is how often a [Watch] needs a look.
	LookEvery = 30 * time.Second
	// idleShare is the part of a core below which a container counts as doing nothing. Runtimes wake for their timers.
	idleShare = 100
)

// Watch finds a container that would wait for ever, since its writer has died. One that works is left alone: it may never read its input.
type Watch struct {
	lookedAt, busyAt mono.Time
	cpu              time.Duration
}

// Abandoned takes a look: the input's neglect, and the CPU time that the container has used.
func (w *Watch) Abandoned(now mono.Time, neglect, cpu time.Duration) bool {
	if w.lookedAt == 0 || cpu-w.cpu > now.Sub(w.lookedAt)/idleShare {
		w.busyAt = now
	}
	w.lookedAt, w.cpu = now, cpu
	return min(neglect, now.Sub(w.busyAt)) >= AbandonedAfter
}
