package broker

import (
	"math"
	"slices"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/mono"
)

// maxStrangers bounds the other clusters that a broker has yet to tell the ledger of. One is proof enough.
const maxStrangers = 8

// neverGiven stands for a stamp of a cluster that the ledger's history never was. That proves a rollback as well: the
// disks are from before the ledger took that id, and whoever has linked since has no stamp of the old one.
var neverGiven = api.Stamp{At: math.MaxInt64}

// witness is what each batch tells the ledger of its own past, so that one whose disks were all put back finds out.
type witness struct {
	seen      api.Stamp // The newest in any result.
	overheard api.Stamp // The latest of another era that an agent or a scheduler has shown.

	earlier   []grant.ClusterID // As in [ledger.Head], and as of the last tick.
	strangers []grant.ClusterID // Other clusters that somebody has been in.
}

// overheardProof returns a batch's Overheard. Only a tick says which clusters the ledger knows of.
func (c *Core) overheardProof() api.Stamp {
	if len(c.witness.strangers) > 0 && c.ticks.newest != 0 {
		return neverGiven
	}
	return c.witness.overheard
}

func (w *witness) learnEarlier(earlier []grant.ClusterID) {
	w.earlier = earlier
	w.strangers = slices.DeleteFunc(w.strangers, func(id grant.ClusterID) bool { return slices.Contains(earlier, id) })
}

// noteForeignLease takes what is left of a lease of another cluster's. Others may have one as long, renewed a
// little later, and be cut off.
func (c *Core) noteForeignLease(now mono.Time, left time.Duration) {
	if left > -ledger.RenewWindow {
		c.foreignUntil = max(c.foreignUntil, now.Add(ledger.RenewWindow+min(left, ledger.MaxLease)))
		c.strays, c.foreignAt = true, now // Until the ledger has answered.
	}
}

// noteForerunner takes the cluster that somebody was last in. A ledger that was founded in its place has no other way
// to know that containers may still run, under leases from before its clock began.
func (c *Core) noteForerunner(now mono.Time, cluster grant.ClusterID) {
	if cluster != 0 && cluster != c.cluster && c.ticks.newest != 0 {
		c.noteForeignLease(now, c.source.LongestLease-c.ticks.stamp.At)
	}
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
	switch w := &c.witness; {
	case cluster == c.cluster:
		if s.Era != w.seen.Era && (s.At > w.overheard.At || w.overheard.Era == w.seen.Era) {
			w.overheard = s
		}
	case cluster != 0 && len(w.strangers) < maxStrangers && !slices.Contains(w.earlier, cluster) && !slices.Contains(w.strangers, cluster):
		w.strangers = append(w.strangers, cluster)
	}
}
