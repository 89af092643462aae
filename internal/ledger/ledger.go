// Package ledger is the state machine that Raft replicates: containers, links, sessions and policy.
//
// Applying an entry reads no clock and lets no map order show, so the same entries give the same ledger on every
// member. It costs time in proportion to what the entry changes, never to the size of the fleet.
package ledger

import (
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/pki/registry"
)

// The protocol's lengths of time.
const (
	// MaxGap is the longest time between entries that the clock counts. A longer one starts a new era.
	MaxGap = time.Second
	// FenceAfter is how long a broker may go without a tick.
	FenceAfter = 5 * time.Second
	// RenewWindow is the longest that a broker may renew after sending a tick that found the scheduler alive.
	RenewWindow = 3 * time.Second
	// SessionLife is how long a session stays alive after a counted heartbeat.
	SessionLife = 5 * time.Second
	// EchoLife is the oldest stamp that a heartbeat may echo and count.
	EchoLife = 10 * time.Second
	// KillTime is what a node is given, after its lease has expired, to be rid of the processes.
	KillTime = 2 * time.Second
	// MaxLease is the highest [Limits.Lease], and so bounds a lease of any ledger's.
	MaxLease = 10 * time.Minute
	// DefaultMaxLease is the default [Limits.Lease], and the lowest.
	DefaultMaxLease = 30 * time.Second
)

// Bounds on what the operator stores.
const (
	PolicyVersions = 32     // Older versions can't be rolled back to.
	MaxRevoked     = 50_000 // Serials.
)

// Limits bounds the final records, and the leases. They are part of the replicated state.
type Limits struct {
	History int // Confirmed ends, shared equally between the pools.
	Unread  int // Unconfirmed ends of one pool. At this bound the pool's new ids are turned away.
	// Lease is the longest expiry that a policy may give. It never changes, so every disk and backup knows how long a lease that it has
	// forgotten may last. It is zero before [Format6].
	Lease time.Duration
}

// DefaultLimits keeps history to about 40 MiB.
var DefaultLimits = Limits{History: 250_000, Unread: 1_000_000, Lease: DefaultMaxLease}

// Ledger is the replicated state. Its queries may run together, but not with Apply, Snapshot or Restart.
type Ledger struct {
	head     Head
	nodes    slab[node]
	records  slab[record]
	closures []Closure // In the order of their keys, and never changed in place.
	registry *registry.Tables

	// The rest is derived from the above, so a snapshot leaves it out.
	byID    index
	byName  map[string]slot // All but the lost nodes.
	lost    map[string]slot
	byEpoch map[grant.Epoch]slot           // Open links only.
	links   map[BrokerID]map[slot]struct{} // The nodes whose open link is to each broker.
	live    [][]slot                       // By node: its unfinished records, in no order that may show.
	streams []stream                       // Parallel to head.Pools.
	losing  deadlines
}

// Head is all of the state but the nodes, the records, the closures and the registry.
type Head struct {
	Cluster  grant.ClusterID
	Restored bool // It began as a backup of another cluster.
	Limits   Limits
	Term     uint64
	Now      api.Stamp
	EraStart time.Duration
	Counter  uint64 // The last epoch or broker id handed out.
	// OldLeasesEnd is when the last lease given under a replaced policy will have expired.
	OldLeasesEnd time.Duration
	Pools        []Pool   // In order of creation.
	Brokers      []Broker // In order of joining.
	Policies     []Policy // Oldest first, and never empty. The last is in force.
	Revoked      Revoked

	Format       uint32        // Of the newest entries. Zero means 1.
	SessionFloor uint64        // New sessions have higher numbers.
	DoubtUntil   time.Duration // Until then, anyone's proof of a rollback counts.
	DoubtedAbove uint64        // The SessionFloor of the cold start with which that doubt began.
	RolledBackAt time.Duration // When a rollback was last noticed, or zero.
	ColdAt       time.Duration // Format 4. When all members last started together, or it was restored or rolled back; or zero.
	// Format 6. ColdUntil is when nothing can be running any more under a lease from before then.
	ColdUntil time.Duration
	// Format 5. Leaps has that of the cold start with which the doubt began, and the latest within it. Never changed in place.
	Leaps []Leap
	// StraysUntil is when no container that a restore or a rollback made the ledger forget can be running any more.
	// No rule reads it. Brokers lend nothing until then, or such a container could run beside its task's next.
	StraysUntil time.Duration
	StraysLimit time.Duration // The latest that a witness of another cluster's lease can make that. No rule reads it.
	BeganAt     time.Duration // When it was last restored or rolled back, or zero. No rule reads it.
	// Wall is that of the newest entry, and DoubtedFrom what it was on the disks with which the doubt began. No rule reads them.
	Wall, DoubtedFrom int64
	// Earlier has the ids that this history had before a restore or a rollback, and those of clusters that it took the
	// place of, newest last. No rule reads it. Never changed in place.
	Earlier []grant.ClusterID
	Stores  []Store // At most one. No rule reads it. Never changed in place.
}

