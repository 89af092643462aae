package envelope

import (
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// waits holds when each container began to be held under a third of its request, in a pool that overcommits CPU.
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

// outOfPatience reports whether a container could have waited for too long within so much time.
func (r *reclaim) outOfPatience(k *host.Container, ahead time.Duration) bool {
	since, waiting := r.waits[k.ID]
	return waiting && r.now.Sub(since)+ahead+RoundEvery > r.sharing.Patience
}
