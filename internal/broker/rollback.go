package broker

import (
	"cmp"
	"maps"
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

	earlier []grant.ClusterID // As in [ledger.Head], and as of the last tick.
	// strangers has the other clusters that somebody has been in, each with the latest Unix time at which one was let in.
	strangers map[grant.ClusterID]int64
	proven    bool // The answer to a tick that named one has not explained it.
}

// overheardProof returns a batch's Overheard.
func (c *Core) overheardProof() api.Stamp {
	if c.witness.proven {
		return neverGiven
	}
	return c.witness.overheard
}

// learn takes the answer to a tick. A cluster can't have come after the ledger's disks if it was there before their last write.
// No earlier answer will do, as the members may have restarted since.
func (w *witness) learn(asked *ledger.Tick, t *ledger.Ticked) {
	w.earlier = t.Earlier
	maps.DeleteFunc(w.strangers, func(id grant.ClusterID, at int64) bool { return slices.Contains(t.Earlier, id) || at < t.DoubtedFrom })
	w.proven = slices.ContainsFunc(asked.Strangers, func(id grant.ClusterID) bool { return w.strangers[id] != 0 })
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
	young := c.ticks.stamp.At < ledger.ForerunnerGoneAfter(c.maxLease())
	if cluster != 0 && cluster != c.cluster && c.cluster != 0 && c.sinceForerunner == 0 && young {
		c.forerunner, c.strays, c.foreignAt = true, true, now
	}
}

// foreignLease returns a tick's ForeignLease. Any at all tells the ledger that it had a forerunner.
func (c *Core) foreignLease(now mono.Time) time.Duration {
	if c.forerunner {
		return max(1, c.foreignUntil.Sub(now))
	}
	return max(0, c.foreignUntil.Sub(now))
}

func (c *Core) learnOfStrays(sent mono.Time, t *ledger.Ticked) {
	c.sinceForerunner, c.forerunner = t.SinceForerunner, c.forerunner && sent <= c.foreignAt
	recent := t.SinceForerunner != 0 && t.SinceForerunner < ledger.ForerunnerGoneAfter(c.maxLease())
	c.strays = t.Strays || recent || sent <= c.foreignAt
}

// see takes the stamp in the result of a batch that showed the ledger an earlier one. The last stamp of an era may be
// the only proof of a rollback, so a batch that left before it came can't have it forgotten.
func (c *Core) see(cluster grant.ClusterID, s, showed api.Stamp) {
	switch w := &c.witness; {
	case cluster != c.cluster || !s.After(w.seen):
	case s.Era == w.seen.Era || showed == w.seen:
		w.seen = s
	default:
		c.overhear(cluster, s, 0)
	}
}

// overhear goes by the clock alone. Of two stamps of past eras the later is the better proof, whichever era has the higher number.
// At is a Unix time at which the witness was in that cluster, or zero if it does not say.
func (c *Core) overhear(cluster grant.ClusterID, s api.Stamp, at int64) {
	at = cmp.Or(at, math.MaxInt64)
	switch w := &c.witness; {
	case cluster == c.cluster:
		if s.Era != w.seen.Era && (s.At > w.overheard.At || w.overheard.Era == w.seen.Era) {
			w.overheard = s
		}
	case cluster != 0 && len(w.strangers) < maxStrangers && !slices.Contains(w.earlier, cluster):
		if w.strangers == nil {
			w.strangers = map[grant.ClusterID]int64{}
		}
		w.strangers[cluster] = max(w.strangers[cluster], at)
		c.ticks.hurry()
	}
}
