package broker

import (
	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
)

// witness is what each batch tells the ledger of its own past, so that one whose disks were all put back finds out.
type witness struct {
	seen      api.Stamp // The newest in any result.
	overheard api.Stamp // The newest of another era that an agent or a scheduler has shown.
}

func (c *Core) see(cluster grant.ClusterID, s api.Stamp) {
	if cluster == c.cluster && s.After(c.witness.seen) {
		c.witness.seen = s
	}
}

func (c *Core) overhear(cluster grant.ClusterID, s api.Stamp) {
	if w := &c.witness; cluster == c.cluster && s.Era != w.seen.Era && s.After(w.overheard) {
		w.overheard = s
	}
}
