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

// maxUnjudged bounds the same for stamps.
const maxUnjudged = 64

// neverGiven stands for a stamp of a cluster that the ledger's history never was. That proves a rollback as well: the
// disks are from before the ledger took that id, and whoever has linked since has no stamp of the old one.
var neverGiven = api.Stamp{At: math.MaxInt64}

// lineage is what a broker knows of the ledger's past. A ledger whose disks were all put back, or that was founded in the
// place of a lost one, can't tell by itself. Brokers, agents and schedulers are its witnesses, and lineage passes on what they show.
//
// Reports of lost nodes need no witness, as they wait after every cold start. Witnesses raise the alarm, give the ledger a new
// id, and hold back new work while forgotten containers may run.
type lineage struct {
	cluster  grant.ClusterID // The one that the broker last joined.
	joinedAt int64           // When that was, in Unix seconds.

	seen      api.Stamp // The newest in any result.
	overheard api.Stamp // The latest of another era that an agent or a scheduler has shown.
	// unjudged has the witnesses' stamps of other eras, one for each, until the ledger has seen them. Ticks show them in turn,
	// since the latest may be from after a rollback.
	unjudged []api.Stamp
	// strangers has the other clusters that a witness has been in, each with the latest Unix time at which one was let in.
	strangers map[grant.ClusterID]int64
	proven    bool // The answer to a tick that named a stranger has not explained it.

	forerunner   bool      // A witness has been in another cluster, and the ledger has yet to say that it knows.
	foreignAt    mono.Time // When the broker last learned of a lease of another cluster's.
	foreignUntil mono.Time // When the last of those ends.
	strays       bool      // Forgotten containers may still run, so nothing is lent.

	// As in the last [ledger.Ticked].
	earlier                        []grant.ClusterID
	sinceRollback, sinceForerunner time.Duration
	leaseLimit, ledgerHolds        time.Duration
}

// join takes the result of a Join. If the cluster has changed, the broker is a witness of the former one.
func (l *lineage) join(r *ledger.Result, wall time.Time) {
	if was := *l; r.Cluster != was.cluster {
		*l = lineage{
			cluster: r.Cluster, seen: r.Stamp, forerunner: was.cluster != 0,
			foreignAt: was.foreignAt, foreignUntil: was.foreignUntil, strays: was.strays,
		}
		l.overhear(was.cluster, api.Stamp{}, was.joinedAt)
	}
	l.joinedAt = wall.Unix()
}

// testify adds to a batch what the ledger should be shown.
func (l *lineage) testify(now mono.Time, b *ledger.Batch) {
	b.Seen, b.Overheard = l.seen, l.overheard
	if b.Tick != nil && len(l.unjudged) > 0 {
		b.Overheard = l.unjudged[0]
	}
	if l.proven {
		b.Overheard = neverGiven
	}
	if t := b.Tick; t != nil {
		t.Strangers, t.ForeignLease = slices.Sorted(maps.Keys(l.strangers)), max(0, l.foreignUntil.Sub(now))
		if l.forerunner { // Any lease at all tells the ledger that it had one.
			t.ForeignLease = max(1, t.ForeignLease)
		}
	}
}

// committed takes the result of any batch. The last stamp of an era may be the only proof of a rollback, so a batch that left
// before that stamp came can't have it forgotten.
func (l *lineage) committed(b *ledger.Batch, r *ledger.Result) {
	switch {
	case r.Cluster != l.cluster || !r.Stamp.After(l.seen):
	case r.Stamp.Era == l.seen.Era || b.Seen == l.seen:
		l.seen = r.Stamp
	default:
		l.overhearStamp(r.Stamp)
	}
	l.unjudged = slices.DeleteFunc(l.unjudged, func(s api.Stamp) bool { return s == b.Overheard })
	if b.Overheard == neverGiven && b.Tick != nil && b.Cluster == l.cluster {
		l.strangers, l.proven = nil, false
	}
}

