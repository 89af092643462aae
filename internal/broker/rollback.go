package broker

import (
	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
)

// witness is what each batch tells the ledger of its own past, so that one whose disks were all put back finds out.
type witness struct {
	seen      api.Stamp // The newest in any result.
	overheard api.Stamp // The latest of another era that an agent or a scheduler has shown.
}

// see takes the stamp in the result of a batch that showed the ledger an earlier one. The last stamp of an era may be
// the only proof of a rollback, so a batch that left before it came can't have it forgotten.
func (c *Core) see(cluster grant.ClusterID, s, showed api.Stamp) {
	switch w := &c.witness; {
	case cluster != c.cluster || !s.After(w.seen):
	case s.Era == w.seen.Era || showed == w.seen:
		w.seen = s
	default:
		c.overhear(cluster, s)
	}
}

// overhear goes by the clock alone. Of two stamps of past eras the later is the better proof, whichever era has the higher number.
func (c *Core) overhear(cluster grant.ClusterID, s api.Stamp) {
	if w := &c.witness; cluster == c.cluster && s.Era != w.seen.Era && (s.At > w.overheard.At || w.overheard.Era == w.seen.Era) {
		w.overheard = s
	}
}
