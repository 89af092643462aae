package envelope

import (
	"math"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// waits holds when each container began to be held under a third of its request.
type waits map[container.ID]mono.Time

func (w *waits) count(now mono.Time, containers []host.Container) {
	for i := range containers {
		k := &containers[i]
		switch _, known := (*w)[k.ID]; {
		case k.Denied <= mostDenied || k.Phase >= host.Dying:
			delete(*w, k.ID)
		case !known:
			if *w == nil {
				*w = waits{}
			}
			(*w)[k.ID] = max(k.Started, now.Add(-time.Minute)) // It may have begun to fall behind as that minute did.
		}
	}
}

// cpuDeadline returns how soon a container must be killed, should it get no more CPU. It is negative once that is due.
func (e *Envelope) cpuDeadline(now mono.Time, k *host.Container) time.Duration {
	if !e.sharing.Overcommits() { // It is owed a third of each minute of its life.
		return max(mostDenied-k.Denied, time.Minute-time.Second-now.Sub(k.Started))
	}
	since, waiting := e.waits[k.ID]
	if !waiting {
		return math.MaxInt64
	}
	return e.sharing.Patience - RoundEvery - now.Sub(since)
}

// starvedFinding says why a container is killed at its cpuDeadline.
func (e *Envelope) starvedFinding(*host.Container) string {
	if !e.sharing.Overcommits() {
		return "over the last minute it had got only a third of its request"
	}
	return "it had waited under a third of its request for its patience of " + e.sharing.Patience.String()
}
