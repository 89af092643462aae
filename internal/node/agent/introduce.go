package agent

import (
	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
)

// Seen is the newest stamp that an agent has had from a cluster. It shows up a ledger that was rolled back.
type Seen struct {
	Cluster    grant.ClusterID
	Stamp      api.Stamp
	WelcomedAt int64 // As in [link.Hello].
}

// introduction is what a Hello says beyond the Core's part.
type introduction struct {
	boot, part string
	seen       Seen
	epoch      grant.Epoch // The newest of that cluster's.
}

func (i *introduction) fillIn(h *link.Hello) {
	h.Part = i.part
	h.Boot, h.Cluster, h.Seen, h.WelcomedAt, h.LastEpoch = i.boot, i.seen.Cluster, i.seen.Stamp, i.seen.WelcomedAt, i.epoch
}

func (i *introduction) welcomed(w *link.Welcome) {
	if w.Cluster != i.seen.Cluster {
		i.seen, i.epoch = Seen{Cluster: w.Cluster}, 0
	}
	i.epoch, i.seen.WelcomedAt = max(i.epoch, w.Epoch), w.UnixTime
	i.see(w.Stamp)
}

func (i *introduction) see(s api.Stamp) {
	if s.After(i.seen.Stamp) {
		i.seen.Stamp = s
	}
}
