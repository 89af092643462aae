package ledger

import (
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/pki/registry"
)

// Entry is one entry of the replicated log. The leader must stamp entries in the order in which it appends them.
type Entry struct {
	Term    uint64        // The Raft term that the entry was appended in.
	Elapsed time.Duration // On the leader's monotonic clock, since it stamped its previous entry.
	Wall    int64         // The leader's wall clock, in Unix seconds, or zero. It dates ends for people, and no rule reads it.
	Batches []Batch

	// Format is the entry's, and zero stands for the newest. The entry and its batches leave every field of a later format zero.
	Format uint32
	Seed   uint64 // Format 2. It differs between any two leaders.
	Cold   bool   // Format 2. The leader can't rule out that every disk with the last writes was lost.
}

// BrokerID names one incarnation of a broker. The ledger hands each out once and forgets it when it is fenced,
// so an unknown id is a fenced one.
type BrokerID uint64

// Batch is what one proposer sends at one time. Its parts apply in the order of the fields.
// A Batch is immutable once proposed. It may be lost, reordered, repeated or late.
type Batch struct {
	// These four need no broker. Leave the rest zero.
	Join      *api.Broker
	SetPolicy *SetPolicy
	Revoke    *Revoke
	Registry  *registry.Request // Format 4.

	Cluster grant.ClusterID
	Broker  BrokerID
	// Seq rises with each batch of a broker, and a batch applies at most once. Floor is the lowest Seq that the
	// broker still waits for: earlier ones never apply after this one. So a retry that is answered has buried
	// every older copy of its commands.
	Seq, Floor uint64
	// Format 2. Seen is the newest stamp that the broker has had from Cluster, and Overheard one that an agent or a
	// scheduler has shown it. A Join has them too.
	Seen, Overheard api.Stamp
	// Formats 3 to 5 wait out MaxLease, the longest lease that the broker may have given. A Join and a Tick have it.
	MaxLease time.Duration

	Changes    []Change
	Reconciles []Reconcile
	Detaches   []grant.Epoch
	Attaches   []Attach
	Opens      []Open
	Stops      []Stop
	Allocates  []Allocate
	Tick       *Tick
}

// Attach opens a link, and supersedes the node's older one.
type Attach struct {
	Node, Machine string
	Incarnation   link.Incarnation
	Attempt       uint64
	Boot          string      // Format 2. As in [link.Hello].
	EarlierBoot   string      // Format 2. Only brokers of 0.2.0 and 0.3.0 set it, to the Boot that the machine last gave.
	LastEpoch     grant.Epoch // Format 2. As in [link.Hello], or zero.
	Part          string      // Format 4. As in [link.Hello].
	// Format 2, and only without [Policy.CheckPools]: the pool that it joins, and whether its certificate fails to name that.
	Pool     string
	Unproven bool
}

// Reconcile makes the ledger match the whole state that a node sent on a new link.
type Reconcile struct {
	Epoch grant.Epoch
	Held  []container.ID
	Ends  []link.Ended
	Pool  string // The link's. It changes only the result.
}

// Change is a node's word on one container. One with no ID only says that its link is to renew the lease.
type Change struct {
	Epoch      grant.Epoch
	ID         container.ID
	State      container.State      // Running, Ended or Refused.
	End        container.End        // With Ended.
	Refusal    container.Refusal    // With Refused.
	Disallowed container.Disallowed // With NotAllowed. Format5.
}

// Digest stands for a spec, which the ledger never sees. It is never zero.
type Digest uint64

// Allocate makes an id's first record, or finds it. With Refusal set the record is that refusal; otherwise it is an
// intent on the link of Epoch. With neither set, it only looks.
type Allocate struct {
	ID      container.ID
	Session api.Session
	Cursor  grant.Cursor
	Node    string
	Epoch   grant.Epoch
	Request grant.Resources
	Digest  Digest
	Refusal container.Refusal
}

// Stop asks for a container's end. An unknown id is used up, as refused.
type Stop struct {
	ID      container.ID
	Session api.Session
	Cursor  grant.Cursor         // As in [api.Request].
	Reason  container.StopReason // Format5.
}

// Open starts a pool's next session.
type Open struct {
	Pool     string
	Standby  bool
	Replaces uint64 // The number of the session to fence. It keeps a late Open from fencing a later session.
}

// Tick keeps a broker unfenced, passes on heartbeats, and fetches what the broker must know before it renews.
type Tick struct {
	Heartbeats []Heartbeat
	Store      *Store // Added, unless its folder has an id.
	// What the broker already has.
	MailRead, PolicyVersion, RevokedVersion uint64
	// Last fences the broker, which is shutting down, so that nobody takes it for one that has failed.
	Last bool
	// Adrift, in format 2, says that no result has reached the broker lately.
	Adrift bool
	// ForeignLease is how much longer a lease that was given under another cluster id may last. See [Head.StraysUntil].
	ForeignLease time.Duration
	Strangers    []grant.ClusterID // Clusters that somebody has been in, and that [Head.Earlier] lacks.
}

// Heartbeat is a scheduler's heartbeat as a broker passes it on.
type Heartbeat struct {
	// As in [api.Heartbeat].
	Session api.Session
	Echo    api.Stamp
	Confirm grant.Cursor
	Mark    uint64
	// Heard is no later than the ledger's clock was when the broker received it. The heartbeat counts from then,
	// so a tick that is held up on its way can't keep a dead scheduler alive.
	Heard api.Stamp
}

// SetPolicy makes Policy the next version. Policy.Version must be one above the version in force.
type SetPolicy struct {
	Policy Policy
	// Format 2. These apply with it, in this order.
	Close []Closure
	Lift  []ClosureKey
}

// Policy is one version of the fleet's policy. The ledger does not parse it, so members of different releases,
// or with different time zone tables, still agree.
type Policy struct {
	Version      uint64
	Source       string        // The YAML form. Version 0 is empty, and means the defaults.
	LongestLease time.Duration // The longest expiry of any pool in Source.
	Author, Note string
	UnixTime     int64       // When it was proposed.
	Onsets       []Onset     // Never changed in place.
	Totals       []PoolTotal // Of the pools in Source that have one. Never changed in place.

	// Format 2. The first two hold from a cluster's founding, unless that was in format 1, and pass to every later version.
	CheckPools bool   // A node joins only a pool that its certificate names. Otherwise it may also stay in the one that it has.
	Migrated   bool   // The closures that commands wrote into Source in format 1 have been moved out.
	Nonce      uint64 // Tells a retry from another command whose version looks the same.

	Retired []RetiredPool // Format 5. The last pools to have left Source, newest first. Never changed in place.
}

// RetiredPool is the lease that still holds for the containers of a pool that has left the policy.
type RetiredPool struct {
	Pool  string
	Lease grant.Lease
}

// PoolTotal is a pool's cap on the sum of its containers. Only the ledger sees them all, so it is checked here.
type PoolTotal struct {
	Pool string
	grant.Total
}

// Onset is when a pool's cap and its stop switch were set, in Unix seconds. Their deadlines count from then, and not
// from a later version that leaves them as they are. A pool without one counts from its policy's UnixTime.
type Onset struct {
	Pool      string
	Cap, Stop int64
}

// Revoke changes the set of revoked certificate serials.
type Revoke struct {
	Add    []string
	Remove []string // For certificates that have expired anyway.
}