// New returns the ledger of a cluster that has just been founded.
func New(cluster grant.ClusterID, limits Limits) *Ledger {
	return withHead(Head{
		Cluster:  cluster,
		Limits:   limits,
		Now:      api.Stamp{Era: 1},
		Policies: []Policy{{LongestLease: grant.DefaultLease.Expiry, CheckPools: true, Migrated: true}},
		Format:   Format,
		// It may take the place of one that was lost.
		StraysLimit: ForerunnerGoneAfter(MaxLease),
	})
}

func withHead(h Head) *Ledger {
	l := &Ledger{
		head:    h,
		byName:  map[string]slot{},
		lost:    map[string]slot{},
		byEpoch: map[grant.Epoch]slot{},
		links:   map[BrokerID]map[slot]struct{}{},
		streams: make([]stream, len(h.Pools)),
	}
	l.byID, l.registry = newIndex(&l.records), registry.NewTables()
	for _, b := range h.Brokers {
		l.links[b.ID] = map[slot]struct{}{}
	}
	return l
}

// Apply applies one committed entry, and returns a result for each of its batches. It does not change the entry,
// and keeps nothing of it but strings. The results share nothing that the ledger will change.
func (l *Ledger) Apply(e *Entry) []Result {
	l.head.takeUp(e.Format)
	if e.Seed != 0 && e.Term != l.head.Term {
		l.beginTerm(e)
	}
	l.fixLeaseLimit()
	l.head.Wall = e.Wall
	l.advance(e.Term, e.Elapsed)
	if e.Seed != 0 {
		l.head.Now.At++ // No two entries share a stamp, so one that is rolled back is always missed.
	}
	l.fenceSilentBrokers()
	results := make([]Result, len(e.Batches))
	for i := range e.Batches {
		if l.provesRollback(&e.Batches[i]) {
			l.renounceHistory(e)
		}
		l.waitOut(e.Batches[i].MaxLease)
		r := &results[i]
		r.Verdict = l.applyBatch(&e.Batches[i], r)
		r.Cluster, r.Stamp, r.Pools = l.head.Cluster, l.head.Now, l.Pools()
	}
	l.reportLostNodes()
	l.trimHistory()
	return results
}

// advance moves the clock. Time that no leader can vouch for is not counted, which only delays fencing and
// node_lost; the new era keeps it from lengthening a session.
func (l *Ledger) advance(term uint64, elapsed time.Duration) {
	h := &l.head
	if term != h.Term || elapsed > MaxGap || elapsed < 0 {
		h.Term, h.EraStart = term, h.Now.At
		h.Now.Era++
		return
	}
	if h.Now.At += elapsed; h.Now.At%forgetEvery < elapsed {
		l.forgetLongLost()
	}
}

func (l *Ledger) applyBatch(b *Batch, r *Result) Verdict {
	if b.Broker == 0 {
		l.applyUnsigned(b, r)
		return Done
	}
	from := l.broker(b.Broker)
	if from == nil || b.Cluster != l.head.Cluster {
		return Fenced
	}
	if !from.admit(b.Seq, b.Floor) {
		return Repeated
	}
	r.Changes = eachPrefetched(b.Changes, groupLen, l.prefetchChanges, l.change)
	r.Reconciles = eachPrefetched(b.Reconciles, reconcilesLen, l.prefetchReconciles, l.reconcile)
	for _, epoch := range b.Detaches {
		l.detach(epoch)
	}
	r.Attaches = eachPrefetched(b.Attaches, groupLen, l.prefetchAttaches, func(a *Attach) Attached { return l.attach(b.Broker, a) })
	r.Opens = each(b.Opens, l.open)
	r.Stops = each(b.Stops, l.stop)
	r.Allocates = eachPrefetched(b.Allocates, groupLen, l.prefetchAllocates, l.allocate)
	if b.Tick != nil {
		l.noteMaxLease(from, b.MaxLease)
		r.Tick = l.tick(from, b.Tick)
	}
	return Done
}

func (l *Ledger) applyUnsigned(b *Batch, r *Result) {
	if b.Join != nil {
		r.Joined = l.join(*b.Join)
		l.noteMaxLease(l.broker(r.Joined), b.MaxLease)
	}
	if b.SetPolicy != nil {
		r.SetPolicy = l.setPolicy(b.SetPolicy)
	}
	if b.Revoke != nil {
		r.Revoke = l.revoke(b.Revoke)
	}
	if b.Registry != nil {
		r.Registry = l.syncRegistry(b.Registry)
	}
}

func each[C, R any](commands []C, apply func(*C) R) []R {
	if len(commands) == 0 {
		return nil
	}
	results := make([]R, len(commands))
	for i := range commands {
		results[i] = apply(&commands[i])
	}
	return results
}

func (l *Ledger) next() uint64 {
	l.head.Counter++
	return l.head.Counter
}
