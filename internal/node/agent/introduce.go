package agent

import (
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

// claimFor is how long a machine that is refused its name goes on saying that it has just rebooted. The link of a
// boot that is really over is fenced well within it, so after that this machine is a clone of one that lives.
const claimFor = 2*link.Silence + time.Second

// introduction is what a Hello says beyond the Core's part.
type introduction struct {
	boot, earlierBoot string
	refusedAt         mono.Time // When the name was first found taken.

	cluster grant.ClusterID
	seen    api.Stamp // The newest of that cluster's, as is epoch.
	epoch   grant.Epoch
}

func (i *introduction) fillIn(now mono.Time, h *link.Hello) {
	h.Boot, h.Cluster, h.Seen, h.LastEpoch = i.boot, i.cluster, i.seen, i.epoch
	if i.refusedAt == 0 || now.Sub(i.refusedAt) < claimFor {
		h.EarlierBoot = i.earlierBoot
	}
}

func (i *introduction) welcomed(now mono.Time, w *link.Welcome) {
	switch {
	case w.Rejected == link.NameTaken && i.refusedAt == 0:
		i.refusedAt = now
	case w.Rejected == "":
		if i.earlierBoot = ""; w.Cluster != i.cluster {
			i.cluster, i.seen, i.epoch = w.Cluster, api.Stamp{}, 0
		}
		i.epoch = max(i.epoch, w.Epoch)
		i.see(w.Stamp)
	}
}

func (i *introduction) see(s api.Stamp) {
	if s.After(i.seen) {
		i.seen = s
	}
}