// ticked takes the answer to a tick. A cluster can't have come after the ledger's disks if it was there before their last write.
// No earlier answer will do, as the members may have restarted since.
func (l *lineage) ticked(sent mono.Time, asked *ledger.Tick, t *ledger.Ticked) {
	l.earlier, l.sinceRollback, l.sinceForerunner = t.Earlier, t.SinceRollback, t.SinceForerunner
	l.leaseLimit, l.ledgerHolds = t.LeaseLimit, t.StraysFor
	maps.DeleteFunc(l.strangers, func(id grant.ClusterID, at int64) bool { return slices.Contains(t.Earlier, id) || at < t.DoubtedFrom })
	l.proven = slices.ContainsFunc(asked.Strangers, func(id grant.ClusterID) bool { return l.strangers[id] != 0 })

	unanswered := sent <= l.foreignAt
	l.forerunner = l.forerunner && unanswered
	l.strays = t.Strays || unanswered || t.SinceForerunner != 0 && l.straysFor() > 0
}

// straysFor returns how much longer a lease of the forerunner's may keep a container running.
func (l *lineage) straysFor() time.Duration {
	return max(l.ledgerHolds, l.forerunnerGoneAfter()-l.sinceForerunner)
}

// forerunnerGoneAfter assumes the longest lease of any ledger's while this one has no bound.
func (l *lineage) forerunnerGoneAfter() time.Duration {
	return ledger.ForerunnerGoneAfter(cmp.Or(l.leaseLimit, ledger.MaxLease))
}

// overhear takes a witness's stamp of a cluster, and a Unix time at which a broker let it in there. It reports whether the ledger
// should be told soon. A witness of another cluster that gives no time proves nothing: it may have slept through an old restore.
func (l *lineage) overhear(cluster grant.ClusterID, s api.Stamp, at int64) (news bool) {
	if cluster == l.cluster {
		l.overhearStamp(s)
		l.awaitJudgement(s)
		return false
	}
	if cluster == 0 || at <= 0 || len(l.strangers) >= maxStrangers || slices.Contains(l.earlier, cluster) {
		return false
	}
	if l.strangers == nil {
		l.strangers = map[grant.ClusterID]int64{}
	}
	l.strangers[cluster] = max(l.strangers[cluster], at)
	return true
}

func (l *lineage) awaitJudgement(s api.Stamp) {
	switch i := slices.IndexFunc(l.unjudged, func(o api.Stamp) bool { return o.Era == s.Era }); {
	case i >= 0:
		l.unjudged[i].At = max(l.unjudged[i].At, s.At)
	case s.Era != l.seen.Era && s.At > 0 && len(l.unjudged) < maxUnjudged:
		l.unjudged = append(l.unjudged, s)
	}
}

// overhearStamp goes by the clock alone. Of two stamps of past eras the later is the better proof, whichever era has the higher number.
func (l *lineage) overhearStamp(s api.Stamp) {
	if s.Era != l.seen.Era && (s.At > l.overheard.At || l.overheard.Era == l.seen.Era) {
		l.overheard = s
	}
}

// noteForeignLease takes what is left of a lease of another cluster's. Others may have one as long, renewed a
// little later, and be cut off.
func (l *lineage) noteForeignLease(now mono.Time, left time.Duration) {
	l.foreignUntil = max(l.foreignUntil, now.Add(ledger.RenewWindow+min(left, ledger.MaxLease)))
	l.strays, l.foreignAt = true, now // Until the ledger has answered.
}

// noteForerunner takes the cluster that a witness was last in. A ledger that was founded in its place has no other way
// to know that containers may still run, under leases from before its clock began.
func (l *lineage) noteForerunner(now mono.Time, cluster grant.ClusterID) {
	young := l.seen.At < l.forerunnerGoneAfter()
	if cluster != 0 && cluster != l.cluster && l.cluster != 0 && l.sinceForerunner == 0 && young {
		l.forerunner, l.strays, l.foreignAt = true, true, now
	}
}

// prolongStrays keeps a hold on new work, if there is one, for as long as a lease that is given now may last.
func (l *lineage) prolongStrays(now mono.Time, lease time.Duration) {
	if l.strays {
		l.foreignUntil = max(l.foreignUntil, now.Add(ledger.RenewWindow+lease))
	}
}
